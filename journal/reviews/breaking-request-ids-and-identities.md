# Trying to break request IDs, the client and identities

**Status:** current as a record.

A model that had written none of the code tested [request IDs](../decisions/writes/request-ids.md), [the client and the proxy](../decisions/api/own-client.md),
[outside names](../decisions/api/outside-names.md), `swapline history` and shipping. It read the code for likely holes, and then tried each on real processes, with one to five replicas on a busy machine.

The table of replies and the checks of tokens held. Most finds have one cause: **something was taken to be the same everywhere, and is not**: a caller's name, a cluster behind an address, a revision's meaning.

## Finds

| What happened | Cause | What was done |
|---|---|---|
| **A write applied twice**, with no error, while `--client-cert-uri-auth` was being turned on | One certificate had two names, and a slot was keyed by its user | The user is in the slot's entry. A copy under another name gets "unknown" |
| **A leak.** With the own prefixes `/m/{user}/` and `/m/config/{user}/`, the common name `config` read another machine's key | The promise had been tested with one prefix, and many names | A prefix that can cross another is refused. The test draws pairs of prefixes |
| **Another cluster acknowledged a write**, and the client stayed there | A discovered read replica had died, and its address had passed to that cluster | A discovered replica must show its cluster's ID at the dial |
| **A wrong answer.** `WaitFor` returned for the caller's own write, and `Get` gave an old value | The mirror's file was from a rebuilt cluster, with a higher revision | `WaitFor` and `Age` compare the cluster too |
| **A lease was lost in silence**, with `Err` still nil | A JWT could only be given in a call's context, and the renewals had none | `Config.Token`. A token in the context is refused, and lasting refusals end the registration |
| **The proxy in front of etcd gave 1,001 of 3,502 events**, with no error | The header of etcd's response can be ahead of its events, and the client dropped all below it as repeats | Only events and progress notifications move a watcher on |
| **Two registrations held one key** after a restore | The backup had the lease of one that was still waiting, so its renewals went on without its key | A renewal from another cluster counts only once the keys are seen on the lease |
| `history` listed no changes, and succeeded, for a time that the archive lacked, and for a bucket with no base yet | Nothing told an empty search from none | It fails |
| A registration that restarted with its file and other options renewed its old key for ever, and kept a TTL of 1 h in place of 3 s | The lease was taken up as it was | The file has a checksum of the TTL and the keys. If that differs, the lease is revoked |
| When a JWT expired, a watch through the proxy ended as denied for clients other than Go's, where a replica says `Unavailable`. The proxy also left a healthy replica | The end of a stream was taken for the replica's failure | The error is passed on, and counts against no replica |

The manual now also says that an empty file of keys removes none, and that `quota list` has no row for a name without a user. A lease keeps only a hash of its owner's name.

## What held

| Promise | Check |
|---|---|
| A repeat applies once and gets the same reply | 16 writes: puts, rewrites that can go as differences, nested transactions, grants, refusals, a reply of 12 MiB, and four that took away 40,000 keys. Each raced its own copy. Each was then repeated at voters, a read replica and a partial replica, at a wiped voter that had swapped and come to lead, and after all were killed. The revision stood still, and the hashes agreed |
| After a compaction it is still not applied again | Six replies that need history said that the write was applied. The rest were the same |
| A misused ID harms nothing | About 1,300 random transactions, six to an ID: no crash, and equal hashes |
| An ID from another history is unknown | After a restore, one with `--keep-revision`, and `accept`. Watches through the proxy ended as compacted, mirrors listed again, and registrations went on |
| No write is doubled and no event lost | Four writers, a watch and a lease, through the package and through the proxy: a rolling upgrade from release 5, a hold, a step back and the finish; pauses, kills and lost replies; a migration's cut. Outcomes were unknown only when a reply was lost below version 6 (4 of 691) or around the cut (8 of 2,173) |
| A huge revision comes whole | 100,000 deletions in one response, through the proxy at a partial replica |
| A registration outlasts an outage | 12 s without a replica, with a TTL of 3 s |
| A damaged file is ignored | All 45 cuts of a mirror's file, a flipped bit in each byte, and zeros |
| The proxy lends its certificate only on its socket | Five empty or made-up tokens over TCP. A renewed certificate was taken up without a restart |
| Short JWTs can be rotated | Lives of 2 and 3 s under 10,000 writes, with watches, leases and a mirror |
| A caller stays within its prefix | Ranges one byte past it, open ranges, a slash in the name, expired JWTs, `alg: none`, exchanged claims and bare names. At every kind of replica, after a swap, a restart and a restore |
| A block holds | A name was blocked while three replicas were cut off. None of five open watches got the next event. After an export, etcd gave two blocked users nothing, one of whom had had the root role |
| Limits for `*` bind outside names | Leases, and the rate of writes |
| A power gives only its calls | `etcdctl snapshot save` by JWT, `top`, `clients` and the status page worked. `access list`, `history` and `leases hold` did not |
| The JSON gateway takes JWTs alike | Its watch ended when the JWT did |
| A certificate's end is its name's | Revoked and expired ones were refused after they had passed, and so were in the cache of chains. No session was resumed |
| A JWT opens nothing before version 6 | With both builds in one cluster, and then at a held version, where rules are refused |
| `history` names the caller | From SeaweedFS: a JWT's name on a repeated put and on 30,000 deletions, an expiry, a deleted user, and a name with a newline and an escape code, which stayed quoted |
| A bucket can be restored | With its rules and blocks, after the archive's directory was lost and begun anew. Wrong keys, places and retentions got clear errors, and no private key was printed |

## A wrong guess

The shipper seemed to hang for 13 s with its first file. A fresh SeaweedFS takes that long to accept one.

## Not tried

Pruning of the table on processes, which takes 8 million entries; a repeat across `resume` or a forced promotion; pruning of a real bucket; S3 over TLS; a fleet's worth of names.
