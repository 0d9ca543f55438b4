# A store ID, and one decision for every start

**Status:** current.

**The problem.** `--initial-cluster-state new` is a standing order to found. Voters whose volumes are not mounted have the disks, settings and messages of a first start, so they found an empty store and deny every key.
Each earlier fix inferred the store from names, addresses, tokens and clocks, and some of those inferences stopped innocent stores. The rules lay in a type with 58 methods, and only processes could test them.

## How a store is founded

| Option | Verdict |
|---|---|
| Ship `existing`, and tell operators to use `new` once | The safe setting depends on somebody remembering to change it back |
| `init` calls running replicas | It needs the peers' certificates, and gives the peer port a call that founds stores |
| `init` on every voter | Each run needs the same ID as an input, so it would go into provisioning scripts, and be a standing order again |
| **`init` on one voter's directory, which draws the ID** | Chosen. Run a second time, it draws another ID, which the settings refuse |

An empty disk with the ID goes along with the prepared one, and with nothing else. It says so in a field of its own: had it answered that it may found, a voter of the third release under `new` would have founded with it.
It does not go along with a restored or accepted disk either, since its real volume may be the newer one. A prepared disk refuses to start without `--store-id`, or its settings would still say `new`.

`init --store-id` takes a chosen ID, for settings that are written first and for `host`, whose first voters are on several machines. So a store can be founded twice after all, on purpose.
A replica with a stated ID therefore still heeds a survivor of the same ID, and no other. The plan had been to heed none.

The ID is in the storage file, so a backup has it. An older store gets one by a log entry at cluster version 4. Using the cluster ID would have needed no entry, but would have left an operator no way to choose it.

## One decision

`decide` takes the disk, the settings, the calls heard and the answers, and returns one of seven steps. Even its random IDs and the time are inputs. A replica's answer to its peers is a function of the same value,
so the table in `TestWhatAStartDoes` builds three replicas from a few traits and lets two answer the third. Its 65 rows take under 10 ms, where a scenario takes seconds.

## What could not be deleted

The hope was to delete most of the contest, the outpost, invitations, the minority rule and the table of evidence. kubeadm and Helm charts install with `new` and never change it, and that must keep its guard against founding beside a survivor.
Each of those files holds a tested promise for such stores, so all five stay. A store ID bypasses them. What went is the survey of left-out fellows, the second loop for contested disks, and each rule's own reading of the disk and the network.

**What is left.** Founders under `new` with no ID, all wiped and unheard, found again. No input differs from a first start. `TestWipedFoundersThatHearNoSurvivorDenyNothing` is still expected to fail.
