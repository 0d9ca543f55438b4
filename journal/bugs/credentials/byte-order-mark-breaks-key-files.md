# A byte-order mark broke the files of keys, certificates and revocations

**Status:** fixed.

**Found by** a model-run test that saved each file as Windows tools do. A revoked client went on writing, and `--cacert` was taken as empty.

**Cause.** Five readers gave their bytes straight to a parser.

**Fix.** All go through `keyfile.Read`, which decodes by the mark and trims each line. The commands and a migration use `certs.Dialling` in place of etcd's helper, so a file with no authority is refused.

**Cost.** A file is copied twice more. A revocation list in DER form is still parsed as it was saved.

**Tests:** `TestFilesReadAlikeHoweverTheyAreSaved`, `TestAFileOfAuthoritiesWithNoneIsRefusedForDialling`. `TestNoListOrAuthorityInAFileIsPassedOver` had required the refusal of a mark.
