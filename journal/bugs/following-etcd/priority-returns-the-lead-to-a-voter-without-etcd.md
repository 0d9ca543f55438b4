# `--leader-priority` kept returning the lead to a voter that could not reach etcd

**Status:** fixed.

**Found by** a model-run test of the fix for [a leader that cannot reach etcd](leader-that-cannot-reach-etcd-keeps-the-lead.md).

**How it showed.** The preferred voter got the lead and gave way again every 20 s. Puts failed each time, and a renewed lease of 3 s ended.

**Cause.** Giving way left no trace, so the next leader saw a fit voter with a higher priority.

**Fix.** Until the cut, a voter waives its priority from its start, and from any failed probe of etcd, until a probe succeeds. Its report says so in a new last field, which earlier releases skip.

**Other ways.** A follower that probed all the time would count as another client of etcd, and stop every cut.

**Cost.** The lead returns up to a minute after the voter's way to etcd is mended. A probe that etcd counts, as with a wrong password, can make a cut report another client; the next try is safe. Elections still go by the configured priorities, so such a voter can win one, and then gives way once.

**Tests.** `TestPriorityBringsNoVoterTheLeadUntilItReachesEtcd` (lab/migrationtest).
