# Reads

Read rounds, forwarded reads and what a read costs.

| Entry | About | Status |
|---|---|---|
| [read-rounds](read-rounds.md) | Four ways to find a read index, and why a one-round-trip poll won | current |
| [waits-follow-the-load](waits-follow-the-load.md) | When reads wait for company, answering on the poller, and where a read's CPU goes | current |
| [cost-of-a-read](cost-of-a-read.md) | Pipelined reads, change by change, and why the poller still pauses for 1 ms | current |
| [where-reads-wait](where-reads-wait.md) | What made the direct fleet's reads late, cheaper lists and lookups, and the paces and priorities that did not help | current |
| [small-lists](small-lists.md) | Lists that wait without a goroutine and share calls to a peer, and asking a second peer beside a halting one | current |
| [crowds-of-readers](crowds-of-readers.md) | Where the time went with 20,000 reads in flight: forwarding, and the load generator | current |
| [late-reads-after-a-return](late-reads-after-a-return.md) | Why every replica's reads were late in the second after a return, and why missed events now go before the file | current |
| [polls-beside-raft](polls-beside-raft.md) | Polls that share nothing slow with writes | current |
| [waiting-for-memory](waiting-for-memory.md) | What a miss costs, asking for a connection's memory together, and why shorter time slices did not help | current |
