# The promise check of release 6

**Status:** current.

This is a model-made check, by a model that had written none of the code. It recorded what clients sent and got back while real processes failed, and held that record to the promises.
**It found no lost or doubled write and no wrong answer.** It found two faults that delayed events, and one cost of an upgrade that the manual left out. All three are mended. The checker wrote those fixes itself, and nobody else has read them.

## What is promised

The list is the 185 rows of [Guarantees](../../docs/guarantees.md), with the README's four, and the pages on [the client and the proxy](../../docs/operate/client-and-proxy.md) and on [replacement and spares](../../docs/operate/members.md).
The brief's promises are write-1, read-1, read-2, read-6 and swap-1 to swap-3. The tables under [Verdicts](#verdicts) and [Not checked](#not-checked) place every group.

## Method

The **probe** is a recorder and checker that is not kept in the project. Of the project's code it uses only the program and the public `client` package.

**The cluster** has five voters, two read replicas, a partial replica, a spare and a read replica with an archive, in four zones, behind two proxies. The first two runs had no archive.
It has mutual TLS and users, known by certificate, by password and by a pattern. Each replica has a network namespace and an ext4 file system of its own, in memory. All of it shares four cores, with about 20 MB of data and up to about 550 writes a second.
Most runs trim the log every 1,000 entries, so that a few seconds away cost a swap.

| Clients | What they do |
|---|---|
| etcd's Go client: one held to each replica, and two with many endpoints | Puts, deletions, transactions, ranges, reads of the past, serializable reads, watches with previous values, leases and locks |
| Five of Swapline's client. One has its connection broken about every second, just after it has sent something | The same, and `Register` and `Follow` |
| 26 more that only write, read, watch or hold a registration, so that no other traffic shows them a failure | From the third run on |
| etcd's client through a proxy, on a Unix socket and on TCP | As the first row |
| Bare gRPC | One-key reads with no retry, which are timed. Watch streams that stop reading for seconds |
| An operator | Compacts, at times at the newest revision. Takes hashes and backups, and grants and revokes a right |

Most puts are a small edit of the key's last value. A build with coverage showed that these are sent, stored and read back as differences, and that the table of replies is used and pruned.

**Faults** come every few seconds, often at the leader, and some two at once. A cut drops packets silently. A power cut shuts the file system down with no flush, and takes the runtime counter. An old copy is an earlier image of the volume, put back with both counters, one or none.
After each fault, or pair of them, the cluster must return to five healthy voters with no operator.

**The check** needs no search, since every reply names its revision.

1. Seven watchers of all keys give one history, and each must agree with it.
2. A model runs every answered request on that history's state at the reply's revision. The reply, and the events of a write, must be exactly the model's.
3. Every revision must have one cause: an acknowledged write, a write of unknown outcome that has not yet applied, or the end of a lease. Every value is unique, so a second application shows. The writes of `Register` and of locks have rules of their own.
4. No linearizable call may be placed before a revision that anyone had seen when it began. With steps 2 and 3, that proves the record linearizable.

**The checker can fail.** 21 errors were planted in a clean record, one at a time, and it named each by its kind. That was done for the first run, and again for one of the final build:

| In | Planted |
|---|---|
| Reads | Stale but consistent; serializable and going back; a wrong value; two states in one transaction; no permission; a mirror older than its `Age` |
| Writes | Missing; applied twice; refused but applied; unknown through Swapline's client; a deletion with no cause |
| Watches | An event missed; one repeated; a header ahead; a wrong previous value; silence |
| Others | A lease that ends early; one renewed after its end; a live one lost; a wrong fencing token; unequal hashes |

**Time.** The machine was shared, and at times other work took all its cores. Limits on time are judged only outside those periods, and not at a replica that was itself down, paused or out of its client's reach. Everything else is judged throughout.

## The runs

The last change to the server and the client is in 970633f8. Its three runs had their four cores to themselves, but for work at low priority.

| | Earlier builds, from 3e941192 | 970633f8 |
|---|---|---|
| Runs | 16. Eight only cut one link, and one only cut a replica off | 3, of 4 to 7 minutes |
| Of those, begun on release 5, mixed under faults, and then upgraded | 1 | 1 |
| Reads; writes | 1,491,612; 685,742 | 959,861; 474,534 |
| Events; watches | 16.6 million; 12,066 | 11.7 million; 4,777 |
| Leases; renewals one by one | 17,253; 19,080 | 8,162; 8,385 |
| Compactions; swaps seen | 248; 240 | 125; 123 |
| Backups, and points of the archive, restored | 46; 42 | 18; 9 |
| Connections broken after a send | 1,879 | 806 |
| **Faults** | **333** | **178** |
| Kills, restarts and drains; kills while catching up | 24; 12 | 17; 4 |
| Pauses of one; of a majority | 6; 7 | 9; 4 |
| Cuts: from peers, one way, of replies, of a zone or a minority | 75 | 54 |
| Cuts of one link | 69 | 8 |
| Swaps over a slow link, beside a defragmentation | 13 | 11 |
| Empty disks; old copies; damaged files | 18; 13; 11 | 8; 6; 6 |
| Power cuts of one; of all | 11; 5 | 7; 3 |
| All voters killed, and all or three started | 23 | 7 |
| Replacements, some with the leader or the heir killed; by a spare | 26; 5 | 16; 3 |
| Moves of the lead, kills of a proxy, and upgrades | 15 | 15 |
| **Runs in which the checker found a promise broken** | 4, all below | **0** |

