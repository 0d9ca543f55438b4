# A revoked certificate got in if the list spelled its issuer otherwise

**Status:** fixed.

**Found by** a model-run comparison with etcd and RFC 5280.

**How it showed.** A list signed as `FLEET ISSUER` revoked nothing of `Fleet Issuer`. Nor did a root's list revoke a certificate of an issuer below it. etcd refused both clients.

**Cause.** Entries were kept under the issuer's name as exact text. This is the second bug of the kind, after [indirect lists](indirect-revocation-list-ignored.md).

**Fix.** Names are compared with their case folded, their spaces collapsed and their letters in one Unicode form. A list covers every certificate below its issuer.

**Not chosen.** Matching the serial number alone, as etcd does. Two unrelated authorities that both count from 1 would revoke each other's certificates.

**Cost.** A root and an issuer below it that both count from 1 can now do so. The refusal names the list's issuer and the number.

**Tests.** `TestListRevokesHoweverItSpellsItsIssuer` and `TestListOfAnAuthorityAboveTheIssuerRevokes` failed without the fix.
