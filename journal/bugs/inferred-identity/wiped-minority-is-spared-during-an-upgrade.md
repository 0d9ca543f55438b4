# A wiped first voter that founded again during an upgrade was never contested

**Status:** replaced by [the upgrade rule](../../decisions/operations/upgrade-rule.md): a build runs beside one release only.

**Found by** a model-run test of [the second fix for a wrong address](wrong-address-contests-another-store.md), which caused it and whose author had foreseen it by reading. No release has it.

**How it showed.** A store had grown from one voter to three on the second release. The first lost its disk, and started on this build with its first settings while the others were down.
They came back, added a learner and were upgraded. The empty store went on denying a saved key. The build before that fix stopped it. A restart of the survivors, with no change of members, was not enough to show it.

**Cause.** The survivors had saved their identities after the empty founding. So the empty cluster looked like another store, to which a wrong address pointed.

**Fix.** An update changes only peer URLs. A cluster is no longer spared for its age if a founder there has the client URL of the member whose name and address it has.

**Cost.** Two stores that advertise the same client URLs, such as the default, can again stop each other by one wrong address from before the upgrade. That refuses clients, where the other mistake answers wrongly.

**Test.** `TestFirstVoterThatFoundsAgainDuringAnUpgradeIsContested` (lab/scenarios) failed without the fix.

**Second fix.** A wiped first voter that also came back with other client URLs was still spared. An update does not change a survivor's settings either, so a member is no longer spared if `--initial-cluster` gives it that address.
`TestFirstVoterThatFoundsAgainWithOtherClientURLsDuringAnUpgradeIsContested` failed without it. The cost is that a wrong address from before the upgrade stops the other store if it was copied into the settings too.

**Left.** With other client URLs, and no survivor whose settings name it, it is spared. `TestFirstVoterThatNoSurvivorsSettingsNameIsContestedDuringAnUpgrade` is expected to fail. No rule can mend every such case and spare a wrong address:
the survivor's file, its settings, its identity's age and the other cluster's answer are the same in both, and its log is too once it has been trimmed. The rule was kept, since no release contests that store either, and without it an upgrade could stop a sound one.

A second, model-run check read the fix, and saw its test fail without it and pass three times with it.

A model-run test of the second fix repeated its scenarios and those of wrong addresses, and found nothing. The trade stands, since its cost is a refusal and the bug was a wrong answer.
