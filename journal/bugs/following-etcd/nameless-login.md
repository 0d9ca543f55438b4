# A login with no name is not checked by etcd

**Status:** not a bug.

**Suspected by** a model-run reading of the code. While the mirror may lack a password, etcd judges each login first. But replicas use a login with no name to ask whether it may, so the leader passes none such on.

**Why it does no harm.** The file still judges that login, and etcd's answer could only have refused it. The file has no user with an empty name: etcd refuses to add one (read in 3.5.0 and 3.7.5), and `auth.CheckImportedName` refuses to copy one.
So the login fails with `authentication failed`, as on etcd.

**Test.** `TestALoginWithNoNameFailsWhileThePasswordsLag` (lab/migrationtest) tries four passwords at three voters and at etcd. It passed with no change to the server.
