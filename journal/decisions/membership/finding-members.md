# Finding a member, wherever it is and however far

**Status:** current.

## The problem

A link was dialled only at the URLs in the sender's applied membership, and carried messages one way. So two members could talk only
while both held the right address for each other, and the membership that would correct an address needed a majority to commit.
Each of these tests of real processes failed against 16c61bb:

| Steps | At 16c61bb |
|---|---|
| `member update` of all three, before any restart | No leader |
| One mistyped update in a cluster of two | No write, so no way to undo it |
| A voter is down while another moves, and then the third dies | The two elect nobody |
| A voter restarts on an unlisted address, or can only dial out | It serves nothing |
| A member is added under another spelling, or another name, of its address | It never joins |
| A blank disk that the leader cannot dial | It is not told that this is the reason |

## Options

None was timed against another: they differ in which cases they cover.

| Option | Covers | Why not alone |
|---|---|---|
| Keep the URL that last worked | Updates | Lost at a restart. Nothing for a move |
| Believe the URLs in a peer's greeting | Moves, even of an old build | Nothing for a one-way network, or for two that have both moved |
| Send raft messages both ways on one connection | One-way networks, for raft | Calls, refills and transfers have connections of their own. Such a member could follow, but not lead or donate. The first release drops what comes back |
| Multiplex everything on one connection a pair | One-way networks | A file or a refill would queue before heartbeats, which is why they are apart. A new protocol |
| Park a spare connection at each peer | One-way networks | Idle sockets that go stale, and a service that the first release refuses and logs |
| **One dial that tries every way, a call back among them** | All | Chosen |

`Network.Dial` is the only place that changed for its users. For a member it tries the listed URLs, the one that last worked, the ones that
the member or its peers report, its entry in `--initial-cluster`, and last a call back. Each has a head start of 100 ms and three round trips.
The handshake already named both ends, so a wrong address costs time and nothing else.

A call back uses the unused direction of the member's own link. It is sent a random ticket there, dials, shows the ticket, and the ends change roles.
The first release drops those bytes, so nothing is negotiated. The same direction carries where the other members say that they are.

## Who can redirect traffic

- Only a process whose greeting was welcomed gives addresses or sees a ticket, and a ticket is good once, for that member.
- A reported URL is tried after the listed ones, and its certificate must match its host as usual.
- A member that advertises only `https` ignores reported `http` URLs. Old flags would otherwise undo a move to TLS.
- A blank disk takes a held place only if the leader finds it at that place's address. A place that was never held needs only the URL, since a pod's name
  may not resolve until it is ready.

Reaching a member anywhere opened a hole: a clone of a running voter's machine used to hear nothing, and now could be answered. So a greeting from another run of a
connected member makes the listener probe the first. If that answers within 300 ms and two round trips, the newcomer sets its disk aside. If not, its link is closed, and it
has to greet again. Two machines restored from one memory image share a run's number, and this check does not see them.

## Names

A lookup ran inside the dial's second, so a name server that took longer made a member unreachable for good. Lookups now outlive dials, one at a time for each name. With an older
answer at hand a dial waits 100 ms for the new one. The old answer survives a timeout, but not "no such host". This is tested with a mocked resolver only.

## Distance

Opening a link had one second for four round trips under TLS. Each step now has its own limit: its old one, scaled by the election timeout, plus its round trips.

The round trip is the least of the last twelve 2 s spans that had a sample. A mean would have let a full network lengthen the read limit. Members sample with a poll's question that carries
the time, which the first release answers too. A real lengthening of the path is believed after about 24 s.

**Wrong guess:** that a minimum is enough to keep queues out. `TestPromisesHoldWhileEveryLinkIsClogged` then failed with 150 reads of up to 531 ms. Those that it printed were on a read replica,
and the likely cause is a peer that was first measured while the links were full. A restarted member is now given its peers' measure, and a read replica's distance does not rise while most voters report late rounds.
The test passed twice after that, with no change to it.

**Also missed at first:** the dial to a donor kept a limit of one second of its own, so a replica 500 ms away linked but could never fetch a file.
