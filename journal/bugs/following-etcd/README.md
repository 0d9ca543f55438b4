# Following etcd

A migration took something for granted about etcd, or about what a replica knows of the migration.
One examination now decides whether a member of etcd may be used, and the leader and the state refuse what is etcd's to decide.

| Entry | About | Status |
|---|---|---|
| [password-change-at-the-cut-is-lost](password-change-at-the-cut-is-lost.md) | A change of a password at the cut was acknowledged, and lost | fixed |
| [new-read-replica-goes-round-etcd](new-read-replica-goes-round-etcd.md) | A new read replica answered for leases without etcd | fixed |
| [mirror-follows-a-restored-etcd](mirror-follows-a-restored-etcd.md) | The mirror followed an etcd that had been restored | fixed |
| [cut-misses-clients-on-etcds-second-url](cut-misses-clients-on-etcds-second-url.md) | The cut overlooked the clients on one of etcd's URLs | fixed |
| [space-alarm-lifts-the-fence-of-etcd-35](space-alarm-lifts-the-fence-of-etcd-35.md) | A fenced etcd 3.5 took deletions after its space alarm | replaced |
| [early-etcd-35-loses-a-deletion](early-etcd-35-loses-a-deletion.md) | The mirror copied half of a transaction from etcd 3.5.12 | fixed |
| [old-password-works-while-roles-change](old-password-works-while-roles-change.md) | An old password worked for as long as roles kept changing | fixed |
| [leader-sticks-to-etcds-learner](leader-sticks-to-etcds-learner.md) | The leader stuck to a learner of etcd | fixed |
| [leader-that-cannot-reach-etcd-keeps-the-lead](leader-that-cannot-reach-etcd-keeps-the-lead.md) | A voter that could not reach etcd kept the lead | fixed |
| [dead-lease-fails-all-keep-alives](dead-lease-fails-all-keep-alives.md) | One ended lease cost its client all its others | fixed |
| [voter-that-missed-the-cut-cannot-start](voter-that-missed-the-cut-cannot-start.md) | A voter that had missed the cut could not start | fixed |
| [read-replica-writes-before-the-copy](read-replica-writes-before-the-copy.md) | A put through a read replica stopped every voter | fixed |
| [denied-writes-drain-a-rate-limit-before-the-cut](denied-writes-drain-a-rate-limit-before-the-cut.md) | Denied writes used up a rate limit before the cut | fixed |
| [copy-never-closes-a-gap-of-large-values](copy-never-closes-a-gap-of-large-values.md) | A copy over 30 s of its link behind never caught up | fixed |
| [recopy-makes-reads-fail-as-damaged](recopy-makes-reads-fail-as-damaged.md) | Reads reported damage while a new snapshot was copied | fixed |
| [last-state-of-a-killed-etcd](last-state-of-a-killed-etcd.md) | `--last-state-of` confirmed the file of a killed etcd | fixed |
| [restore-with-the-same-last-changes](restore-with-the-same-last-changes.md) | The mirror followed a restored etcd whose last changes were the same | fixed |
| [key-changed-twice](key-changed-twice.md) | A revision that changed a key twice was taken for a restore | fixed |
| [half-a-fence](half-a-fence.md) | Half of a fence lost writes on a member of etcd 3.5, or was left for good | replaced |
| [certificates-user-could-be-deleted](certificates-user-could-be-deleted.md) | The user of the migration's certificate could be deleted | fixed |
| [revoked-lease-is-renewed](revoked-lease-is-renewed.md) | A revoked lease was renewed before the cut | fixed |
| [paused-etcd-ends-a-lease](paused-etcd-ends-a-lease.md) | A paused leader of etcd ends a renewed lease | a limit |
| [refrozen-etcd-35](refrozen-etcd-35.md) | `--last-state-of` confirmed an etcd 3.5 that was frozen twice | fixed |
| [priority-returns-the-lead-to-a-voter-without-etcd](priority-returns-the-lead-to-a-voter-without-etcd.md) | `--leader-priority` kept returning the lead to a voter that could not reach etcd | fixed |
| [unheard-member-lifts-the-fence](unheard-member-lifts-the-fence.md) | A member of etcd 3.5 that was down for the cut lifted the fence | replaced |
| [restore-that-looks-like-a-deletion](restore-that-looks-like-a-deletion.md) | A restore of etcd passed for a deletion and a compaction | fixed, but for a limit |
| [live-lease-is-called-gone](live-lease-is-called-gone.md) | Before the cut, a live lease was called gone | fixed |
| [revoked-right-ends-late](revoked-right-ends-late.md) | A right or a password that was changed on etcd ended late | replaced |
| [etcd-reverted-with-its-memory](etcd-reverted-with-its-memory.md) | The mirror trusted an etcd that was reverted with its memory | fixed |
| [late-alarm-gives-errors-of-space](late-alarm-gives-errors-of-space.md) | A failed cut's late alarm gave clients `database space exceeded` | replaced |
| [operators-run-cannot-repeat-its-cut](operators-run-cannot-repeat-its-cut.md) | The operator's fault run could not repeat a cut that had been made | fixed |
| [backup-lacks-granted-leases](backup-lacks-granted-leases.md) | A backup from before the cut lacked leases that Swapline had granted | fixed |
| [user-who-changes-roles-is-denied](user-who-changes-roles-is-denied.md) | Before the cut, a user who changed roles was denied, and reads failed | fixed |
| [dead-keep-alives-cost-live-leases](dead-keep-alives-cost-live-leases.md) | Before the cut, keep-alives of dead leases cost others their live ones | fixed |
| [write-that-fills-etcd-is-called-refused](write-that-fills-etcd-is-called-refused.md) | A write that filled etcd was called refused, and applied | fixed |
| [backup-of-half-a-revision](backup-of-half-a-revision.md) | A backup was saved that no restore would take | fixed |
| [huge-value-stops-the-copy-without-a-reason](huge-value-stops-the-copy-without-a-reason.md) | A value of 70 MiB stopped the copy without a reason, and the status invited clients | fixed |
| [revert-to-a-time-when-the-copy-was-behind](revert-to-a-time-when-the-copy-was-behind.md) | `revert --to TIME` deleted good keys if the copy had been behind then | fixed |
| [overdue-keep-alive-costs-others-their-leases](overdue-keep-alive-costs-others-their-leases.md) | The keep-alive of an overdue lease cost other clients their leases | fixed |
| [changing-role-stops-the-copy-of-rights](changing-role-stops-the-copy-of-rights.md) | A widely held role that kept changing stopped the copy of rights | fixed |
| [write-on-its-way-passes-a-revocation](write-on-its-way-passes-a-revocation.md) | A write on its way to etcd passed a revocation made there | open in part |
| [comparison-blocks-logins](comparison-blocks-logins.md) | A comparison of the keys blocked logins, and so cost every lease | fixed |
| [permission-with-no-key](permission-with-no-key.md) | A permission with no key granted what etcd had denied | fixed |
| [long-name-stops-all-writes](long-name-stops-all-writes.md) | A very long name of a user or role stopped all writes | fixed |
| [login-hangs-at-a-cut-off-replica](login-hangs-at-a-cut-off-replica.md) | Before the cut, a login waited 7 s at a replica that was cut off | fixed |
| [reads-take-no-relay](reads-take-no-relay.md) | Before the cut, no read went round a broken link to the leader | fixed |
| [nameless-login](nameless-login.md) | A login with no name is not checked by etcd | not a bug |
| [dark-follower-costs-leases](dark-follower-costs-leases.md) | A follower of etcd that went dark cost the fleet its short leases | replaced |
| [start-time-proved-nothing](start-time-proved-nothing.md) | An etcd that was rolled back with its memory passed for one that deleted keys | fixed |
| [large-put-lifts-the-fence](large-put-lifts-the-fence.md) | A put of over 64 MiB lifted the fence of etcd 3.5 | fixed |
| [stale-list-makes-three-stores](stale-list-makes-three-stores.md) | A move by a snapshot started three stores from etcd's stale settings | fixed |
| [token-outlives-its-password](token-outlives-its-password.md) | A token outlived a change of its password on etcd | fixed in part |
