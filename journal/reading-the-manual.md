# Reading the manual as a newcomer

This review is model-made. A model that had written none of the code followed a swap, a write and a read through
[the architecture page](../docs/architecture.md) and the files that it names, at `6a6031c`. It then rewrote the page, so the new text has had no second reader.
It found no fault in the code, and ran no load.

## The problem

The page had grown by a paragraph for each feature. The swap began at line 230 of 367, after the table of packages, and the steps of a write and a read named almost no file.

| The page or a comment said | The code has |
|---|---|
| The flusher commits every 1 to 4 s | 1 to 5 s by the file's size, or at 20 MiB, each times 0.5 to 1.25 |
| The applier writes nothing to disk | It borrows the file for a long command |
| A lagging replica passes a read to a follower, and takes its file from one | The leader is the last resort for both |
| A read is passed on if the replica is behind | Also if its disk is slow. One that is known to lag does not wait the 15 ms |
| The race among followers is run ten times a second | At most that often |
| Imports point down the table | `revert`, `activity`, `batch`, `pump`, `compat`, `watch`, `lease` and `token` stood elsewhere than in `.ci/imports` |
| `replica/congestion.go`, `Node.apply`, `leaseKeysBucket` | Other names |

## Questions that only the code answered

The page now answers each.

| Path | Questions |
|---|---|
| All | What are an overlay, a mark, a pin, a helper, a donor and the poller? Are a snapshot, an install and a swap one thing? |
| Swap | When is the log too short? Why is one file enough under steady writes? Why is raft asked, and can it refuse? Why is the vote synced first? What becomes of the old overlay, queued entries, lease timers and the replica's own writes? |
| Write | Where does it enter? Is a batch one entry or many? Where are rights judged? How does a client read its own write at a follower? When is the outcome unknown? When is the write in the file? |
| Read | Where does it enter? Does a helper need a round of its own? Can a new leader give an old index? |

## The options

| Option | Verdict |
|---|---|
| Move the detail of overload, memory and watches to pages of their own | Not done. Each is a screen long, and other pages link to them |
| A glossary of every coinage | Not done. Most serve one section, and are defined there in bold |
| **Ten rows of terms, then the three paths, then the rest, with the packages last** | Chosen. The page is about a seventh longer |

## What is still hard

- *Batch* has four senses: gathered requests (`batch`), the applier's entries for one view (`backend.Batch`), a flush (`btree.Batch`) and one sync of the log.
  *Stamp* has three, and *hold* stands for leases, for the log and for a pin.
- The sections on overload and on waiting to batch give thresholds, whose reasons are only in the journal. Most were compared with the constants, but their logic was not traced.

A script checked that each link, file, package, test, flag and metric that the manual names exists. It is not part of the checks.
