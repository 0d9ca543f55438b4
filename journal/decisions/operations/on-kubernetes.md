# On Kubernetes

**Status:** current.

The first manifest, in b32ac4e, had etcd's settings: three pods that found a store whenever all their volumes are empty. A new container also has no runtime directory,
so each restart would count as a reboot for [the counter](../membership/proving-a-disk.md). The counter now has a second claim, and the voters have [a store ID](../membership/store-id.md).

| Where `swapline init` runs | Verdict |
|---|---|
| An init container of the first pod | Not built. It runs at each start, so lost volumes would found an empty store under the old ID. |
| A Job in the same manifest | Not built. Applying it to a new cluster does the same, and it races the pod for the volume. |
| `kubectl exec` | Not built. The waiting replica holds the directory's lock. |
| A Helm hook | Not built. Tools that render a chart run its hooks at each sync. |
| A Job outside the release, which also makes the first pod's claim | Chosen. `helm template --set task=init` gives it, and it is deleted before the pods start. A restore is the same with a Job for each voter. |

An `emptyDir` for the counter would go with its pod, as in every rolling upgrade.

`packaging/release` writes the image with a library, from the same binaries as the archives. A Dockerfile would need an engine, which the build does not have.

## The chart

The manifests had three voters and no TLS, and anything more meant editing them. Only the first of each choice was built.

| Question | Chosen | Against |
|---|---|---|
| Voters in zones | One StatefulSet, with at most half of its pods in a zone. A `minDomains` that is never met turns `maxSkew` into such a cap | By the scheduler's rules, a true skew of 1 counts a dead zone as empty, and so strands a voter that restarts meanwhile. A StatefulSet for each zone renames the pods, and so the members and claims of release 5 |
| `--zone` | The label that Kubernetes copies from the node to the pod, from 1.35 on | Asking the API server needs a token with rights over nodes, and a client in the image |
| The rollout | A script that evicts, for every role | The controller [takes a second voter down](../../bugs/surroundings/rollout-takes-a-second-voter-down.md). A hook needs a second image, and rights to evict. An operator is a product of its own |
| Spares | Under the voters' budget, with a counter | A spare that has taken a place keeps its labels, so a budget of their own would let two voters go |
| Fewer voters | Refused beyond one at a time, by a look at the running StatefulSet | The controller deletes pods without asking the budget. A tool that only renders the chart skips this check |
| Certificates | Two secrets, each shared by all pods | Made by the chart, the CA's key would sit in the release, and change at each rendering |
| Coming from release 5 | Label the pods, orphan them, and let the chart adopt them | Keeping the old selector, which cannot change, would have matched read replicas too |

The alert for a lost majority went by any job with `swapline` in its name, so one stopped shipper would have raised it. It now leaves out the chart's other jobs.

## What was run

`TestTheChartOnKubernetes` runs the API server, controllers and scheduler of Kubernetes 1.34, with Helm 4. It plays the kubelet: each container's arguments run as a process, with its secrets and claims as directories, and its probes decide readiness.
It installs under the restricted pod profile, rolls beside a voter that is down, and restores five new volumes from a bucket. Beside that it takes over a running cluster of release 5, whose members keep their IDs. It takes 40 s on two cores.

Once, by hand: the manual's wildcard certificates with real host names, and a strict decoding of the monitor and the rules into the Prometheus operator's types.
`skopeo` copies the image for both platforms, and it holds the archive's binary. Every metric that the dashboard names is exported by each of three voters.

Not run: the image under any engine, a real kubelet, real volumes with their ownership and zones, the cluster's DNS, the network policy, Prometheus itself, and the dashboard in Grafana.
