# Jobs: a large command in short steps

**Status:** current.

## The problem

Deleting a million keys held the applier for 3 to 4 s. Reads, keep-alives and logins each had their own way around such an entry
([long-commands](long-commands.md)), and over twenty entries of this journal are bugs in those ways. Some work was not even counted: 74,088 puts in one
nested transaction took 0.8 s, and deleting 1,000 roles among 100,000 users stopped reads for 10 s.

## The choice

| Option | Why not, or why |
|---|---|
| Range tombstones | Records are only appended, so a deletion's could never be filled in. History, the sweep and the hash would have to make them up for good. No help for comparisons |
| A second lane for leases and logins | A keep-alive depends on keys and rights, and an expiry deletes keys. That is the forecast again |
| Refusing large commands | An expiry cannot be refused |
| **Steps, each an entry of the log** | Every state has an index, so restarts, swaps and audits need nothing new. Other writes still wait, as they did |

A step writes into the revision after the mark. Past reads already passed over later versions, so a list was right at once. Five readers took
the index's newest entry for the present, and each was wrong in a trial: counts, comparisons of one key, a lease's keys, history with no end, and the size of a value.

## Decisions on the way

**One piece of code for both ways.** A second, resumable interpreter of transactions would have had to agree with the first for good. So a command's code is
cut into tasks, and a step runs it from the start and passes over those that are done. Only comparisons' verdicts and deletions' counts are stored.

**A step names where it ends.** A step of so many keys cannot count compacted deletions, which only some replicas still have, and so is unbounded.
The leader goes through the job without writing, and names a key. As positions only grow, a step needs no start: a repeated one does nothing, and one
after a lost one stops at twice its expected work. A replica that finds no key at or after the end must still stop there, or its cursor differs from that of one that has swept less.

**Counts stay logarithmic.** The first design counted as for a past revision, which reads a record for each hidden deletion, and every page of a list carries a count.
But one deletion's records are in key order at consecutive places, so two binary searches count those in any range: 3 ms with a million.

**Watchers need no change for an expiry.** An expiry must show before it is written, since a keep-alive's 0 promises that the keys are gone. The first design had
watchers, lenders and `HashKV` stop before that revision, and the hub tell that from a lagging file. But the unwritten deletions are exactly the lease's remaining keys,
in order, so the one function that reads history makes them up.

**Attachments are parked too.** Adding a transaction's keys to their leases in the step that shows would make that step as long as the transaction.

**Roles have no index of holders.** One would spare the pass over all users, but building it at the upgrade is itself long, and a role that everybody holds needs steps anyway.
The role goes first, and whoever reads a user leaves it out.

**Replies.** We had believed that no view holds the states between a transaction's operations. Locators order them, so a read only has to stop at a place instead of a revision.
The applier's budget for replies went, and with it the replies that were dropped in a flood. A compaction now begins a new batch, so that the pinned view still has what a reply needs.

**The space alarm.** A deletion adds records, and frees nothing until it has ended. A test saw the alarm raised in the middle of one, and stay. The quota now decides after the job.

## Measurements

`go test ./internal/state -run '^$' -bench 'Job|ManySmall|AnOutage' -benchtime 1x`, three times on four cores of a busy AMD EPYC. There is no raft in it.
Times are in ms, except the sum of the steps. The longest are of all three runs.

| Job | Steps | Sum, s | Median step | Longest step | Slowest count | Slowest page of 500 |
|---|---|---|---|---|---|---|
| Deleting a million leased keys | 673 | 2.9-3.3 | 3.8-4.4 | 34 | 3 | 180 |
| Revoking their lease | 642 | 3.5-3.8 | 4.9-5.6 | 25 | 4 | 142 |
| Its expiry | 490 | 2.1-2.3 | 3.5-4.1 | 25 | 99 | 174 |
| Comparing their values | 154 | 1.6-1.8 | 10-12 | 14 | 0.1 | 1 |
| 74,088 leased puts | 58 | 0.6-0.8 | 11-14 | 40 | 24 | |
| A role of 250,000 users | 131 | 0.3-0.4 | 2.2-3.2 | 35 | | |

With the machine at a load of 90, the longest step was 55 ms, and a page during the expiry took 258 ms. Such a page walks the million entries to find that none is left.

200,000 leases with one scattered key each end in 2.7 to 3.3 s, in about 220 ordinary entries. About 0.3 s of that is the cutting into entries, which is not the applier's.
Half of the rest is finding and inserting scattered keys in the index, which is the engine's cost for any write.

## The test

`TestStepsEqualOneEntry` applies random commands whole and as jobs, with steps of any size that are lost and repeated, and with restarts, swaps and defragmentations between them.
Ten faults were planted to try it: the five readers, the two rules for a step's end, an expiry's events, a deleted role's holders, and a key that is attached and detached in one job. It found each within 36 cases.

It missed one bug, because it applies steps without the applier's limit on work. Under that limit a step counted all that was left of its deletion, proved long, and was tried
again for ever. The first run on real replicas showed it. `TestCommandThatProvesLongBecomesAJob` now takes a job through the applier itself.

## What is bounded only by configuration

| Work in one entry | Bound |
|---|---|
| The pass over all sessions at the end of an outage | 36 to 53 ms for 250,000, once an outage |
| Authorising a keep-alive | One seek for each of the caller's permissions that holds a key of the lease, however many keys there are |
| Changing a role's permissions | The size of that role, which the leader counts |

## Deleted keys in a range

A queue that is trimmed from its start leaves a deleted key in the index for each entry, until a compaction. Every walk visited them and counted them as work, so deleting ten keys behind a million was a job, and held up all writes for 0.5 s.

The index's branches already count the live keys below them. A walk now passes over a subtree that has none, unless the file has a change that is newer than what the walk reads, since a deleted key may then have been live.
Reads gain at any version. For writes it needed a new rule, as replicas must agree on what is long, and how much a walk can skip depends on each file's pages. So from cluster version 6 the applier counts no work for a deleted key.
The leader's guess still counts each one that it meets, so a range in which live keys keep every leaf from being skipped is a job as before.

## Letting other writes pass: not built

A job's changes have the revision after the store's, so no other write can have a revision until it ends. Each way around that was too large to make safe beside the other changes to records.

| Option | What stands in its way |
|---|---|
| Take the revision last | Records are named by their revision and kept in that order, so none could be written before the end |
| Take it first, as an expiry does, and write the deletions behind later writes | A file would get records below its newest. The overlay, the sweep, outlines and the archive all rely on that not happening. Every place that derives an expiry's missing deletions assumes that they are in the newest revision |
| One record for the whole range, and events derived from the revision before | The soundest. But every read, count, quota, lease list, hash and partial replica must then consult the ranges, and a key that is created again needs a link across a change that has no record |
| Let more writes wait | It only moves the limit |
