# Crash points: cutting the power without root

**Status:** current.

SIGKILL leaves the page cache alone, so a test that only kills passes with every fsync removed. We
wanted real processes to lose what they had not synced, at any named step, in an ordinary test.

## Options

| Option | Verdict |
|---|---|
| `dm-flakey`, or a virtual machine | The real thing, but it needs root and cannot aim at a step. |
| A FUSE file system | Needs `/dev/fuse`, which test machines often lack. |
| An in-memory file system | bbolt needs a real file to map. |
| The dying process undoes its own unsynced changes | The first plan, dropped before it was built. Other threads would go on reading mapped files while they were being cut. It also forgets, at each restart, what is still unsynced. |
| A shadow on disk, applied from outside once the process is dead | Chosen. |

The shadow (`internal/storage/vfs/fault`) needs only two hooks. A directory sync saves a hard link to each
file in that directory. A write saves the bytes that it replaces, until the file is synced. A power cut
rebuilds the tree from those. Create, rename and remove need no undo code at all, and files keep their
inodes, so the log does not take itself for a copy.

That the shadow outlives the process mattered most. Two of the three bugs in `bugs-disk.md` need a
crash, then a restart that trusts something unsynced, and only then a power cut.

## The suite

`internal/lab/crashtest` has 19 scenarios. Each listed pass of a step meets five faults: a crash after it, a
power cut before it, a torn power cut after it, ENOSPC before it, and EIO after it has in fact succeeded.
The replica must recover, converge, and do so again after another power cut.

- Each write creates its own key and bumps a counter in one revision. So a stopped replica's file can be
  checked by itself: its revision, counter and number of keys must agree.
- **Self-healing hides bugs.** A replica that loses synced data sets its disk aside, rejoins and
  converges perfectly. So the suite fails if the member ID changes, and uses a sole voter where it can.
- Steps are found twice: by type-checking the server for constants of type `disk.Step`, and from what
  processes pass. A step that no scenario attacks fails the suite.

That is 705 cases. With the full-disk, stall and acknowledgement tests they take 56 s and 13 CPU-minutes
on a busy 32-core machine. On two of its cores, 648 had started when we stopped the run at 500 s.
`-short` gives each step one of the five faults.

One scenario was itself wrong. It built a divergent log from writes with a one-second limit, and on those
two cores none reached the log, which its own precondition reported. It now appends the entries offline.

## Does it notice a missing sync?

We turned one step at a time into nothing, and ran the cases near it.

| Step removed | Cases that failed | How |
|---|---|---|
| `log.sync` | 3 of 3 | the cluster does not serve after the cut |
| `log.segment.syncdir` | 12 of 20 | an acknowledged write is gone |
| `log.trim.sync` | 12 of 30 | the replica does not serve again |
| `stage.sync` | 20 of 20 | the installed file is cut short |
| `install.syncdir` | 12 of 20 | the member ID changed |
| `identity.write.sync` | 10 of 10 | the replica does not serve again |
| `defrag.syncdir` | **0 of 10** | see below |
| `rejoin.syncdir` | 0 of 15 | harmless there: opening the next disk syncs the same directory |

We had guessed that a cut right at a step is the worst moment. For `defrag.syncdir` it is the mildest:
the old file comes back and the log replays the rest. The harm comes once the log has been trimmed past
the old file. `TestPowerCutLongAfter` now runs each scenario to its end, waits for segments to be
freed, and then cuts. It catches this one.

## Limits

- bbolt writes and syncs by itself, so a commit is one step. A cut in the middle of one acts as a crash.
  bbolt's own ordering of syncs is trusted here, and only real power cuts test it.
- A cut loses all unsynced changes to directories, never some of them.
- A full disk is injected errors, not a real file system running out.
