# Dropping a clients' authority made its certificates peers'

**Status:** fixed.

**Found by** a model-run test of access control.

**How it showed.** The clients' authority lay two levels below the peers' root. Once it had been replaced, a user with no rights followed as a read replica and copied the store.

**Cause.** The peer port admitted every chain to its root that did not pass through an authority now in the clients' file.

**Fix.** Without allowed names, a peer's certificate must be signed directly by an authority in the peers' file, or by the issuer of the replica's own. That holds whether or not the replica has an authority for clients.

**Other ways.** Remembering dropped authorities would not outlast a restart. Applying the rule only under authentication would let `auth enable` split a cluster.

**Cost.** Replicas under different intermediate issuers must list them, also before an issuer is changed. A start and `serve --check` warn if the replica's own is not listed, and the refusal names the fix.

**Tests.** `TestRetiredAuthorityOfClientsMakesNoPeers` and `TestPeersComeFromAListedIssuerOrTheReplicasOwn` failed without the fix.
