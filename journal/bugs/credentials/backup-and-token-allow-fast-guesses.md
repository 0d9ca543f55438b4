# A backup and a token allowed fast guesses at a password

**Status:** fixed from cluster version 5, and for [older tokens](old-tokens-outlive-the-fix.md) from version 6.

**Found by** a model-run review of access control.

**How it showed.** With both, one HMAC told whether a guess was right, in place of a bcrypt hash.

**Cause.** A token proves its password, so that a restarted replica need not hash a whole fleet's. The key of that proof was in the storage file.

**Fix.** Proofs have keys of their own (`serve/token/proofs.go`), which are in no log entry and so in no backup or archive. A replica keeps them in `replica/proof-keys`, and exchanges them with its peers.
It draws one only if it finds none. A proof names its key, so two replicas that draw at once do no harm.

**Not chosen.** A key in memory only would be lost when all voters restart, which is when proofs matter most. A short proof would let an online guesser in.

**Cost.** A peer call every 10 s while authentication is on. A replica that lacks a key lets a login wait up to 300 ms for it. If every copy is lost, logins are hashed.
Tokens from before version 5 keep their old proofs, and a copy of a whole data directory has the keys.

**Tests.** `TestBackupAndATokenConfirmNoPasswordWithoutBcrypt`, `TestAProofIsKnownToPeersAndAfterARestart`, `TestEveryReplicaStoresTheKeyOfProofsAndNoBackupHasIt`.
