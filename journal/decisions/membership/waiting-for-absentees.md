# Accepted disks wait for whoever may have more

**Status:** current.

**The problem.** After a lost majority, founders went on without two kinds of disk that could have acknowledged writes: a read replica that was silent or not accepted, and a member that an outdated `--initial-cluster` left out.
Both were heard only if they happened to be up first. `TestAcceptKeepsAWriteThatOnlyASilentReadReplicaStillHas` was expected to fail.

**Members.** The most advanced disk lists them. Each must be a founder or be named in `--give-up`. That replaces a survey, and the race with it.

**Read replicas.** Nothing listed them.

| Option | Verdict |
|---|---|
| `--wait-for` alone | The default stays unsafe. It is kept for clusters below version 4 |
| Each voter remembers those that it has fed | One that is ahead of the surviving voter was fed by another |
| Each read replica reports to every voter, which notes it in its identity file | Thousands of rewrites of that file, and a replaced disk forgets them |
| **Each enrols through the log, once a day** | Chosen. Every disk and every backup has the list |

An enrolment drops listings that are three days older, so retired replicas leave by themselves, but for the last ones. A replica that a wrong clock has dropped sees that and enrols again.

Founders now ask each listed read replica, so it need not be accepted or started first. Restored founders ask too, without waiting, and start above any revision that they hear.

**Cost.** One small entry a day for each read replica. In a fleet where some are always down, a recovery needs `--give-up`, after reading whom the founders miss.

**One roll call.** Package `rollcall` decides who has been heard: members, read replicas, those in `--wait-for`, and a standby's replicas in a forced promotion. A replica is heard only by its own disk.
So `accept` notes which member a disk was, and a read replica notes the address at which it follows. A disk from an earlier release has neither, and counts as that of its place.

A restore calls no roll. Its operator names the one state to keep, the command prints its revision, and no disk is chosen or overwritten. All three share the founding, which ranks the disks and says what was kept.

**What is left.** A read replica that enrolled after the last entry of every surviving disk is on no list. No founder has any trace of it, unless it runs and calls, a listed read replica lists it, or it is in `--wait-for`. The same holds for a member that was added as late.
While it is silent, the founders' inputs equal those of a run without it, in which the runbook's steps must give a cluster.

| Idea | Why not |
|---|---|
| Require `--wait-for`, or a flag that says there is no other replica | Every lost majority would need it, so the released steps would stop working, and the flag would be passed by habit |
| Feed a new read replica only once the reachable voters have saved its listing | The survivor that lacks the listing is one that was out of reach |
| Stop the new cluster when such a replica calls | Both histories have acknowledged writes by then, so nothing more is saved than by `kept/` |
