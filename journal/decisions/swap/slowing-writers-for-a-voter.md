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
