# Bugs

Each entry says how a bug was found, its cause, its fix and its test. Each cause's page says what its bugs share, and what answers them today.
The [known issues](../../docs/known-issues.md) list all that are open.

| Cause | What went wrong |
|---|---|
| [Inferred identity](inferred-identity/README.md) | A replica guessed which store it belonged to |
| [Forked history](forked-history/README.md) | A reverted, cloned or restored disk began a second history |
| [Ranking disks](ranking-disks/README.md) | A forced recovery chose the wrong disk |
| [Going back](going-back/README.md) | A revert, a restore or an export gave another state than it named |
| [Following etcd](following-etcd/README.md) | A migration took something for granted about etcd or a replica |
| [Replicas that differ](differing-replicas/README.md) | A replica served, or was stuck, after a hash mismatch |
| [Stale membership](stale-membership/README.md) | Replicas disagreed about members or addresses |
| [Long commands](long-commands/README.md) | One entry held the applier for seconds |
| [Replicas that are cut off](cut-off-replicas/README.md) | A replica misjudged whether it could still serve |
| [Stale authentication state](stale-auth-state/README.md) | A token was judged by one replica's view |
| [Costly logins](costly-logins/README.md) | Logins queued for bcrypt |
| [Certificates and credentials](credentials/README.md) | A certificate or revocation list was misread |
| [The memory budget](memory-budget/README.md) | Memory was charged to nobody, or to the wrong client |
| [Slow or silent peers](slow-or-silent-peers/README.md) | A slow peer was taken for a silent one, or the reverse |
| [Shared queues](shared-queues/README.md) | A small request waited behind others' work |
| [Positions on a stream](stream-positions/README.md) | A stream told its client the wrong revision |
| [Client libraries](client-libraries/README.md) | One client took an answer differently from the others |
| [Our own client and proxy](own-client/README.md) | The client took an answer, or a silence, for more than it said |
| [Counting space](counting-space/README.md) | A count of bytes left something out |
| [Unnoticed damage](unnoticed-damage/README.md) | Damage on a disk passed for a normal state |
| [Slow transfers](slow-transfers/README.md) | A transfer outlasted something that it needed |
| [The process's surroundings](surroundings/README.md) | An assumption about pipes, mounts, ports or settings failed |
| [Faulty tests](faulty-tests/README.md) | The test was wrong |
| [Early bugs, by component](by-component/README.md) | Collections with mixed causes |
