# A second use: identities, a bucket, recovery and replacement

**Status:** current as a record.

A model that had never seen Swapline wrote scripts from [the manual](../../docs/README.md), and then ran each once. They used three voters, read replicas and SeaweedFS on loopback, with a few keys, no load and no systemd.
It read some of the commands' source between writing the steps down and running them, and took SeaweedFS's flags from the project's tests.

## What the store promises, as the model understood it

A write that was acknowledged stays, and applies once. A read is current or is refused, and one of a single key takes at most 500 ms. A watch misses nothing, and a lease never ends early.
All of that holds while a replica replaces its whole file. If the store cannot tell that going on is safe, it waits for a person.

## What worked

| Task | Result |
|---|---|
| Mutual TLS, callers named by a URI and by a JWT, one role by pattern with `{user}` | Worked at the first try |
| Getting past the role's prefix: another's key by put, get and transaction, machine 70's from machine 7, a list or watch of the parent, an open-ended deletion | All denied |
| An expired JWT, and one signed with another key, each sent with root's certificate | Refused, with no falling back on the certificate |
| An expired certificate, a JWT with no certificate, and a name with no role | Refused |
| Shipping to a bucket, and finding who deleted a key, from the directory and from the bucket | Worked at the first try |
| A restore from the bucket to a time before that deletion | The key and the rules came back, and the archive went on |
| Two disks of three destroyed, and `accept`; the same after a replacement | The last write was there each time |
| Replacing a voter | **Failed at the first try:** the manual did not say to wait for the new read replica. The error did, and the second try worked |

In the code, every function that the steps of a put and of a swap name is in the file that they give. A new call declares its callers, rate, state, resending and log topic in one row.

## What confused, and was mended

| Confusion | Mended |
|---|---|
| "Name" and "power" were used before they were explained | Credentials come before patterns |
| Nothing said how a URI gets into a certificate, which claims a JWT needs, or that its holder still needs a certificate to connect | The page says so |
| With a bad certificate, `etcdctl` only times out | Likewise |
| The bucket has a retention of its own, and a restore from it always needs `--until` | Both are stated |
| `history` lists changes of users under any prefix | The page names `--no-accounts` |
| After `accept`, `status --check` passed while one disk had the only voter's copy | The runbook says to wait until no learner is left |
| The guarantees used "conflict", "under `new`" and "under `existing`" unexplained | The glossary has the first, and the setting is named |
| The steps for adding a call fitted only etcd's calls | They cover Swapline's own |
| The architecture page lacked `replace` and `role`, and used "overlay" unexplained amid the tuning of storage | The tuning has moved [beside its code](../../internal/storage/backend/README.md) |

## Not tried

systemd, Kubernetes, spares, a standby region, a migration and an upgrade were only read about. The manual gives no way to make a JWT or a bucket, which the model did with `openssl` and `curl`.
