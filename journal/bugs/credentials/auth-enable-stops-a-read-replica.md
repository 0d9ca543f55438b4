# `auth enable` did not ask read replicas, and an exposed one stopped

**Status:** fixed.

**Found by** a model-run test of security settings.

**How it showed.** `auth enable` succeeded, and a read replica whose peer port was exposed exited.

**Cause.** Only members were asked, though the rule stops any replica.

**Fix.** It takes a new census, and asks the read replicas too. Every release answers that call.

**Test.** `TestAuthenticationIsNotEnabledBesideAnExposedReadReplica`.
