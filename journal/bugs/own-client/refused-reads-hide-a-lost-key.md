# A registration whose reads were all refused never learnt that its key was gone

**Status:** fixed in part. The rest is a [known issue](../../../docs/known-issues.md#a-registration-that-may-not-read-misses-the-loss-of-one-of-its-keys).

**Found by** a model-run test of the client, from reading.

**How it showed.** Its user lost the right to read, or was over a rate limit, and its key was deleted. The lease was still renewed, so `Done` never closed.

**Cause.** Each renewal looks at the keys by a transaction, and passed over any failure of that.

**Fix.** After a whole TTL of such failures, one look asks for the lease's keys instead. No rate limit counts that call, and it needs the right to read only the keys that are still on the lease.

**Options that lost.** To end the registration after a TTL of refused looks would give up live keys in every overload. To ask for the lease's keys each time would send a whole fleet's looks to the leader.
A first try fell back within the same look. A refusal for overload is repeated until the look's deadline, so there was no time left for it.

**What is left.** With no right to read, and one of several keys gone, the store refuses both questions. Any answer would tell that caller about keys which it may not read. `Put` fails for it too, so it overwrites nothing.

**Cost.** One call in each TTL, and only while looks fail. The loss is noticed up to two TTLs late.

**Tests.** `TestARegistrationWhoseReadsAreAllRefusedLearnsThatItsKeyIsGone` and `TestARegistrationThatMayNoLongerReadLearnsThatItsKeyIsGone` failed without the fix. `TestARegistrationThatMayNoLongerReadLearnsThatOneOfItsKeysIsGone` is expected to fail.