## What it found

| Finding | Now |
|---|---|
| At a voter that had lost only its link to the leader, [events were 1.2 to 6 s late](../bugs/cut-off-replicas/watchers-wait-for-a-leader-out-of-reach.md), against watch-4 | Fixed |
| Swapline's client [went back to a replica that was cut off](../bugs/cut-off-replicas/own-client-returns-to-a-cut-off-replica.md), if it only watched and its next dial was slow | Fixed |
| All voters of release 5 were killed, and three started, two of them on the new build. They waited for the others, as after a reboot | That [was decided](../decisions/membership/two-counters.md), but write-4 and the manual did not say so. The steps of an upgrade now do |
| In two runs, other work starved the machine until a health check took over 2 s. In each, the client whose connections are broken on purpose had two writes time out after 20 s, and lost one lease, of 3 or 5 s | Not judged, and not traced further. Both leases had lasted a full TTL from their last renewal. No other client failed |
| In a third starved run, a `Register` with a TTL of 3 s lost its lease at a healthy replica, as did one that was waiting for its key | Not judged. Seven of the probe's own timers fired together just then, so the holders had probably not run. That was not proven. `HeldUntil` had passed |

These showed on the final build, and break no promise:

- One timed read took 644 ms. Its connection had been dark for 10 s until 4 s before, and every read on it since had timed out, as when TCP is still backing off. Reads on another connection to that replica took at most about 50 ms meanwhile.
- One write through Swapline's client took 5.6 s, while its replica was cut off and a second voter was deaf. The client stayed there. Why its hedge did not help was not traced.
- Below version 6 nothing is sent twice, so 186 writes through the client or proxy failed, and some waited out a cut of 7 s.
- A client that only watches gets its events up to 3.6 s late if its replica is cut off from its peers, since it waits to be sent away.

## Verdicts

| Promises | How | Verdict |
|---|---|---|
| write-1, write-2, read-1, read-2, read-11 | Steps 2 to 4 | Held |
| write-5, and no failed call through the client or proxy | Any failure counts, with a deadline of 20 s, unless a majority was down, that proxy was killed or the version was below 6 | Held on the final build, and earlier but for two starved runs |
| write-4 | Three of five killed voters must serve | Held, but for the first start after release 5, as above |
| read-3, and a client, proxy or mirror that never goes back | Every reply and new watch against all that this replica or client had shown, across lost disks too | Held |
| read-4, read-9 | Each "future revision" and "compacted" against what had been seen and asked for | Held |
| read-6 | 308,047 timed reads | Held at this light load. But for the one above, none took over 500 ms |
| read-7 | Lists of all 20 MB, through swaps and compactions | Each that was answered had one state. Memory was not measured |
| read-10, access-15 | Two callers with no right, and one whose right comes and goes, at every replica | Held |
| swap-2, swap-3, swap-5, swap-9 | Recovery and right answers after each swap. Hashes every 5 s, and at the end | Held |
| watch-1, watch-2, watch-13 | Every event, previous value, header and notification against the history | Held |
| watch-4, watch-14 | The delay of events; the time until a replica that is cut off ends a stream | watch-4 was broken, and is fixed. Streams ended after 3.0 to 3.7 s |
| lease-1, lease-2, lease-14, `HeldUntil` | Renewals near the end of the TTL, at any replica, against the first sign of the lease's end | Held |
| lease-3, lease-4, lease-13 | Held leases of 3 to 30 s must be there at the end, and no others | Held on the final build, and earlier but for three starved runs. etcd's `KeepAlive` gives up in an outage longer than its TTL, and those leases were still there afterwards |
| lock-1, and `Register`'s exclusion and tokens | Three contenders for a lock, and five for a key | Held |
| `Follow`: one revision, `Sync`, `Age`, and a start from its file | Each list against the history | Held |
| disk-1 to disk-3, disk-7, reboot-1, reboot-2 | Recovery with no operator, and right answers meanwhile | Held. Votes and member IDs were not inspected |
| replace-1 to replace-4 | The voters after each. Later faults restart and empty the same replicas with their old settings | Held. No spare acted before its time |
| restore-10, and a backup that has every earlier write | Each is restored, served and compared with the history | Held. The first upgrade's run left two gaps in the archive, which it reported |
| upgrade-1, upgrade-2 | Replicas change builds both ways at every restart, under a hold | Held, in two runs |

## Not checked

These rest on the project's own tests.

- **Size and speed:** the brief's 8 GB, its rates and its 20,000 readers; memory (read-8, watch-8 to watch-11); size-1 to size-5; overload and trouble-1 to trouble-8.
- **Inner states that a client cannot see:** swap-1, swap-4, swap-6 to swap-8, watch-3 and watch-6. write-3 was not judged by itself, nor read-5.
- **Whole features:** the move from etcd, the standby region, the gateway, shipping, `revert`, `accept`, `resume`, quotas, holds, JWTs and URIs, and the rest of the access promises, with watch-7 and watch-12.
- **Faults that were not made:** forks, disputes, hung or slow disks, lost or torn writes, wrong clocks, distance, and wrong addresses or stores. So the fork, audit, slow, join and member promises, the other disk, reboot and restore promises, and upgrade-3 and upgrade-4.
- **Leases:** lease-5 to lease-12, and how late a lease ends. watch-5 and lock-2 to lock-6.
- **The client** across a restore, with `Register`'s file, and under overload. Its moves were not timed against the second that is promised, though whole calls were.
- Separate machines, and a real reboot.
