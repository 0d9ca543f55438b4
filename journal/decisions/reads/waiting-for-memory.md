# A read that waits for memory

**Status:** current.

## The problem

In the direct fleet at 250,000 machines, the replicas took 13 to 15 cores before any fault. Reads were late in just those quarters of a second in which the 20 cores were full, so each core of steady work that is saved is room for a crowd.

This machine has no counters for misses. But `perf`'s timer samples the instruction after a load that waits, and most of the samples outside the kernel fell on first touches. A small C program on the same virtual machine gave the prices:

| Random places in 1 GB | Small pages | Huge pages |
|---|---|---|
| A load that depends on the last | 449 ns | 287 ns |
| One line, prefetched beside others | 17 ns | 6 ns |
| 16 lines, prefetched beside others | 73 ns | 32 ns |
| The first touch of 4 KB | 7.0 µs | 5.6 µs |

So a whole object that is asked for in time costs a tenth of one miss. Only the chain of pointers counts, and not the bytes.

| Of 15.3 busy cores, ae797b5d | Cores |
|---|---|
| The kernel's sends to clients, 200,000 a second | 3.5 |
| Its receives, and epoll | 0.8 |
| First touches: a caller's rights, about twelve in a row | 0.6 |
| `crypto/tls`: its connection, two wrappers, two ciphers and a buffer | 0.7 |
| The call and its connection, when the round comes back on another core | 0.5 |
| Finding the record, once the index has named it | 0.3 |
| The changes that are not yet in the file | 0.2 |
| Raft, polls, forwarding, the relay between zones and Go's scheduler | 3.4 |

## What was changed

The first three rows were timed in one cluster, in which two replicas ran the new build and three the old. Each figure is a replica's samples outside the kernel in 20 s. The kernel's were within 7% of each other.

| Change | Part | Old | New |
|---|---|---|---|
| A connection asks for its header table, streams and cipher before the system call that receives (`rpc/prefetch.go`) | The poller | 1,846 to 1,955 | 1,561, 1,637 |
| It asks for its cipher with the first frame of a write | Encrypting and writing | 726 to 791 | 415, 425 |
| A call that has waited asks for itself and its connection at once, to be written (`PREFETCHW`) | Events; keep-alives | 581 to 620; 281 to 284 | 417, 460; 179, 198 |
| A round and a small list look for their records side by side | A list of 22 keys, in the crowd: cores outside `preadv2` for each core in it | 1.2 | 0.9 |
| Frequent callers have a compact copy of their rights, in a table without locks (`auth/frequent.go`) | Not timed by itself | | |
| A new stream goes first in its chain, and a connection works out once whether it is local | Not timed | | |

**On a quiet machine the whole gain was [about a twentieth](../../measurements/the-whole-crowd.md),** with other work included, and nothing in plain text with 4,000 clients.

The ciphers are private to `crypto/tls`. Reflection finds their addresses, and nothing is read or written there. A test fails if a release of Go moves them.

## Wrong guesses, and what was not built

- **The first compact copy took only callers with eight spans or fewer.** The fleet's have twelve, so each request tried to make a copy and failed, and rights cost half as much again. Large sets are now left shared, and one use in 32 tries.
- **Shorter time slices.** A read crosses about eight threads, and I expected each to wait less on full cores with a slice of 0.1 or 0.5 ms (`sched_setattr`) than with Linux's 2.8.
  Five replicas on three busy cores changed slices every 2 s for a minute. The read p99 was 80 ms as it is, 84 at 0.1 ms and 139 at 0.5.
- **A cache of hot values.** Writes follow the same law as reads, so the hot keys are in memory already.
- **Events that leave with a connection's next reply.** By the rates, about a quarter of a broadcast would, which is 2% of the CPU.
- **Edge-triggered epoll** would save one look at each socket, or 1%, and needs care with hang-ups.
- **Session tickets.** etcd's clients keep none.

## What stands in the way

Outside the kernel no line is now over 1% of a replica. **A send takes 18 µs,** since on one machine it also runs the link, the client's TCP, its acknowledgement and the wake-up of its thread. No program can prefetch for the kernel.
