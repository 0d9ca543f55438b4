# A revocation list of version 1 was not loaded

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** A list from `openssl ca -gencrl` with no `crlnumber` stopped a start. At a reload the revoked certificate went on working.

**Cause.** `x509.ParseRevocationList` requires the version field.

**Fix.** The field is added before parsing. The list's signature was never checked, as the file is trusted.

**Cost.** None.

**Tests.** `TestRevocationListWithNoVersionIsInForce` failed without the fix. The finder's is `TestRevocationListOfVersionOneIsLoaded`.
