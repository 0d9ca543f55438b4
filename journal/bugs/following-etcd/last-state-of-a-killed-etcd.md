# `--last-state-of` confirmed the file of a killed etcd

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** The restore said that it had the member's last state, and 7 to 19 acknowledged writes were missing.

**Cause.** `ConfirmLast` read only etcd's storage file. The last writes were only in its log.

**Fix.** It reads the log too, and refuses if an entry past the file's index may change keys, leases, users or roles, or if the log is missing or torn.
Whether the member knew the entry to be committed does not count, since another may have acknowledged it.
Writes that a `CORRUPT` alarm refuses are passed over: clients keep sending those while the manual's steps stop etcd.

**Cost.** An etcd that was stopped unfrozen, with writes under way, may have to be started and stopped again. One with a `--wal-dir` needs a link.

**Tests.** `TestTheFileOfAKilledEtcdIsNotConfirmedAsItsLastState` (lab/migrationtest), on etcd 3.5, 3.6 and 3.7.
