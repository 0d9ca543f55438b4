# Membership

Which store, history and members a disk belongs to.

| Entry | About | Status |
|---|---|---|
| [store-id](store-id.md) | Founding once by command, one function for every start, and which guards etcd's `new` still needs | current |
| [waiting-for-absentees](waiting-for-absentees.md) | Why accepted disks wait for every listed member and read replica | current |
| [doubted-disks](doubted-disks.md) | How an empty, old or damaged disk is noticed and healed | replaced in part |
| [epochs](epochs.md) | One function compares histories, and one rule says which side of a fork goes on | current |
| [entry-digests](entry-digests.md) | A sum over the entries exposes a leader that was reverted with its memory | current |
| [proving-a-disk](proving-a-disk.md) | A counter off the volume, elections after a reboot, and why the wait cannot be shorter | current |
| [audit-witnesses](audit-witnesses.md) | Why a copy and its donor are one vote, and mixed builds only report | replaced in part |
| [one-history](one-history.md) | Listening before founding, which disks may be ranked or deleted, and telling a copy from a remount | replaced in part |
| [finding-members](finding-members.md) | One dial that tries every way to a member, and limits that follow the round trip | current |
| [changing-voters](changing-voters.md) | An empty entry before a change of voters, and another before it is reported | current |
| [which-cluster-to-follow](which-cluster-to-follow.md) | The evidence on which a read replica changes cluster | replaced in part |
| [forks-wait-for-an-operator](forks-wait-for-an-operator.md) | A fork waits for an operator | current |
| [prove-or-wait-for-everyone](prove-or-wait-for-everyone.md) | Prove, or wait for everyone | current |
| [two-counters](two-counters.md) | Two counters: one proves, and one lasts | current |
| [listing-replaced-clusters](listing-replaced-clusters.md) | Each cluster lists those that it replaces | current |
| [replacing-a-voter](replacing-a-voter.md) | A read replica takes a voter's place, by command or as a spare | current |
