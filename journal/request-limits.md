# Settable limits that cannot make replicas differ

`--max-txn-ops` and `--max-request-bytes` were refused, and `ETCD_MAX_TXN_OPS=1024` was ignored. The difficulty is that applying a
transaction checks the limit of 128 again. A replica with another setting, or of the first release, would refuse what the others apply.

| Option | Verdict |
|---|---|
| Check each replica's own setting when applying | Replicas diverge. |
| Drop the check when applying | They diverge during an upgrade. |
| Keep the limit in the replicated state | One value for the cluster, but flags that disagree need a rule, and the file a new entry. |
| Check the setting before proposing, and give wide transactions a kind of command with a fixed ceiling | Kept. |

A transaction over 128 gets a flag that is only a hint. In a cluster at version 2 the flag turns it into the new kind. At version 1 it stays the old
kind, which every build refuses alike with etcd's usual error. Transactions within 128 are encoded as before.

A request's size was never checked when applying, so it needs no kind. Its ceiling of 10 MiB leaves room under the 16 MiB that a call between
replicas may have in every version. The ceiling of 32,768 operations is a judgement. One test writes at both ceilings through a voter
and a read replica, with other limits on the other voters, and compares the hashes.
