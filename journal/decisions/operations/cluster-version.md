# The cluster's version

**Status:** replaced in part by [the upgrade rule](upgrade-rule.md).

A replica that meets a command that it does not know has to stop, or it would drift from the others. So the first new
kind of command would have stopped every old replica of a half-upgraded cluster, at every start. The first release has no
notion of a version, and cannot be changed: whatever it is to be told must come through a message that it already prints.

## Deciding that everyone has the build

| Option | Finding |
|---|---|
| An operator's command | One more step to forget, and fixes that need a new command would stay off until then |
| A version in each member's record | The first release would drop the field when it rewrites the members, and its hash would then differ |
| **The leader reads each member's row of the status table** | Chosen. The call exists, and an absent field means the first version |

A member that does not answer holds the version back, since it may have any build. A place that no disk has claimed does not.
Founders start at the newest version that they all report, so a new cluster never runs at version 1, even for a moment.

An old build can still join between the survey and the entry. It then exits at that entry, saying
`command of version 2 and kind 35`, until it is upgraded again. That is why a command's first byte is the version that brought its kind.

## Telling the old build

| It is | What it already prints | How it is made to |
|---|---|---|
| Started on a disk that a newer build has used | `identity.json has version 2, and this build reads 1`, and exits | The identity file's version is the oldest that can read the disk |
| Started empty at a member's address | `refused a peer connection … it has version 2 and this replica has 1` | The members dial it, and the handshake's version is the cluster's |
| A read replica | `left an upstream … it has version 2 and this replica has 1` | It is accepted and sent for a file, whose handshake fails |

The read replica took the most thought. It logs nothing of a failed handshake while it searches, only that "no upstream has room", and nobody dials it.
So the feed's handshake lets it through. A feed that is already open ends just before the entry that would stop it.

The first plan for the handshake was a negotiation: refuse a low version, and have a new build dial again with a higher one. A blank
replica does not know its cluster's version, so each of its dials would have been refused once. No negotiation is needed. Each end states
its cluster's version and hangs up on one that it does not know, which is what the first release already does.

At first the identity file carried the cluster's version alone, so that a member could be taken back on its own disk until the version was raised.
Then files came to be converted at the first start. The rolling upgrade's test caught the old build taking a converted file for damage, and setting
it aside. The way back is now an empty disk.

## Backups

The version is replicated state, so it is in the hash and in backups. The first release restores such a backup and carries the unknown
entry along. A replica of that cluster, upgraded later, would then take its old peers for outdated and shut them out. The entry is
therefore stored with the ID of the cluster that reached it, and means nothing under another.

## Tests

`go test -tags external ./internal/lab/scenarios -run 'RollingUpgrade|OldBuild|FoundersOfBoth'` builds the first release from the
repository's history, and skips in a checkout without it. The rolling upgrade runs under the history checker with an audit every second,
takes one member back, and has each build lead.
