# Replicas that differ

**What these bugs share.** An audit can find that replicas differ without showing which is right. That state, a dispute, was added late. Copies, read replicas, healing disks and changes of members each had a way past it, or were stuck in it.

**What answers them today.** A copy and its donor are [one witness](../../decisions/membership/audit-witnesses.md). Replicas in dispute [refuse clients](undecided-audit-goes-on-serving.md), and [a lost disk chooses no side](lost-directory-chooses-a-side.md). The [runbook](../../../docs/operate/runbooks/replicas-differ.md) has the steps.

| Entry | About | Status |
|---|---|---|
| [concession-outlives-its-dispute](concession-outlives-its-dispute.md) | A concession outlived its dispute | fixed |
| [copies-are-a-majority-in-an-upgrade](copies-are-a-majority-in-an-upgrade.md) | A wrong voter and its copy served during an upgrade | fixed |
| [corrupt-state-passes-for-a-fork](corrupt-state-passes-for-a-fork.md) | A corrupt state can pass for a fork | open |
| [dispute-and-a-voter-that-needs-a-file](dispute-and-a-voter-that-needs-a-file.md) | A dispute never ended if the third voter needed a file | fixed |
| [dispute-refuses-removals](dispute-refuses-removals.md) | A member could not be removed during a dispute | fixed |
| [healing-disk-chooses-a-side](healing-disk-chooses-a-side.md) | A disk that healed in a dispute chose the other side | fixed |
| [lost-directory-chooses-a-side](lost-directory-chooses-a-side.md) | A lost data directory chose the other side of a dispute | fixed |
| [mixed-builds-differ-and-serve](mixed-builds-differ-and-serve.md) | Replicas of different builds differed, and both served | fixed |
| [read-replica-hears-no-verdict-in-an-upgrade](read-replica-hears-no-verdict-in-an-upgrade.md) | A wrong read replica served during an upgrade if a voter differed too | fixed |
| [read-replica-misses-a-dispute](read-replica-misses-a-dispute.md) | A read replica that missed a dispute served, and one that missed the verdict did not | fixed |
| [read-replica-outlasts-a-dispute](read-replica-outlasts-a-dispute.md) | A read replica with the wrong side's state served again after a dispute | fixed |
| [read-replica-serves-before-its-audit](read-replica-serves-before-its-audit.md) | A read replica of the wrong side answered until it was audited | fixed |
| [read-replica-serves-while-it-fetches-after-a-dispute](read-replica-serves-while-it-fetches-after-a-dispute.md) | A read replica that missed a dispute served while it fetched a file | fixed |
| [read-replica-starts-beside-a-dispute](read-replica-starts-beside-a-dispute.md) | A read replica that started beside a voter in dispute served until its audit | fixed |
| [replaced-during-an-upgrade](replaced-during-an-upgrade.md) | A replica that differed was replaced during an upgrade | fixed |
| [undecided-audit-goes-on-serving](undecided-audit-goes-on-serving.md) | A replica that differed went on serving if the audit had no verdict | fixed |
| [upgraded-copies-outvote-the-right-one](upgraded-copies-outvote-the-right-one.md) | After an upgrade, a wrong file and its copy could outvote the right one | replaced |
| [watch-hangs-in-a-dispute](watch-hangs-in-a-dispute.md) | A new watch hung in a dispute, and an open one was told of a stop | fixed |
| [wrong-until-the-next-audit](wrong-until-the-next-audit.md) | A replica that differs answers wrongly until it hears of an audit | open in part |
