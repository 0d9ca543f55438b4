# Trying to break differences, drafts and file format 4

**Status:** current as a record.

A model that had written none of the code tested [differences](../decisions/writes/differences.md), [drafts](../decisions/writes/drafts.md), [stacks of buffers](../decisions/storage/stacked-buffers.md),
[the heap for brief records](../decisions/storage/brief-records.md) and [the log for an absent voter](../decisions/swap/keeping-the-log-for-an-absent-voter.md).
It read the code for likely holes, and then ran real processes on a busy machine.

**It found no lost write, wrong answer or leak.** It found one gap in the tests: the comparison with etcd drew values of a few bytes or of over a megabyte, so it had never met a difference.

## The two checks

- **Against etcd** (`differential/similar_test.go`): the usual random requests, with values that resemble each other and swaps that can succeed. One run sends each write twice with an ID, and compares the second reply. Another has users.
- **Against a model** (`scenarios/objects_test.go`): each client owns its keys, and so knows their whole history. It checks lists, pages and counts at three revisions, and live and past events with their previous values.
  Each value and key has a secret. After the manual's steps for erasing, no old password may be in a backup or a file, and no deleted key's name in a file.

Both were shown to work. With a sweep that leaves bases behind, the model found 511 old passwords in a backup. With `rewrite-changes-nothing`, all three runs against etcd failed.

## What held

Each row is one run, unless it says more. Only the first five are kept as tests, at a smaller size.

| Story | Size |
|---|---|
| Against etcd | 2 seeds of 3,000 steps for each of the three runs, and 6 more of 5,000 for the plain one |
| Swaps by outline, a kill of all, a defragmentation and sweeps under load, with a read and a partial replica. Then a restore, an export to etcd, and erasing | Up to 61,000 keys and 270 MB. A run with 140,000 keys passed two rounds of three before its time ended. A small one had the race detector |
| From release 5 under load with a hold, back to it with a swap from this build, forward again, and the raise | Up to 77,000 keys |
| A restore from an archive whose replica restarted, and a `revert` | 3,000 keys |
| A migration from etcd with its cut under load, and an export back | 3,000 keys, three voters |
| Torn power cuts of all three voters, and one full disk, by injected faults | 12 cuts in two runs, up to 56,000 keys |
| Torn power cuts of one voter under a load that earns leeway, with compactions | 14 cuts. After 10 of them the root named a short manifest |
| A lease of 100,000 rewritten keys expires just after a compaction, and all are killed during that job. Then a deletion of 50,000 | |
| `accept --keep-revision` with two empty disks, and a restore that raises the revision | 3,000 keys |
| Two planned switches of regions under load, and a forced promotion | 3,000 keys |
| The disks of releases 1, 2 and 4, upgraded by a kill under load | 3,000 keys, one voter |
| A quota of 12 MiB, which made 44 compactions and no alarm. With every key deleted, 17 KB stayed in use | 3,000 keys |
| A voter is away for over 580 MiB of log while another restarts, and is killed again as it catches up. It took no file | A file of 2.3 GB |

## Leads from reading, not shown

- `btree.Window.open` returns on a refusal for size before it forgets its extent, although the window's place has moved on. Windows are now pooled across views.
  If a later commit put the old extent at just that place, a read of the very next record would report damage.
- `backend.storedSettings` has 16 places in each commit, and slots of the table of replies can take them. That costs only time.

## Not tried

- A real full disk, where the leeway meets the free room.
- The window of writes and the gate for floods, beyond the writes of these runs.
- `swapline history` with differences, which has its own test.
- Whether a record's length can be used to test guesses. That was only read.
