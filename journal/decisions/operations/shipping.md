# Backups off the machine: a process of its own, age, and names as the only state

**Status:** current.

An archive on the read replica's own disk goes with that machine, and the manual's answer was `rsync` in plain text.
[docs/operate/archive.md](../../../docs/operate/backup.md#shipping-it-off-the-machine) has the result.

## Choices

Only the first of each was built.

| Question | Chosen | Against |
|---|---|---|
| Who ships | `swapline archive ship`, which only reads the directory | In the replica, an outage would meet the log's hold, and a process that faces clients would have the bucket's credentials |
| Encryption | age, to public keys | The storage's own encryption leaves the key with whoever runs it. With a shared key, the machine that writes could read every old backup |
| The S3 library | minio-go. With age it adds 3.5 MB to the binary | Amazon's SDK was not tried. minio-go 7.3 would have moved the compression library on the hot path by a minor version, so this is 7.2 |
| What has been shipped | The bucket's list, read at the start and every 10 minutes | A file of progress can disagree with the bucket, and would not notice a deleted object |
| Order | Changes one at a time. A base goes beside them, once the changes before it have arrived | In one queue, a base of 8 GB would hold the newest writes back for minutes |
| Pruning | The archive's own rule, but never a file that the directory still has | Otherwise a retention shorter than the directory's deletes and ships the same files for ever |
| Reading | On demand, through the same plan as a directory | Downloading all first needs room for a week of files |

## One host

By itself the library takes a proxy from the environment, rewrites Amazon's host names, and has a reader of credential files that runs `credential_process` and calls a sign-on service.
So it gets a transport that refuses any address but the endpoint, a fixed region, and credentials that we read. The price is that instance roles do not work: something else must write the file.

## An outage is not damage

A restore leaves out a file that fails its check, and offers the last point before it. With a bucket, a lost connection or a wrong key would have passed for damage, and an operator would have settled for an older point.
So such an error ends the whole reading. A download goes on from its offset for up to two minutes, once the storage has answered at all.

A bucket is always a copy, so a restore from one always needs `--until`. The refusal names the last point.

## Tested, and not

Against SeaweedFS 4.18 on loopback, the server and the shipper are each killed once, and a base of 60 MB goes in parts. The test then restores up to what the lag metric has claimed, and compares hashes.
Another test prunes a real bucket, and restores from what is left. [The chart's](on-kubernetes.md) ships and restores over TLS. Broken downloads, redirects and damaged objects are tested against mocks.
TLS showed one gap: the image has no list of authorities, so it could have verified no bucket. The chart therefore demands one in its secret.
Amazon's own service, an object lock, and the rate of shipping have not been tried.

age hides and seals a file, but does not say who wrote it. A signature by the shipper would, at the price of a second key to keep.
