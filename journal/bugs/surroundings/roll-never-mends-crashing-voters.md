# `chart/roll` waited for ever if two or more voters crashed on a bad value

**Status:** fixed.

**Found by** a model-run test of the chart, which installed a bad value, mended it, and ran `roll`.

**Cause.** The budget lets an unready voter be evicted only while it is met, and `roll` hid that refusal.

**Fix.** `roll` deletes an outdated pod whose replica is waiting to restart. If the budget keeps any other unready pod, it names that and the way out.

**Not chosen.** `unhealthyPodEvictionPolicy: AlwaysAllow` would let a node's drain evict a voter that is unready, and still votes.

**Test:** `TestTheChartOnKubernetes`, "rolls voters that all crash".
