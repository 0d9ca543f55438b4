# Slowing writers for a voter that cannot gain

**Status:** current.

## The problem

Under the highest load that the others kept up with, [a paused voter never caught up](../../bugs/slow-transfers/voter-never-catches-up-under-full-load.md). A cluster that is a voter short for good is one fault from an outage.
[An earlier entry](a-swap-that-ends.md) declined to slow writers, since one slow machine would then slow all. So the rule needs bounds that hold whatever the voter does.

## Reading in pages

`Log.Entries` stops at an exact size, as raft wants. To do that it reads the entry that does not fit, and the next call reads it again. With entries of over 256 KiB, a catch-up read and checked everything twice.
`Log.Page` returns all that one read brings. A catch-up reads 2 MiB, takes raft's lock once, and sends appends of 256 KiB from that. The applier's backlog is read the same way.

## The rule

It is in `raftnode/slowdown.go`. After each 10 s, or 512 MiB of writes, the leader compares the bytes that a returning member has applied with its own. If it would not be level within a minute at that gain, writers get half of what the member applies, until it is.

| Choice | Why |
|---|---|
| Half | The gap then closes in twice the time that the member needs by itself. A milder limit sheds the same bytes in all, over a longer time |
| 10 s, or 512 MiB | A wave of writes or a slow spell of a disk must not bring it on. But the log that peers hold is 2 GiB at least, which a quick cluster writes in seconds |
| A minute | The first rule (238f78dd) asked only for 9/8 of the writes' rate. A voter on a full disk then gained a quarter, and was still behind after 100 s: see below. A replay on a small cloud volume takes about 45 s, and must slow nobody |
| Only after an absence | At first any catch-up counted, and [one degraded link had a moderate load refused again and again](../../bugs/slow-or-silent-peers/degraded-voter-slows-writers-again-and-again.md). A transfer is an absence too, so a member that the rule misses has it after one swap |
| Only after a catch-up | A slow applier whose log is level counts in every majority, and [a file overtakes it](a-swap-that-ends.md#a-slow-applier) |
| Not during a transfer | The log is held for that. The writers' limit could not be derived from it either |
| Not for a member that applies under half of the load | It would soon be behind again. This covers the dead, the hung, and very slow disks and links, and leaves writers a quarter at worst |
| An allowance of 3 minutes, which returns at a tenth | A member that flaps, or is always a little too slow, would otherwise slow writers for most of the time |
| Only if the member would be level within the allowance | Otherwise every refill would be spent, and nothing gained |
| At least 1 MiB/s, and at most 1 s for one piece | A limit that came from a trickle must not hold up the next burst |

## Weighed, and not built

| Option | Verdict |
|---|---|
| Shut the window for half of the time | It needs no rate, and is its own bound. But the window holds 100 ms of work, so short periods slow nothing, and long ones stall every write. A load that is under half of the capacity is not slowed at all |
| Count entries, not bytes | A bulk load beside many small writes would have the small ones refused |
| Weigh the member's progress by the leader's log | Written first. The leader trims up to what the member has saved, which can be far past what it has applied. So the member reports the bytes itself, and one of release 6 or earlier slows nobody |
| Have another follower send the entries | It spares the leader, but the member's own applier is then the bound, and it is a new protocol |

## Measured

Three voters and the writers shared four cores of a busy machine, with their data in memory. 128 writers put 400 KB each as soon as the last was answered, which came to 170 to 350 MB/s. Builds took turns.
Caught up means ready, and under a third of a second behind. No write failed in any run.

| A follower is paused for | Build | Caught up, s | Swaps by then | Writers |
|---|---|---|---|---|
| 2 s | Release 6 | Not in 25, three times: 1.3 to 1.7 GB behind, and falling | 1 | |
| | Pages alone | 20.0; 18.1 | 1 | |
| | **Pages and the slowdown** | 6.2; 8.0; 5.3 | 1 | Slowed to about half, for 2 s or less |
| 6 s | c44954ff | Not in 30 | 1 | |
| | Pages alone; with the slowdown | 5.2; 3.6 | 1 | |
| 0.7 s, so from the log | Release 6 | Not in 25: 0.9 GB behind | 1 | |
| | Both | 7.4; 4.6; and once it stayed half a second behind for 40 s | 0 | Not slowed: that pause is no absence |

So the pages stop the voter from losing ground, and the slowdown ends the catch-up. The first 2 s of each go to the transfer, and the next 2 to the first review. Without a load, a voter that was 1.8 GB behind needed 4 s.
The goal of twice the hardware's time holds from the slowdown on, but not for the whole: a member that gains is given a minute.

**Smaller writes did not show the fault,** since the leader is then the busiest replica. With values of 1 KB or 20 KB from the log, and of 20 KB from a file, both builds caught up in 1.4 to 2.6 s.
With 256 B offered at twice what the cluster could take, they needed 9.7 s before and 9.1 s after. Those are single runs.

**Large encrypted objects at 100,000 machines are another case.** The leader is not short of processors there. The shared disk is: five replicas need 700 MB/s, and [its slow mode](../storage/letting-the-file-lag.md) has 500.
Two runs had a modelled disk that fell to that speed for good a second after the return, with fewer reads and watchers than the scene has, and no TLS.

| Build | The transfer | Then | Verdict |
|---|---|---|---|
| 238f78dd, with the rule of 9/8 | 21 s | The voter took twice the writes' rate, until the files had lagged all that they may, 36 s after the return. Syncs then took 120 ms, and it gained a quarter | Not caught up in 100 s. 183,000 writes were refused for want of room |
| ea067156, with the minute | 13 s | It was level before that point | Held, and caught up in 29 s |

Nobody was slowed in the second run, so it does not show the gain of the new rule. Only the model in `slowdown_test.go` does. Why its transfer was shorter was not traced.

## What is left

- **A second file is still possible** if the first arrives more slowly than the log grows, and the log then outruns the applier by more than the file and 512 MiB. swap-8 asks for that one. No run met it.
- **The allowance is the leader's own,** so a new leader starts with a whole one.
- **The disk's overload is not ended** by slowing writers for a while.

## A wrong guess

**That raft's lock halved the catch-up's rate.** It was blamed from a reading of the code. The entry that was read twice explains a factor of two by itself, though the two were not timed apart.
