# Automatic retries, and why a repeat is harmless

**Status:** current, at ee07c37f. A model searched the server and the commands for loops and for callers that commit, and read those. The verdicts are from reading. Only the fixes have tests of their own.

Each row answers two questions: what if the first try has applied, and what if it applies late? The commands' retries of orders were harmful, and are [fixed](../bugs/slow-or-silent-peers/command-repeats-an-order-in-doubt.md).

A leader's own entries (`write.Path.Propose` and `ProposeChore`) are never forwarded. So a try in doubt lies before its repeat in the log, or never commits. The rows marked *own* rely on that.

| Retry | Where | Why it is harmless |
|---|---|---|
| A request for the leader | `route.Forwarder.Run` | It is repeated only if unsent or refused. Anything else unanswered is `ErrUnknown`, and final |
| A forwarded write in doubt | `write/forward.go`, `fate.go` | Its stamp limits it to a part of the log. It is sent again only once that part has ended without it, and only by the replica that stamped it. Below version 4 it is not repeated |
| A write behind a job, or outside its scope | `write/deliver.go` | Both are definite refusals |
| The marker that ends a scope | `write/fate.go` | It names the scope, and changes no key |
| A client library's own repeat | `api/api.go`, `refusal.AsStatus` | An unknown outcome gets a code on which the library does not resend. npm's `etcd3` still resends after a broken connection: a [known issue](../../docs/known-issues.md) |
| Reads, read indexes and TTLs | `route.Ask`, `insist`, `patiently`, `serve/read` | They change nothing |
| Keep-alives, also by several ways at once | `leasing/renewals.go`, `forecast.go`, `thirdrelease.go` | A repeat only lengthens a lease, and revives none. A late one can also lengthen a new lease with the same chosen ID |
| Stamps of leases (*own*) | `leasing/expiry.go` | Only an unstamped lease is stamped, and a stamp ends none |
| Expiries (*own*) | The same | Each names the lease's stamp, which a renewal or a new grant changes. A hold is checked when it applies |
| The automatic hold and its countdown (*own*) | `state/leasehold.go` | Each names the count of changes that it saw, and the time left only falls |
| A contender's put | `api/locks.go` | It is not repeated. From version 5, one in doubt is withdrawn, and barred if it comes later. The last 1,024 bars are kept |
| A contender's stage | `lockService.advance` | It names the call, and a stage only rises |
| A withdrawal | `api/withdraw.go` | It names the call, which the first try takes off the list. With no list, it compares the revision of the call's own put. What one such try can do to a shared lease is a known issue |
| A turn that lapses (*own*) | `upkeep/turns.go` | It names the key's creation, and does nothing once a call has won |
| A login | `api/auth.go`, `untilAnswered` | The server repeats only the check of the password. A second login opens a second session, and the unused one runs out |
| Reports of used tokens and of the token clock | `token/keeper.go` | A report has a reading and not a step, so no time counts twice. A repeat can lengthen a session, by the delay |
| A client's change of members | `members/changer.go` | It goes through `Forwarder.Run` |
| Publishing a member's name and URLs | The same | It is decided afresh from the file each second, so a late one from an earlier run is put right |
| Admitting a new disk | `raftnode/admission.go` | A place that this disk has claimed gets the same consent, with no entry. A claim fails if another disk has one |
| Giving a learner its vote | `raftnode/membership.go` | It names the ID, and is refused for a voter |
| Compactions (*own*) | `upkeep/retention.go`, `quota.go`, `migrate/mirror.go` | Each names a revision, and the floor only rises |
| Spending a revision (*own*) | `upkeep/quota.go` | It does nothing unless the revision that it names is the newest |
| Raising and clearing the space alarm (*own*) | The same | Each is decided afresh from the file's size |
| Skipping revisions after a loss | `upkeep/loss.go` | It does nothing once the floor has reached its target, where the first try puts it |
| Raising the version (*own*) | `upkeep/upgrade.go` | It names the version, and a hold is checked when it applies |
| Naming the store (*own*) | `upkeep/identity.go` | The first name stays |
| Enrolling a read replica | The same | It replaces its own listing. A late one sets that date back by the delay, and the replica enrols again when due |
| Audits | `upkeep/audit.go`, `sampler.go` | A repeat is one more audit |
| The mirror's changes (*own*) | `migrate/follow.go`, `copy.go` | Each names the position that it follows, and is refused at any other |
| The migration's record (*own*) | `migrate/mirror.go` | Each names the whole record that it replaces |
| The mirror's leases and accounts (*own*) | `migrate/leases.go`, `accounts.go` | They store etcd's values, are worked out afresh for each try, and are refused after the cut |
| A write passed to etcd | `migrate/forward.go`, `etcd/etcd.go` | It is repeated only if unsent, or refused by the fence or for its login. Even "no space" counts as unknown if etcd may have made the write |
| Lifting a fence | `migrate/cut.go` | Each cut's alarms have their own ID. Only those of cuts that the log calls failed are lifted, again if they come late |
| Steps of a region's switch | `region/switch.go` | Each is decided afresh from the members, and its change of members is never forwarded. A record names its serial number |
| Feeds, files, watches' loans and surveys | `follow`, `snapshot`, `watch`, `join` | They fetch, and commit nothing. Only their loops were searched, and they were not read in full |
| `leases hold` and `release`, and changes by `quota` and `rate` | `cmd/swapline/root.go` | **Was harmful:** a try in doubt could undo a later order. Now they are repeated only if unsent or refused |
| `region register`, `unregister` and `promote` | `orderOnce`, `region/operator.go` | **Was harmful:** a repeat could overrule a contrary order. [Now](../bugs/slow-or-silent-peers/region-repeats-an-order-in-doubt.md) they are repeated only if unsent or refused. A late entry fails on its serial number |
| `region promote --force` | `region/force.go`, `pledge.go` | A repeat replaces an unfinished order, for the same old cluster. It does nothing once the region is the working primary, and is refused while any replica hears a leader |
| `revert` | `revert/writer.go` | Each key's write compares its revision. After a doubt, an empty write and a look at later changes come first. A recreation has no revision to compare, so it waits for a silent replica or fails |
| `quota list`, `top`, `region status`, `migrate status` and a revert's time | `ask`, `migrate.go` | They change nothing |
| `drain` | `cmd/swapline/drain.go` | It asks again only if the replica says that no drain has begun |
| `resume` | `datadir/resume.go` | It makes a new request only after it has removed the last one itself |
| `upgrade hold` and `finish`, and `migrate cut` | `invoke`, `migrate.go` | They are not repeated |
