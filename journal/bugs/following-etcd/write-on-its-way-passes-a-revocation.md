# A write on its way to etcd passed a revocation made there

**Status:** open in part.

**Found by** a model-run test of the operator's tools.

**How it showed.** A user wrote in a loop through Swapline. Root revoked her role on etcd and then put the key. In 14 of 30 rounds her value came last.

**Cause.** The mirror checks the user, and etcd gets the write as root. If a change of users made etcd deny that, the write was sent again unchecked.

**Fix.** The user is checked again before each repeat.

**What is left.** A first try that reaches etcd just after the revocation is made: 8 of 30 rounds in the same script. etcd takes its own revision of rights for a simple token or a certificate, a transaction cannot compare that revision, and Swapline has no password to act as the user. So no fix is possible for that part.

**Tests.** `TestAWriteThatARevocationHasOvertakenIsNotSentAgain` (lab/migrationtest). `TestAWriteOnItsWayToEtcdDoesNotPassARevocationThere` is expected to fail.
