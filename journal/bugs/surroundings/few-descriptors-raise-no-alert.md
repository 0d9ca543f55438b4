# Under a low open-file limit, clients were refused with no alert

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** With limits of 1,024 and 4,096, a replica refused new clients while it had 532 and 3,092 descriptors open. `FewDescriptors` waited for 80% of the limit, which neither could reach.
With 8,192 it did.

**Cause.** The rule went by the whole limit, of which a replica keeps 1,024 or half from clients.

**Fix.** It goes by the clients' share.

**Cost.** None.

**Test.** The case with those figures in `packaging/alerts_test.yaml` failed without the fix.
