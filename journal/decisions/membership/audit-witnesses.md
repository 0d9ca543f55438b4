# Who counts in an audit

**Status:** replaced in part by [one hash for all builds](../../bugs/differing-replicas/mixed-builds-differ-and-serve.md).

The audit took the hash of a majority of the voters for the truth. With one byte applied wrongly, that failed in three ways.

| Steps | Result |
|---|---|
| Another replica is wiped, and takes the wrong file | The two outvoted the only right copy, which then deleted itself |
| The third voter is down | The two differed with no log line or metric |
| The wrong replica resigns, and stays down | Its CORRUPT alarm stopped all writes on the sound majority |

## Copies

Each disk has an **origin**: itself, or its donor's origin if it has taken a file. Equal hashes of one origin are one witness.

| Option | Finding |
|---|---|
| Never outvote, only report | A wrong replica would answer clients until an operator came |
| Remember the donor only | A chain breaks when the replica in its middle is wiped |
| Keep the origin for good | After a few swaps all share one, and nobody can be outvoted again |
| **Keep it until an audit confirms the copy** | Chosen. From then on its errors are its own |

A hash needs a majority of the witnesses and a majority of the voters. With witnesses alone, two originals would outvote three
copies, and the three would resign together and take the quorum with them.

The origin is written to the identity file before the swap. A crash between the two leaves the old file under the donor's origin until the
next audit that agrees. The other order would leave a copy that passes for an original. Files that the first release received count as originals.

## Builds

Two builds that differ say nothing of which is right, so any disagreement among them is only reported. The first release would still resign
before any majority that it could see. New builds therefore put their hash in a new field, and leave the old one empty. A majority that
all run the first release still judges by the old rule.

## The alarm

etcd's CORRUPT alarm stops writes because the wrong member stays in the cluster. Here it leaves, so the alarm protected nothing, and it is no
longer raised. The replica now waits three heartbeats before it stops, so that the others see its hash and report it too.

## Tests

With origins ignored, `TestCopyOfAWrongFileDoesNotOutvoteTheRightOne` fails in 5 s. With the rule for mixed builds removed,
`TestNewBuildsDoNotOutvoteAnOldOne` still passes, as the empty field protects the old replica. `TestJudge` holds that rule.
