# Operations

Settings, upgrades, backups, migration and the manual.

| Entry | About | Status |
|---|---|---|
| [the-manual](the-manual.md) | Runbooks, a glossary and a generated index of tests, and which recoveries were run | current |
| [configuration](configuration.md) | etcd's settings, with nothing ignored in silence, and the checks before a move | current |
| [cluster-version](cluster-version.md) | Rolling upgrades, and making the first release say why it is kept out | replaced in part |
| [upgrade-rule](upgrade-rule.md) | Running beside one release only, opening the data of all, and holding the version | replaced |
| [backup-and-import](backup-and-import.md) | The backup format, and importing from etcd | current |
| [going-back](going-back.md) | Exporting to etcd, from the state that a restore would build | current |
| [archive](archive.md) | Continuous backup: closed files, eras, and telling a short copy from a whole one | current |
| [revert](revert.md) | Undoing a bad write as a client; the times of revisions | current |
| [live-migration](live-migration.md) | Following a running etcd, the fence and the cut; settable request limits | current |
| [on-kubernetes](on-kubernetes.md) | The chart: founding once, zones, a rollout by evictions, an image built without an engine, and what was not run | current |
| [unsafe-defaults](unsafe-defaults.md) | Revisions after a restore, unchecked keep-alives, and local users on the peer port | current |
| [keep-alives-before-the-cut](keep-alives-before-the-cut.md) | Keep-alives on their way to etcd | current |
| [refusals-before-the-cut](refusals-before-the-cut.md) | Where a migration waits or refuses | current |
| [rights-before-the-cut](rights-before-the-cut.md) | Rights that are revoked on etcd before the cut | current |
| [serve-from-version-5](serve-from-version-5.md) | Serve only from cluster version 5 | current |
| [unchanged-since](unchanged-since.md) | A condition that sees deletions | current |
| [history](history.md) | Who changed what: replay the archive, and read the state | current |
| [ranking-by-time](ranking-by-time.md) | Ranking clients by the time of their ranges | current |
| [shipping](shipping.md) | Backups off the machine: a process of its own, age, and names as the only state | current |
