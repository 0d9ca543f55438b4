# A rollout took a second voter down

**Status:** fixed.

**Found by** a model-run test with Kubernetes' own controller. With one pod unready, a new image made it delete another, in 3 runs of 3. That left one voter of three.

**Cause.** Founders wait for each other, so the StatefulSet has `podManagementPolicy: Parallel`. Under that, a rolling update waits only for pods of a higher number. The disruption budget binds evictions, and not the controller.

**Fix.** `updateStrategy: OnDelete`, and the chart's `roll` evicts each pod.

**Not chosen.** `OrderedReady` never starts, since no pod is ready before its peers run. A `preStop` hook cannot refuse a deletion.

**Cost.** A new image no longer restarts the pods by itself.

**Test.** `TestTheChartOnKubernetes` runs the real controllers, and plays the kubelet.
