# A first use, by the manual alone

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

A model that had never seen Swapline followed [the manual](../decisions/operations/the-manual.md), and opened no code until it had finished. It ran processes on loopback, with no load and without systemd.

## What worked

Each of these worked at the first try. A checksum of 1,500 keys was the same after the lost majority, the undoing and the restore.

- Getting started, `dev` and the demo.
- Five voters with mutual TLS and users, a read replica and an archive.
- Three disks destroyed, and `accept`. A lost machine, replaced at its own address and at a new one.
- 1,500 keys deleted and put back. A restore from the archive to a time.
- A standby region: a planned switch, the way back, and a forced promotion.
- An upgrade from 9055fe2 with the version held, one replica taken back, and the finish. The status page, in Chromium, meanwhile.

The runbooks for a fork, a dispute and overload were only read.

## What confused, and what was mended

| Confusion | Mended |
|---|---|
| After `accept`, the voters waited for a read replica. `swapline status` said only that there was no leader | It gives the reason that the log had. The token is left out, since a status needs no login |
| Such a voter listed all the old member IDs as `unreachable`, its own too, and its `/readyz` did not say why it waited | A disk that is to found a cluster leaves out the old members that do not answer. `/readyz` gives the reason |
| During the upgrade, the table looked the same whichever replicas had the new build | It names those with an older one |
| `upgrade hold` at 9055fe2 said to name an upgraded replica. Upgrading a sole voter for that would close the way back | It names the variable that holds the version |
| The help of `accept` left out read replicas and empty directories. That of `snapshot restore` left out archives | Rewritten |
| `revert` said that it kept later writes, and then offered to delete a good one: that takes `--seen`. Its five-minute deadline was near the page's end | The deadline and the rule come first |
| After that deadline, the only way on was to restore the whole store | Steps that copy a prefix back from an archive, which were run |
| The sample variables had one endpoint, which was a lost voter | `swapline` gets all three. `etcdctl snapshot save` refuses several |
| After a good recovery, each read replica logged an error and kept its old disk | The runbooks say to expect that |
| The upgrade's steps came before the news that they close the way back | That comes first |

## Following the code

The model then followed a write and a swap by the tables of [writes](../../internal/serve/write/README.md#a-put-step-by-step) and [the swap](../../internal/node/snapshot/README.md#step-by-step). Every function of the 31 rows was where its row said.
It got lost where one row does not call the next: between the socket and the first row, at three queues, in looking for raft's goroutine, of which there is none, and in looking for who deletes the old file.
The pages now name those hops. Comments counted a swap's steps to five while the page counted to fourteen, so they now use the steps' names.

## Left as it is

- Logs name peers by ID, and say "state file" for the storage file. The runbooks and the glossary say so.
- With the one `zone` that the manual advises for a standby, `swapline status` warns after a switch that this zone has too many voters. That is true, since the cluster would not outlast the loss of that zone, and the manual now says so.
