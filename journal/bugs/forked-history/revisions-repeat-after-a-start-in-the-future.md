# Revisions repeat after a cluster that started in the future

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md).

**Found by** reading, with the fix for [restores in quick succession](revisions-repeat-after-quick-second-restore.md). **Two triggers are fixed, and the rest is open.**

**How it showed.** One of three restored founders had a clock two hours ahead. It was put right, and the same backup was restored again. A write then got a revision about seven billion below one that a client had seen.

**Cause.** The first revision is the time of founding, and the founder that decides read only its own clock.

**Fix.** Each founder tells its clock, and the median counts. So a minority of wrong clocks, ahead or behind, sets nothing. It costs one field in a message.

**What is left.** All the clocks were ahead, as a sole voter's can be, or `--bump-revision` passed the clock.

**No rule can fix all of that.** Take a restore on new machines, with the old ones gone. Its inputs are the backup, the flags and the clocks. Compare two runs in which those are equal.

1. In the first, no cluster came between the backup and this restore. The restore must start, and does so at some revision *r*.
2. In the second, one did. It was restored from the same backup with a bump above *r*, or under clocks that far ahead, and its clients saw revisions above *r*.

The backup was written before that cluster existed, so no input differs, and the second run starts at *r* too. Refusing or waiting would stop the first run as well.
The only other way is to keep every cluster out of the future. A wrong clock that all founders share looks like a right one. A bump must be honoured, as it is the way out of this very bug.

**Weighed, and not built.**

| Idea | Why not |
|---|---|
| Read the old data directory | A restore takes only an empty directory, and cannot know where the old one was moved. What `kept/` has is older than the cluster that was just stopped. `swapline accept` has the old disk, and starts above it already |
| Ask the old voters | While one answers at a founder's address, nothing is founded. By the time of founding all are stopped |
| Ask the read replicas | They may have the revision, but founders have no list of them. They call after the founding, when revisions have been given out |
| Wait until the clock passes the bump | etcd's usual bump would make a restore wait up to 1,000 s, and a larger one for days |
| For a backup that is itself in the future, add the time since 2020 | Two restores of it would differ. But a clock a second behind would put the cluster years ahead, where now it is 1,000 s, and every later restore of an older backup would repeat |

**Tests.** `TestOneFoundersWrongClockRepeatsNoRevision` (lab/scenarios) failed without the fix. `TestRestoreAfterOneUnderAClockThatWasAheadRepeatsNoRevision` (join) is expected to fail.

**A model-run test of the fix** found, by reading, that two clocks which were never set outvoted a right one at the deciding founder, which used to count alone.
The earliest clock that has been set now stands in for such a median. `TestClocksThatWereNeverSetOutvoteNoOther` (join) failed without that.
It found the proof sound. The proof also covers clocks that are mostly behind at the second restore, since by those the first cluster started in the future. The README now names that trigger.

**A second check of the proof** found a part that it does not cover. It needs a first restore that could not know better, and founders whose clocks disagree do know.
So a founding that raises the revision now waits while a clock that has been set is over a minute behind the median, and logs which. With one right clock, no cluster starts more than a minute ahead by its clocks.
The cost is that one slow clock holds up a restore until it is corrected. `TestMostFoundersClocksAheadStartNoClusterInTheFuture` (lab/scenarios) failed without that.

Most clocks behind, with one right, looks exactly like one clock ahead. Waiting there would close that case too, but a restore with one clock ahead is promised to work, and it was left so.
For equal clocks and for a bump, the proof holds.

A model-run test of that wait ran its scenario six times, and saw it fail without the wait. By reading, it holds up no founding that keeps the revision or has no data.

## Keeping bumps out of the future

A bump of 2^50 is below the clock, yet started a cluster seven years ahead: half the time "since the backup's revision" was added, and that revision had never been a time.

Two of the ideas above are now built. A bumped cluster starts at the clock, and waits for it if need be. Only the backup of a store that was itself restored in the last 1,000 s makes etcd's usual bump wait, and the restore says so.
A longer wait is refused. Cutting the bump down to the clock would have needed no wait, but would break "at least N" for the operator who knows of a cluster in the future. `--ahead-of-clock` keeps the old rule for that operator.

And founders now [have a list of read replicas](../../decisions/membership/waiting-for-absentees.md), and start above any that answers. The proof still holds where none does.
