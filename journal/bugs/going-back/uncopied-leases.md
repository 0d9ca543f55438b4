# A backup from before the cut restored keys whose leases did not exist

**Status:** fixed.

**Found by** a model-run test of migration: 24 to 112 keys outlived their leases for good.

**Cause.** A mirror gets keys by a watch and leases by a later poll. Only the cut joined the two.

**Fix.** [`Unmirror`](restored-mirror.md) gives each missing lease a TTL of 10 s. The real one is unknown, and a holder that goes on renewing learns the new one.

**Test.** `TestAMirrorBecomesAStoreOnlyOnceEtcdIsGone`.
