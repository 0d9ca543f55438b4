# Calls that waited for the store filled the proxy

**Status:** fixed.

**Found by** a model-run test of the client and the proxy, on real processes.

**How it showed.** 1,000 puts of 1 MB took it to 1 GB.

**Cause.** It read every request, and held it until its deadline.

**Fix.** It reads a request's size first, and refuses it at once if there is no room. Small calls are counted apart, and a login has 16 KiB. The same case peaks at 180 MB.

**Cost, and what lost.** That size comes from two methods of gRPC's own stream, which are not in its public interface. Every test of the proxy fails if they go. Charging after the read lost, since a burst is read side by side. So did waiting for room, since an unread request holds a window.

**Test.** `TestOnlySoManyBytesWaitForAStoreThatIsDown` failed without the fix.
