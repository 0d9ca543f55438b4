# With no entry in `clientsFrom`, the chart opened the client port to everyone

**Status:** fixed.

**Found by** a model-run test of the chart on a real API server.

**Cause.** Helm deletes a key that is left blank, and its default too. The schema then had nothing to check, and a policy with no `from` admits all. A blank `tls.enabled` turned TLS off in the same way.

**Fix.** The schema requires every key whose default matters. Maps and lists that may be empty stay optional, since `resources: null` is a usual way to drop a default.

**Test:** `TestTheChartRefusesBadValues`.
