# The process's surroundings

**What these bugs share.** The code, the alerts or the manual assumed something about the process's surroundings: that a log is read, that a directory is no link or mount point, or that a closed port is free.

**What answers them today.** Each has its own fix. The shared ones are [a log writer that waits for no reader](log-reader-stalls.md) and [a lock on the directory itself](second-process-without-the-lock-file.md).

| Entry | About | Status |
|---|---|---|
| [accept-fails-on-a-mounted-log](accept-fails-on-a-mounted-log.md) | `accept` failed if the log's folder was a mount point | fixed |
| [copied-file-lacks-the-log](copied-file-lacks-the-log.md) | The manual's copy of a leaderless replica lacked its last writes | fixed |
| [errors-name-a-temporary-file](errors-name-a-temporary-file.md) | Disk errors named a temporary file that was gone | fixed |
| [failed-replica-waits-for-its-log](failed-replica-waits-for-its-log.md) | A replica that had failed did not exit while nothing read its log | fixed |
| [few-descriptors-raise-no-alert](few-descriptors-raise-no-alert.md) | Under a low open-file limit, clients were refused with no alert | fixed |
| [host-stops-with-its-log](host-stops-with-its-log.md) | `swapline host` stopped with the reader of its log | fixed |
| [hung-counter-volume-stops-the-whole-voter](hung-counter-volume-stops-the-whole-voter.md) | A hung counter volume stopped the whole voter | fixed |
| [kept-read-replica-disk-cannot-be-saved](kept-read-replica-disk-cannot-be-saved.md) | The manual's way to a kept disk's data failed for a read replica | fixed |
| [log-reader-stalls](log-reader-stalls.md) | A replica froze when nothing read its log | fixed |
| [manual-copies-a-link-to-the-data-directory](manual-copies-a-link-to-the-data-directory.md) | The manual's copy of a data directory could be the directory itself | fixed |
| [numbers-in-settings](numbers-in-settings.md) | `01000` was read as 512, and a token TTL of zero as an hour | fixed |
| [rejoining-replica-finds-its-own-port-taken](rejoining-replica-finds-its-own-port-taken.md) | A replica that rejoined found its own client port taken | fixed |
| [second-process-without-the-lock-file](second-process-without-the-lock-file.md) | A second process got onto a data directory whose lock file was gone | fixed |
| [sigterm-cuts-streamed-scans](sigterm-cuts-streamed-scans.md) | SIGTERM cut streamed scans and backups after 200 ms | fixed |
| [stuck-transfer-raises-no-alert](stuck-transfer-raises-no-alert.md) | A replica with no room for its snapshot raised no alert | fixed |
| [systemd-gives-up-restarting](systemd-gives-up-restarting.md) | The systemd unit would give up restarting a replica | fixed |
| [txn-of-many-puts-gets-a-wrong-reply](txn-of-many-puts-gets-a-wrong-reply.md) | A transaction of 256 or more puts got a wrong reply, or crashed its replica | fixed |
| [archive-disk-at-a-start](archive-disk-at-a-start.md) | A failed archive disk kept its replica down | fixed |
| [old-leaders-reply-to-many-puts](old-leaders-reply-to-many-puts.md) | An old leader's reply to 256 puts crashed an upgraded replica | replaced |
| [hung-archive-disk](hung-archive-disk.md) | A hung archive disk kept its replica from starting | fixed |
| [space-in-follow-prefix](space-in-follow-prefix.md) | A space after a comma made a partial replica hold the wrong prefix | fixed |
| [orders-are-not-logged](orders-are-not-logged.md) | Drains, upgrades, promotions and cuts were not logged with their caller | fixed |
| [stop-outlasts-30s](stop-outlasts-30s.md) | A stop took over 30 s on a very slow disk | fixed |
| [a-url-passes-for-a-path](a-url-passes-for-a-path.md) | `--archive s3://bucket/x` wrote to a local folder | fixed |
| [grpc-and-tcp-rules](grpc-and-tcp-rules.md) | Small departures from the rules of gRPC, TLS, TCP and file systems | fixed |
| [rollout-takes-a-second-voter-down](rollout-takes-a-second-voter-down.md) | A rollout took a second voter down | fixed |
| [blank-clients-from-opens-the-client-port](blank-clients-from-opens-the-client-port.md) | With no entry in `clientsFrom`, the chart opened the client port to everyone | fixed |
| [scratch-of-an-archives-reader](scratch-of-an-archives-reader.md) | A check of a bucket filled `--scratch`, and SIGHUP left decrypted data there | fixed |
| [keygen-run-twice](keygen-run-twice.md) | A second run of the manual's `keygen` line emptied the public key | fixed |
| [fleet-crashes-a-replica-under-an-address-limit](fleet-crashes-a-replica-under-an-address-limit.md) | Under a limit on address space, a replica died as soon as a fleet connected | fixed |
| [chart-restore-strands-voters-on-zonal-volumes](chart-restore-strands-voters-on-zonal-volumes.md) | After the chart's restore, most voters could not be scheduled on zonal volumes | fixed |
| [roll-never-mends-crashing-voters](roll-never-mends-crashing-voters.md) | `chart/roll` waited for ever if two or more voters crashed on a bad value | fixed |
| [lost-pods-raise-no-alert](lost-pods-raise-no-alert.md) | On Kubernetes, lost voters raised no alert | fixed |
| [tilde-in-a-path-is-plain-text](tilde-in-a-path-is-plain-text.md) | `data-dir: ~/x` passed the check, and named a folder called ~ | fixed |
| [hung-archive-disk-at-a-restore](hung-archive-disk-at-a-restore.md) | A hung archive disk kept its replica from following a restore | fixed |
