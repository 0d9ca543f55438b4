# Wiped founders that hear no survivor found an empty store

**Status:** open, as a [known issue](../../../docs/known-issues.md).

**Found by** a model-run test of membership, as part of [a wider bug](wiped-founders-found-again.md). **It is open, and no fix is possible.**

**How it shows.** Every founder loses its disk, and starts with `--initial-cluster-state new`. No other member reaches them. They found an empty cluster, which says that a saved key does not exist.

**Proof.** What a replica does depends on its settings, its machine's files, its clock, its random numbers and the messages that it gets. Compare two runs.

1. New machines start with settings S at time T. Nobody else calls them. They must found a cluster and answer after some finite time D, or no store could ever be installed.
2. A cluster with settings S was founded earlier and saved a key. Its founders' machines are replaced by new ones, which start with S at T. Any other member is stopped or cut off until after T + D.

Give both runs the same random numbers. The files are empty in both. By induction on the messages, each founder gets the same ones in both runs, since all come from founders in equal states.
So by T + D the second run has founded, and answers a read of the key as the first does: it does not exist. A rule that refuses in the second run refuses in the first.

A fix therefore needs an input that differs. Each candidate either is not there, or is something that the operator must do.

| Input | Why not |
|---|---|
| A longer wait | It only raises D. In the test there is no survivor at all |
| A mark outside the data directory | A new machine or container has none. One that remains would stop a store that was emptied on purpose |
| A command or token that founds only once | Whatever records its use was on the lost disks. Settings that change after the founding do work, and `existing` is just that |
| The clients | etcd's requests name no cluster. A revision ahead of the store's is also what a client's mistake looks like, and would let any client stop a store |
| A read replica | It is a survivor, so it does not help where none is heard. It keeps its file, and [follows no empty cluster](read-replica-follows-another-store.md) |

**Test.** `TestWipedFoundersThatHearNoSurvivorDenyNothing` is the second run with one founder, and is expected to fail.

**A model-run test of the proof** found it sound where nobody calls the founders. **It does not cover a read replica that does call.** With one running throughout, three wiped founders founded again and denied a saved key.
That case [is fixed](wiped-founders-ignore-a-read-replica.md).
