# A partial replica kept an upstream whose larger replies never arrived

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** Only the link from its upstream lost full-sized packets. Watches outside its prefixes were silent for 45 s, and reads there failed.

**Cause.** Its feed had only small messages. The [test of the link](read-replica-keeps-a-blocked-upstream.md) filled packets in one direction only.

**Fix.** A pong carries its ping's padding back. Older releases send a small one, and so pass as before.

**Test.** `TestPartialReplicaLeavesAnUpstreamWhoseLargePacketsAreLost` (lab/scenarios).
