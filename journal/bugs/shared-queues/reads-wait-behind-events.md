# Reads wait over 500 ms on a link that is full of events

**Status:** fixed.

**How it showed.** [On separate machines](../../measurements/fleets-on-separate-machines.md#a-third-time-the-tunnels-or-the-server), the proxied fleet's longest reads were 784 and 529 ms, while the returning replica's link was full of the events that it owed.
The recorder, whose connections carried little, saw at most 134 ms.

**Cause.** The server gives a connection's streams turns, but a reply cannot pass what has been handed on: up to 64 KiB of one write, 128 KiB that the kernel has not sent, and what is in flight.
Those bounds are in bytes, so the wait grows with the connections that share the link. About 200 connections have 38 MB there, which is 0.25 s at 150 MB/s before anything in flight is counted.
The server's timers do not see that wait, since the reply has been made. This fits the runs, but they were not traced, so a part of the 784 ms may have another cause.

**Test.** `TestReadsWaitAtMost500msOnALinkThatIsFullOfEvents`. In simulated time, 20 connections with windows of 64 KiB share 640 KiB/s, and each is owed 400 KiB of events. A read took over 2 s, and now takes 0.26 s.

**Fix.** All connections share [one window on the link](../../decisions/watches/sharing-the-link.md), which is sized by how long writes take to be acknowledged.
