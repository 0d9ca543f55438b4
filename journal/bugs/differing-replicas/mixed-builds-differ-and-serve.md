# Replicas of different builds differed, and both served

**Status:** fixed.

**Found by** a model-run review of the documents' caveats.

**How it showed.** One of three voters was upgraded, and a value was changed in its file. It logged the difference at each audit, and went on giving that value.

**Cause.** A difference among builds was only reported, in case it lay in the hashing.

**Fix.** The hash is of what can be read, and is the same in both releases and this build. That is now a rule, which tests hold. Among mixed builds, a replica that sees a difference is in dispute
unless most voters have its hash. Nobody is outvoted, so the only right copy keeps its disk. Once the upgrade is finished, an audit decides as usual.

Such a replica has fit peers, and would have passed its clients' calls to them. They may be the wrong ones, so it refuses those calls at the door (`api/metadata.go`).

**Also considered.**

| Way | What is against it |
|---|---|
| Every replica that sees a difference stops, as with one build | An earlier release does not. Two right voters would leave the cluster to one wrong one |
| Believe a difference only between builds that have agreed before | The likeliest bug, in converting a file or applying to it, shows at the first audit |
| The majority replaces the other | It could be two old copies against the only right one |

**Cost.** If two builds ever hashed one state differently, upgraded read replicas and the first upgraded voters would refuse clients until the upgrade was finished. The other voters would go on.
With one voter down and the other two differing, the upgraded one stops even if it is right.

**Left.** A replica of an earlier release goes on serving: no message stops the second release, short of removing the member, which would be outvoting it.
A stream of keep-alives that is already open goes on, with the leader's answers.

**Tests.** `TestReplicaThatDiffersAmongMixedBuildsGivesNoWrongAnswer`, which failed without the fix, and the expected failure `TestReplicaOfAnEarlierReleaseThatDiffersGivesNoWrongAnswer`.
`TestBuildsHashAlike` and both rolling upgrades under load require that no hash differs (lab/scenarios).

**A model-run test of the fix** looked for a false dispute, and found none. It also compared the three builds' hashing and applying by reading.

| Upgrades from both releases, with audits throughout | Amount |
|---|---|
| Random requests of every kind that writes, many malformed, with logins, alarms, changes of members and kills | 290,495 in 4 upgrades |
| Stores restored from backups or from etcd, also by founders of different builds | 42 |
| Compactions under load, conversions after a kill, files from the other build, and deletions of over 60,000 keys | 2 |

Two parts that it left were fixed later: [read replicas](read-replica-hears-no-verdict-in-an-upgrade.md) and [copies](copies-are-a-majority-in-an-upgrade.md).

**No fix is possible for a replica of an earlier release** that keeps the other promises. Its code is fixed, and the second release stops answering serializable reads from its file only if it has been outvoted or has stopped (`sound` in its `replica.go`).
Silence does not stop it, since a replica that is cut off goes on with those reads. What peers can send leaves three ways.

| Way | What it breaks |
|---|---|
| Give it ballots that claim its own build, so that it is outvoted | No build outvotes another. If the upgraded voters share a bug, it takes their file in place of the only right state |
| Remove it from the cluster | The same, and nobody is replaced without a verdict |
| Raise the cluster's version past it | The version waits for every member, and there is no way back to the build that may be right |

The upgraded voters get the same ballots whether it is wrong or they both are. So whatever stops it in the first case takes the right replica out in the second.
