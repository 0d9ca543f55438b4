# When every replica starts cold

[Power cuts of five machines](extents.md#cold) lost eight leases in one run, and left reads waiting for up to 6 s. Both were mostly the load machine's network. Looking for them found three faults in the server.

**The rig** had five 4-core VMs with 2.2 GB each, on disks of 3,000 IOPS and 125 MiB/s, under a quarter of Tidewater's rates. All were killed, and started a second later with empty page caches.
Their network is a tunnel that runs on the VMs' own cores. Each row below is one run. "Before" is `692cdc7`, and "after" `7a5e9dc`.

## The eight leases

I first suspected a lease clock that runs while clients wait to be accepted. The run's record says otherwise. Keep-alives that were due 28 to 37 s into it were answered at 127 to 129 s. For most of that time about
ten of 13,500 reads a second timed out, which is seven or eight of the 10,000 connections. The servers were restarted at 45, 87 and 119 s, so no server can have held those connections: the client's kernel had not heard that they were gone.

In the new runs the one load machine's tunnel dropped 99,500 outgoing packets, and its kernel resent 97,284. After such loss TCP waits up to two minutes before it sends again. No capture was taken, so that last step is inferred.

[A client should have pings](../docs/clients.md), which also make grpc-go set `TCP_USER_TIMEOUT`. The benchmark had neither. It now sets that option to 5 s. Pings would have changed its load, and giving up on a late
keep-alive would have hidden a slow server. No lease was lost in the 13 restarts below, though none of those ran for a whole TTL afterwards.

**The server could lose a lease in another way.** A start forgets which passwords have matched, a holder renews nothing until it has logged in, and the clock ran meanwhile. With 150 users on one hashing slot, a lease of 4 s ended.

| Option | Verdict |
|---|---|
| Take a valid token for the password | A wrong password would pass |
| Store what has matched | A quick hash of each password on the disk |
| Slow the clock while any login queues | Anyone could do that with wrong guesses |
| **A right password that queued for over 500 ms counts as a late renewal that got through** | Chosen. Leases age at a tenth, and never stop for it |

Logins that queue at a read replica slow no clock, nor do TLS handshakes, which anyone can start. Go's client still gives a lease up after one TTL without an answer.

## Reads

- **A look into the page cache reads the disk.** `preadv2(RWF_NOWAIT)` starts to read what it lacks: 3,000 looks at a cold file read 17 MB. So the limit of 32 reads bounded nothing, and a full queue could hold up
  the caller, which may be the poller. Until the file has been read once, a bit for each page now says whether asking is worth it. `mincore` and `cachestat` would be exact, but a filter on system calls [may kill the caller](believing-damage.md).
- **Keys in memory waited behind keys on the disk.** A cold replica sent each share of 64 reads to peers as cold as itself, and refused what was left together. It now answers from memory first.
- **Nothing bounded the lookups that waited for the disk,** and a helper's outlived their callers, ahead of the applier's reads. There are now 16 slots. A local read gives up while it queues for one, and a helper does not queue.

The three were measured only together. The shares are of linearizable reads answered within 500 ms, retries included, in each of the first five seconds from the start.

| Connections | Build | Answered in time, % | Longest attempt | Attempts over 500 ms |
|---|---|---|---|---|
| 1,000 from one machine | Before | 18, 41, 95, 93, 100 | 615 ms | 2,625 |
| | After | 71, 97, 100, 99, 100 | 621 ms | 88 |
| 10,000 from one machine, which drops packets | Before | 0, 21, 56, 46, 75 | 4.7 s | 59,796 |
| | After | 8, 48, 69, 86, 99 | 5.0 s | 35,337 |
| 10,000 from the replicas' own machines | Before | 9, 19, 35, 45, 79 | 630 ms | 1,319 |
| | After | 19, 63, 88, 93, 99 | 652 ms | 2,803 |
| | After, warm | 83, 100, 100, 100, 100 | 632 ms | 172 |
| 10,000 from ten machines | Before | 0, 39, 97, 92, 99 | 618 ms | 2,157 |
| | After | 0, 24, 91, 85, 98 | 753 ms | 3,254 |
| 40,000 from ten machines | Before | 0, 0, 8, 32, 72 | 2.2 s | 29,973 |
| | After (nine machines reported) | 0, 12, 44, 72, 91 | 1.5 s | 16,880 |
| | After, warm | 30, 92, 100, 100, 100 | 1.7 s | 6,321 |

So the 6 s was the dropped packets: the same 10,000 connections from ten machines dropped none. Most reads are answered sooner in four of the five pairs, and later in one.

## What is still missed

**Reads still take over 500 ms for about two seconds, warm too.** With 10,000 connections a replica took up to 0.5 s to get round its sockets, and the load generators up to 0.35 s, while a read may be held for 300 ms by design. With 40,000,
the replicas' tunnels dropped packets too, the generators were 0.5 s behind, and some reads missed the limit before the kill. These runs cannot say how much of the rest is the server's, and no profile was taken.

Refusing at 200 ms for the first four seconds was tried with 40,000 connections, and not committed. It was worse: 0, 2, 36, 58 and 74% in time, and a longest attempt of 2.5 s.

The last watcher resumed later in four of the five pairs, by 0.2 to 0.9 s. With 40,000 connections that took it past a compaction, and 3,892 watchers had to list again, where none did before. Those lists took over a second on the cold disks.
Lists and scans still wait for a cold disk without these slots, and are still passed to peers that are as cold.
