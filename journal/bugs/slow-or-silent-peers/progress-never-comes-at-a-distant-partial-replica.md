# A distant partial replica answered no request for progress

**Status:** fixed.

**Found by** a model-run test of watches and partial replicas, on real processes.

**How it shows.** At 300 ms from its upstream, under writes, 1 of 15 requests was answered for a stream with an outside watch.

**Cause.** The stream paused for a fixed 250 ms. Each round trip could also answer the pauses of only one revision, so a longer limit alone would have failed with many streams.

**Fix.** A pause lasts while one of its first three requests is under way, up to 5 s. A request reaches to the head, and its excerpt answers each pause on the way.

**Cost.** The stream's inside watchers wait for that round trip or two.

**Test.** `TestProgressIsAnsweredHoweverFarTheUpstreamIs`.
