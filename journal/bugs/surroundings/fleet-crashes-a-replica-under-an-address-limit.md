# Under a limit on address space, a replica died as soon as a fleet connected

**Status:** fixed.

**Found by** a model-run test of the limits on release 6, with `ulimit -v` at 4 GiB and 10,000 clients.

**Cause.** To ask for huge pages, the replica maps 3 GiB of heap at once, and Go takes a failed mapping as fatal. What it counted as spare went by the machine and the cgroup alone.

**Fix.** Go's memory limit, from which every budget follows, is now at most half of the addresses that `RLIMIT_AS` and `RLIMIT_DATA` leave at the start. A trial mapping also comes before the advice, for strict overcommit, which was not run.

**Cost.** Under such a limit the replica also assumes that the kernel caches less of its file.

**Test:** `TestTheHeapKeepsWithinALimitOnAddresses`, which fails without either half.
