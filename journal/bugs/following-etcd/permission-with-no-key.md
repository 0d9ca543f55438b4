# A permission with no key granted what etcd had denied

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** 65 of 1,400 reads were judged unlike etcd 3.5.0, all for users with such a permission.

**Cause.** Early etcd 3.5 stores it, and takes an empty key for the highest, so it grants nothing. Swapline took it for the lowest.

**Fix.** A migration and a restore of etcd's snapshot leave it out.

**Option that lost.** To pass over it when rights are checked would change how stored entries apply. So a store that has taken one in keeps it: the changelog says how to look for it.

**Test.** `TestAPermissionWithNoKeyGrantsNothingAsOnEtcd` (lab/migrationtest).
