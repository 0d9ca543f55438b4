# The simulator gave up replicas by a name that two had

**Status:** fixed.

**Found by** a model's run of the simulator's first 22 seeds.

**How it showed.** In seed 21, accepted disks founded no cluster, in 4 runs of 4.

**Cause.** A story ran twice, and gave its read replicas the same names. The simulator passed those to `--give-up`, where a shared name gives up nobody. The founders rightly waited, and asked for peer URLs.

**Fix.** The simulator gives up the same replicas by their peer URLs. Its faults, limits and checks are the same.

**Test.** `.ci/simulate 21`.
