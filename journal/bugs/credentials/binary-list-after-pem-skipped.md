# A revocation list in DER form after one in PEM was skipped

**Status:** fixed.

**Found by** a model-run test of clients and certificates.

**How it showed.** Two lists were joined in one file, the second in DER form. A certificate that the second revoked could still write, in both releases too, and nothing was logged.

**Cause.** Whatever lies outside a PEM block was taken for a comment.

**Fix.** A file of PEM lists is refused if it has a zero byte. Every list in DER form has one, at the start of its signature.

**Cost.** A replica with such a file no longer starts. At a reload it warns and keeps the previous lists.

**Tests.** `TestBinaryListAfterOneInPEMIsRefused` failed without the fix.

**A model-run test of the fix** gave a running replica such a file. It warned and kept the previous list, as for any file that it cannot load, so the newly revoked client stayed in.
