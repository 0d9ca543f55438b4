# An indirect revocation list revoked nothing

**Status:** fixed.

**Found by** a model-run test of clients and certificates.

**How it showed.** One signer's list revoked a certificate of another issuer. That certificate could still write, in both releases too, and nothing was logged. etcd refused it.

**Cause.** Every entry was filed under the list's own issuer. The `certificateIssuer` extension was not read.

**Fix.** That extension names the issuer of its entry and of those after it. A list is refused if the extension has no distinguished name.

**Cost.** None.

**Tests.** `TestIndirectListRevokesForTheIssuerThatItNames` failed without the fix.

**A model-run test of the fix** started on an empty list with a byte order mark, a Latin-1 comment and CRLF, and replaced it with an indirect one. The revoked client was out 3 s later, and the other stayed in.
