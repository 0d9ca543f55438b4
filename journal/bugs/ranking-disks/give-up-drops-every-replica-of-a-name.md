# `accept --give-up NAME` dropped every read replica of that name

**Status:** fixed.

**Found by** a model-run test of the operator's tools.

**How it showed.** Two read replicas were both called `default`. Giving up the lost one also gave up the other, which ran and was ahead.

**Cause.** Listings were dropped by name before anybody was asked.

**Fix.** A name gives up one replica at most. While it could mean several, the voters wait and print the peer URLs, which `--give-up` takes for members too. Read replicas that were given up are still asked.

**Cost.** Each round of asking can take half a second for every 256 that are silent.

**Tests.** `TestWhomAnAcceptedDiskWaitsFor` (cluster/join).
