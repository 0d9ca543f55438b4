# Sending a client away delayed others behind a proxy

**Status:** fixed.

**Found by** a model-run test of clients behind proxies.

**How it showed.** Three voters stood behind nginx, HAProxy or nghttpx, and one was cut off while Go clients with passwords held leases and watches.
A bystander's serializable reads took 1 s, in 5 runs of 5. None took over 500 ms in one run without authentication, nor in one on the second release.

**Cause.** The replica [sent away](client-with-password-stays-at-cut-off-endpoint.md) the connection of each stream that it refused. That was the proxy's, whose next one was greeted 1 s late.

**Fix.** The absence has been cut to 350 ms. No read then took over 500 ms, in 6 runs. A proxy's connection is still sent away, so a bystander can wait that long.

**Test.** `TestStreamThatACutOffReplicaRefusesDelaysNoOtherBehindNginx` failed without the fix: reads waited after 8 refusals of 8.
