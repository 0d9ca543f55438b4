# Changing voters on fresh evidence, and reporting it late

**Status:** current.

## The problems

Both tests failed against 16c61bb.

- Two of five voters are killed and a live one is removed at once. The leader had heard from all within half an election timeout, so it agreed, and two of four were left.
- A wiped voter heals, and all are killed as soon as it is listed as a voter. The other two restart without the old leader and elect nobody. The promotion was in their logs,
  but a commit index is synced only with the next entry, so they counted the old voters.

## Evidence before the change

| Option | Verdict |
|---|---|
| A shorter window on "last heard" | Any window is stale by its length, and a short one refuses on a slow network |
| A probe that each voter answers | Fresh, but a voter with a hung disk, or one that is fetching a file, answers too |
| **An empty entry that most of the future voters must save** | Chosen. It is the very thing that they will have to do. It costs one commit |

It applies to promotions and replacements as well. The old rule still ends the wait: once too few have been heard within half an election timeout, the change is refused.

## Reporting after it

| Option | Verdict |
|---|---|
| Sync whenever the commit index passes a change | Nobody knows when a majority has, so the report still comes too soon |
| Let a restarted voter count uncommitted changes | Another rule than the raft library's |
| **An empty entry after the change, and no report until it is applied** | Chosen |

Any majority of the new voters shares a member with the majority that saved the second entry, and that member knows of the change. A replica needs no state to wait for it:
the member list waits while the last applied entry is a change. It gives up after two election timeouts, since without a majority an operator needs the list most.

"Any entry after it" is not enough under load. A write that was appended while the change was in flight carries the older commit index. So writes are held back until a change of voters
has committed, which is one commit's time.

An empty entry applies as nothing in every release. A leader of the first release sends none, so lists do not wait until the cluster's version has been raised.

Still open: a leader that removes itself replies without the second entry, as it hears of no later commit. A lagging replica's list, when a peer answers it, does not wait either.

## What failed

The check for another spelling of a member's URL first ran on the leader, before the state machine had checked the caller's rights, so a user who was not root got the wrong refusal.
The URL is now rewritten to the member's own spelling, and the unchanged state machine refuses it.
