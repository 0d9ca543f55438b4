# `--last-state-of` confirms the file of a killed etcd

**Status:** open. No fix has been tried.

**Found by** a model-run test of the operator's tools.

**How it showed.** The restore said that it had the member's last state, and 7 to 19 acknowledged writes were missing.

**Cause.** `ConfirmLast` reads only etcd's storage file. The last writes are only in its log.

**Fix to try.** Refuse if the log has entries that change the state past the file's consistent index.

**Tests.** `TestTheFileOfAKilledEtcdIsNotConfirmedAsItsLastState` (lab/migrationtest), which is expected to fail.
