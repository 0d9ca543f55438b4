# A quick rolling restart shut Node's client out

**Status:** open in part. What remains is a [known issue](../../../docs/known-issues.md#a-quick-rolling-restart-shuts-nodes-client-out).

**Found by** a model-run test of clients. Three voters were restarted, each as soon as the last passed `/readyz`. In three runs of four, 263 to 454 puts failed, nearly all with "the circuit breaker is open". etcd 3.7 did the same in one run of two.

**Cause.** After three refused connections, npm's `etcd3` sends an endpoint nothing for 5 s. A replica is ready within a second, so all three were shunned at once.

**Fix.** The systemd unit's start lasts 6 s longer, and the StatefulSet has `minReadySeconds: 6`. The replica serves in that time.

**Not chosen.** A `/readyz` that fails for a replica's first 5 s would cover scripts and evictions too. But load balancers follow it, so a sole voter's restart or a cold start would cost every client 5 s more, and its short leases.

**Cost.** 6 s for each replica in a rolling restart, and for each `systemctl start`.

**Tests.** `TestARollingRestartAtThePackagedPaceDoesNotShutNodeOut` takes its pause from the two files; it runs neither systemd nor a kubelet.
`TestARollingRestartThatWaitsOnlyForReadinessDoesNotShutNodeOut` is the same with no pause, and is expected to fail.
