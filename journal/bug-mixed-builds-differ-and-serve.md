# Replicas of different builds differed, and both served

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

**Left.** A replica of an earlier release goes on serving: no message stops the second release, short of removing the member, which would be outvoting it. Nor does this stop a majority of copies during an upgrade.
A stream of keep-alives that is already open goes on, with the leader's answers.

**Tests.** `TestReplicaThatDiffersAmongMixedBuildsGivesNoWrongAnswer`, which failed without the fix, and the expected failure `TestReplicaOfAnEarlierReleaseThatDiffersGivesNoWrongAnswer`.
`TestBuildsHashAlike` and both rolling upgrades under load require that no hash differs (lab/scenarios).

**A model-run test of the fix** looked for a false dispute, and found none. It also compared the three builds' hashing and applying by reading.

| Upgrades from both releases, with audits throughout | Amount |
|---|---|
| Random requests of every kind that writes, many malformed, with logins, alarms, changes of members and kills | 290,495 in 4 upgrades |
| Stores restored from backups or from etcd, also by founders of different builds | 42 |
| Compactions under load, conversions after a kill, files from the other build, and deletions of over 60,000 keys | 2 |

Two parts stay open, each with an expected failure.

| Test | Why it stays |
|---|---|
| `TestReadReplicaThatDiffersWithAVoterAmongMixedBuildsGivesNoWrongAnswer` | A read replica compares only with a verdict. The second release passes none on while a voter differs, and the right voters may all run it |
| `TestWrongVoterAndItsCopyAmongMixedBuildsGiveNoWrongAnswer` | Counting copies as one would also stop two right disks of the first release, which count as copies, and leave the cluster to a wrong third |
