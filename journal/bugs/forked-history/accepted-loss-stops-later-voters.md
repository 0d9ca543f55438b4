# An accepted loss stopped later voters again

**Status:** replaced by [waiting for an operator](../../decisions/membership/forks-wait-for-an-operator.md), which ranks no histories.

**Found by** a model-run test of [an earlier fix](voters-serve-on-after-proof-of-a-loss.md), which had caused it.

**How it showed.** An operator accepted a loss, and all voters were then replaced. A late read replica with the lost writes stopped the cluster again.

**Cause.** The choice was only in the identities of the members that had stood off.

**Fix.** A greeting names the last accepted loss, and a member saves that before it welcomes the link. A new member hears no leader without such a link, so it has the choice before a replica can stop it.

**Not chosen.** The entry that skips the revisions could record the choice. But there is no such entry at cluster version 4, or before a migration's cut.

**Cost.** One field in a greeting, and one write of each member's identity for each loss.

**Tests.** `TestAnAcceptedLossStopsNoLaterVoters` (lab/scenarios) failed without the fix. It now replaces the voter, where it used to erase the choice from that voter's identity.
