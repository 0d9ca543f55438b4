# A wiped first voter that founded again during an upgrade was never contested

**Found by** a model-run test of [the second fix for a wrong address](bug-wrong-address-contests-another-store.md), which caused it and whose author had foreseen it by reading. No release has it.

**How it showed.** A store had grown from one voter to three on the second release. The first lost its disk, and started on this build with its first settings while the others were down.
They came back, added a learner and were upgraded. The empty store went on denying a saved key. The build before that fix stopped it. A restart of the survivors, with no change of members, was not enough to show it.

**Cause.** The survivors had saved their identities after the empty founding. So the empty cluster looked like another store, to which a wrong address pointed.

**Fix.** An update changes only peer URLs. A cluster is no longer spared for its age if a founder there has the client URL of the member whose name and address it has.

**Cost.** Two stores that advertise the same client URLs, such as the default, can again stop each other by one wrong address from before the upgrade. That refuses clients, where the other mistake answers wrongly.

**Left.** A wiped first voter that also comes back with other client URLs is still spared in this case. Its survivors have the same inputs as those of a wrong address.
`TestFirstVoterThatFoundsAgainWithOtherClientURLsDuringAnUpgradeIsContested` is expected to fail. The rule was kept, since no release contests that store either, and without the rule an upgrade could stop a sound one.

**Test.** `TestFirstVoterThatFoundsAgainDuringAnUpgradeIsContested` (lab/scenarios) failed without the fix.
