# In an upgrade, an old primary never yielded to its promoted standby

**Status:** fixed.

**Found by** a model-run test of the operator's tools. The standby had this build and the primary f7ed10af, as in the manual's order. After a forced promotion the primary came back, and went on acknowledging writes, though the link was sound.
After a planned switch the version rose too, and shut the old primary out.

**Cause.** A founding took the newest version that its founders had. The old build hangs up on that version, and so took the standby for unreachable.

**Fix.** A promotion founds its cluster at the version that its disk has. No version rises, by itself or by `upgrade finish`, until each registered replica of the standby answers with the new build from within this cluster.
After a promotion those are the old primary's voters, so each has yielded by then.

**Not chosen:** answering an older build's inquiries whatever the version. An empty disk on that build would then be told to join, and fail later with a worse message.

**Cost.** An upgrade does not finish while a standby replica is down. The leader's log and `upgrade finish` name it. One that is unregistered needed [a further fix](unregistered-old-primary-never-yields.md).

**Tests.** `TestPrimaryOfTheFourthReleaseYieldsToItsUpgradedStandby` and `TestSwitchToAnUpgradedStandbyKeepsTheVersionThatTheOldPrimaryHas`. A first form of the second only read from the old primary 3 s later, and passed without the fix.
