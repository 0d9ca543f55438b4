# A reverted voter served beside its promoted standby

**Status:** fixed.

**Found by** a model's reading, and shown in the simulator.

**How it showed.** After a forced promotion, the old primary's only voter was reverted with its counter to before the registration. It served its own history for good, within reach of the new primary.

**Cause.** A voter asks only the standby that its log names.

**Fix.** A voter with no standby asks the replicas in its `follow` as it starts. The voters of a promoted cluster also give their URL when they call, and one that does not know them asks back, so reverted settings do not matter.
It yields if their cluster has replaced its own, lists it, and was founded from entries that it has lost. A promotion takes a record from that cluster's log, so this proves the registration.

Without the last condition, a primary that has unregistered its standby would yield too. Replicas of the fourth release do not say what they were founded from, and give no URL. A voter yields to those only at a start, and if it has never had a standby.

**A first fix went too far.** It held for any voter, and a model-run test had one of three leave a sound primary for a standby that had been unregistered. It now holds only if [most voters were reverted](../stale-membership/reverted-voters-forget-their-standby.md).

**Cost.** A voter with a `region` and no standby starts up to 1 s later if a replica in its `follow` is silent. A card has one more field.

**Test.** `TestSoleVoterThatIsRevertedToBeforeItsStandbyYieldsToAForcedPromotion` (lab/sim), which was expected to fail, and `TestOneRevertedVoterOfThreeYieldsToNoUnregisteredStandby`.
