# Leads about access

**Status:** current as a record. The [known issues](../../docs/known-issues.md) say what is still open.

**For one TTL after an upgrade from the first release, a backup can sign root's token.** It shows, in the state machine, and stays open.
That release's token is a MAC, under a secret in the file, of things that are all in the file, and it keeps no record of a login. So a token signed from
a backup is byte for byte one that a replica could have issued. Whatever refuses the one refuses the other, and true ones are promised to last through the upgrade.

So no fix keeps both promises. The test's two tokens come from one function of the file and an expiry, and the release that issues the true one cannot be changed.

Three partial ways were weighed, and none was built:

- Leaving the secret out of new backups does nothing about the backup that is taken just before the upgrade.
- Accepting only tokens that a new replica saw before the version rose ends those that were idle meanwhile, and a forger can show his in time too.
- Refusing only root's breaks the promise for root, and leaves every other user's rights open.

A second model checked this against the code, and agrees. A limit on the expiry would refuse the test's forgery, but a forger can pick a likely one.

`TestBackupSignsNoTokenJustAfterAnUpgradeFromTheFirstRelease` is expected to fail. Disabling and enabling authentication ends the hour early.
