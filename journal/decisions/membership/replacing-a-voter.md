# Replacing a voter, by command and by spares

## The problem

A voter that was lost for good stayed lost, even beside a current read replica. Replacing it took four steps, a transfer, and an edit of `initial-cluster` on every host.
Meanwhile one reboot of another voter stops a cluster of three, since an unproven majority waits for all voters.

## What was built

One entry adds a read replica as a learner, the *heir* of a member. The heir changes its role as a standby's replica does, with the same code (`cluster/role`).
Whoever leads derives each further step from the membership, by pure functions (`cluster/replace/plan.go`). A spare only offers itself once a second, and the leader decides.

## Options

None of these differ in speed, so they were weighed by what each failure leaves behind.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When the old voter leaves | Once its heir has caught up | One entry that turns the old member into the heir, as for an emptied disk. It is less code, but an heir that then dies has cost a voter that might have returned, and a working voter is given up too early |
| The order of the last two changes | Remove and then promote, if the old voter is down. Otherwise the reverse | Always promoting first needs three of four with one dead, so the heir's crash in between stops the cluster. Always removing first cannot replace a sole voter |
| Who drives the steps | The leader | The command, through `MemberAdd` and `MemberRemove`. An interrupted command would leave half a change, and each spare would need a root login |
| Who chooses among spares | The leader, from offers | Spares that race, with a delay for other zones. They cannot see proofs, disputes or what other members hear |
| A stale step | Each change names its replacement, and the state refuses it otherwise | Trusting the leader's last look. A new leader could call off an heir whose voter had just been removed |
| What `NEW` may be | A running read replica only | Also an empty machine, as a second path. It gains nothing: the transfer is the same, and as a read replica it comes before any change of members |
| How old settings go on working | The member keeps its place's earlier holders, and the disk notes a role that contradicts its settings | Requiring a store ID, as regions do. kubeadm and etcd's charts have none |
| Which read replica takes a listed place | One with the heir's name and URL | Any at that URL, as in regions. Many read replicas advertise one default URL |
| A replaced voter that returns | Goes on as a read replica, on a new disk, and keeps the old | Exiting, as a removed one does. Its clients lose an endpoint, and on Kubernetes its pod blocks every rollout. Changing role in place drops the log's uncommitted end, which may be the last copy of an acknowledged write |
| The lost voter's zone | In the membership | From greetings, as before. A leader that has restarted since has never heard it |
| Silence | Counted on every member, and only while no member hears the voter | Counted by the leader. Each election would start it again, and one broken link would replace a sound voter |
| A drained voter that stays down | Counts as lost | A hold from the drain. A drain also precedes retiring a machine, and then nothing would end the hold |

The design wanted this outside the core, on public calls. The rules are in a package that only the wiring and the reports import. The core has gained one kind of change, a verdict in the greeting and a report of the members' standing.

## Wrong guesses

- **The kept disk was first marked as after a fork.** That mark also means "this history is lost", so the replica ended watches that resumed just past its old revision as compacted. One seed of the first 100 showed it. The disk now has a mark of its own.
- **What a replacement leaves behind held up a later `accept`.** The heir's listing as a read replica came back once it moved or left, and the kept disk soon was too old to compare. Four of the first 100 fresh seeds showed one or the other. A promotion now drops the listing, and a kept disk that was compared on its return needs no second proof.
- **The greeting's test of histories seemed enough.** Only the replica that is ahead has the digest at the other's last entry, and members no longer greet a removed one. So the old voter now compares too, before it gives way. This was found by reading.
- **Peers' reports seemed to say who is heard.** They do so by bits in the order of the voters, which shift when one is removed, so their word only paused the count of silence. Short outages behind one broken link then added up. The leader now asks each member when it last heard the silent one.
- **A replaced voter seemed as good as gone.** But it runs on, with settings that can bootstrap. Once all three were replaced and emptied, they began a second cluster. A replacement that leaves such voters a minority is now refused, as growth is. Only calling their addresses would not hold in a partition.
- **It also seemed sure to reach a voter that it knows.** After further replacements it does not, and waited for good. The leader now keeps calling its address.

The last three were found by a model-run test of the first version, 47c3dcf2, by a reader who had not written it.

## Checks

The model of rollbacks already had any change of voters at any time, which covers a spare's. It gained the step in which a replaced voter gives way, and a planted bug that skips the test.
Of its two larger scenarios, one held in 1.6 million states, and the other in 54 million.
The simulator has three faults and eighteen fixed stories. `swapline torture --replacements` has [two](../../reviews/features-drawn-together.md), which are run by hand. A test on processes runs its load through a replacement.
