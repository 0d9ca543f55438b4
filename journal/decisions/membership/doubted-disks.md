# Empty, old and damaged disks

**Status:** replaced in part by [proving a disk](proving-a-disk.md) and [the store ID](store-id.md).

## The problem

Raft is only safe if a voter remembers its log and its vote. Take a write that is on the leader, A and X. If X comes
back empty or on last night's copy and meets B and C, those three are a majority that has never seen the write. etcd
3.7.4 loses acknowledged writes that way, and an emptied etcd member never rejoins by itself. The requirement is both
that X heals with its usual flags, and that three honest members of five can still resume alone after a power cut.

The second half is what makes it hard. By its contents, a restored copy is the same as an honest restart.

## Options

These were weighed by argument and then by fault tests, not by timing.

| Option | Why not, or why |
|---|---|
| After any restart, do not vote until a leader has caught you up | Safe, but after all five lose power nobody may vote |
| Keep the ID, and clamp raft's "commit out of range" panic | The member has also forgotten its votes, and the leader never lowers what it believes the member has |
| Ask a majority for the highest term, and carry on above it | Protects the vote but not the log: B and C are exactly the majority that knows nothing |
| **Look for outside evidence; on any, take a new ID and rejoin as a learner** | Chosen. The old ID's promises are never broken, because it never speaks again |

## The evidence

- **File identity.** Each log segment stores its own inode and birth time. `cp`, `tar` and `rsync` change them.
- **A counter that peers remember**, for volume snapshots and files overwritten in place, which keep those. The first
  plan was a counter of its own, synced on a timer, which would miss a rollback shorter than the timer and make idle
  replicas sync. The log's count of syncs that carried entries or a vote is free and exact. Peers keep what they heard
  in a note that rides on their own next sync.
- **Who judges.** The first sketch let a peer accuse a member whose announced counter had gone down. A frame delayed
  from the member's previous run would then set a healthy disk aside. Now a starting process greets each peer with the
  counter that it *found* on disk and a random number for this run. The peer answers on that connection and the
  greeter acts on it, so a stale greeting can only accuse a process that is dead. Using the counter at start also
  stops a rolled-back member from outgrowing the evidence while it runs beside peers that never knew.
- **When.** Raft starts only once a majority has welcomed the greeting, and the rest have had 300 ms more. A member
  could not have been of use any sooner, so the cost is those 300 ms, and only when some peer is down.

What is left has no evidence at all: a rollback that keeps file identities, while every peer that heard from the member
since the snapshot is unreachable. The docs say so.

## Founding

An empty disk cannot tell a new cluster from its own amnesia, so `--initial-cluster-state new` is only permission to
found if *every* founder says that it is empty too.

- Hashing the founders' random IDs into the cluster ID needs no coordinator, but two founders can see different sets
  if a third is wiped between their questions. One founder decides instead, and the others adopt a founding that lists
  their ID.
- Restoring a backup and accepting doubted disks are the same founding, with contents. The most advanced seed wins. A
  founder without it starts as a voter with an empty log: it can vote but has no configuration to stand with, so only
  a holder of the data can lead, and it gets its file through the ordinary swap. The rejected alternative, the winner
  as sole voter with the rest as learners, would have acknowledged writes that were on one disk.

Both rules proved too trusting, as did the evidence above. [One cluster, one history](one-history.md) has what changed.

## Adding members

`MemberAdd` always adds a learner, which the leader promotes once it has caught up, so adding can never cost the
quorum. Operators expect the ID that the call returned, but a disk that took that ID, voted and was wiped must not take
it again. So a new disk *claims* the ID through the log, by compare-and-swap with its random number, and any later
disk gets a new ID.

The leader replaces an ID only if the member's peer URL answers with the applicant's number, and the old ID has been
silent for half an election timeout. A second process with copied flags therefore cannot evict a member that is merely
down.

## Replicas that differ

A hash chained over every applied change would cost nothing, but it would not see a flush or a sweep that lost a row.
So the leader logs a marker and each replica hashes the whole view at it. The first version published and compared
hashes on two one-second chores. With audits a second apart, its test took 3 s, 31 s or 67 s, depending on how the
replicas' chores happened to be phased. A replica now publishes as soon as it has hashed, and looks until a majority
has the same index.

Who is outvoted, and why no alarm is raised any more, is in [audit-witnesses](audit-witnesses.md).
