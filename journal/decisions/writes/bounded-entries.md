# Entries that would kill a replica

**Status:** replaced in part by [jobs](jobs.md).

A committed entry must be applied by every replica, and again at each start until it is in the file. So one that kills a replica kills
the cluster for good. These are the cases found, with the peak of anonymous memory in one run of each test in `lab/scenarios/entries_*test.go`.
The last row was run on extents, and the others on bbolt. On extents those gave 264 MiB (262 to replay), 506 MiB, and 145 and 176 MiB.

| Case | First release | Now | By |
|---|---|---|---|
| Four bytes of junk, forwarded to the leader | All exit, at every start | Refused | A check before proposing |
| 128 transactions that each put 64 values of 128 KiB with `ignore_value` | 1,079 MiB | 274 MiB, and 264 MiB to replay | Ending a batch by what it has written |
| 256 writes that each ask for 16 MiB back, under `GOMEMLIMIT=512MiB` | 2,774 MiB | 504 and 524 MiB | One allowance for the replies of a run of entries |
| One transaction that copies any amount | Not run | Refused past 32 MiB | A new kind of command |
| Deleting 500,000 keys under `GOMEMLIMIT=128MiB` | Timed out | Refused. Five parts peak at 185 MiB | Counting before proposing |
| 250 leases of 2,000 keys expire together, under the same limit | Not run; 490 MiB on this code with one entry | 119 MiB | An entry for every 8,000 keys or so |

## Ending the batch was not enough

With that alone the second case peaked at 261 MiB, but took a 256 MiB quota to 1,037 MiB. The leader judges the quota before a batch, and
all 128 commands fitted in one. A disk filled that way stops a replica as surely as memory does. So a command that may write more than it
holds is flagged, looked up in the file, and queued by that weight. Ordinary writes pay one test of a flag.

## Refusing before or while applying

An estimate made before proposing can be outdated by the time that the entry applies. For copies that matters: one write can turn an
empty value into 1.5 MiB. Their limit is therefore checked while applying, and every replica must agree on it, so it is a new kind
of command and waits for [the cluster's version](../operations/cluster-version.md).

A deletion can only grow by the keys that are written meanwhile, so the estimate serves. A fixed limit would refuse deletions that work
today on large machines. It is refused only if it would not fit under a memory limit that the replica has been given.

## Replies

The applier cannot wait for a client, and a reply must be built from the state in the middle of its command. Building it later from a
pinned view would need a view for each command. So a reply that finds no room is dropped, as one over 1 GiB already was, and the client is
told that the write was applied. Each reply has 64 KiB whatever the others have taken.

## What this left open

Ending a lease deletes its keys in one revision, and an expiry cannot be refused. A lease with more keys than fit in memory, at about 1 KiB
each, still killed every replica. So did a deletion too large for a machine that set no limit. Both were [mended later](long-commands.md), and the refusal of deletions went then.
