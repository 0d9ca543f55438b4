# On Kubernetes

**Status:** current.

The first manifest, in b32ac4e, had etcd's settings: three pods that found a store whenever all their volumes are empty. A new container also has no runtime directory,
so each restart would count as a reboot for [the counter](../membership/proving-a-disk.md). The counter now has a second claim, and the voters have [a store ID](../membership/store-id.md).

| Where `swapline init` runs | Verdict |
|---|---|
| An init container of the first pod | Not built. It runs at each start, so lost volumes would found an empty store under the old ID. |
| A Job in the same manifest | Not built. Applying it to a new cluster does the same, and it races the pod for the volume. |
| `kubectl exec` | Not built. The waiting replica holds the directory's lock. |
| A Job in a file of its own, which also makes the first pod's claim | Chosen. It is deleted before the pods start. |

An `emptyDir` for the counter would go with its pod, as in every rolling upgrade.

`packaging/release` writes the image with a library, from the same binaries as the archives. A Dockerfile would need an engine, which the build does not have.

## What was run

A real API server accepts both manifests under strict validation and the restricted pod profile. Their arguments, run as processes, found a store with that ID and keep counters on a second device.
`skopeo` copies the image for both platforms, and it holds the archive's binary. Every metric that the dashboard names is exported by each of three voters.

Not run: the image under any engine, a kubelet, real volumes and their ownership, the cluster's DNS, the network policy, and the dashboard in Grafana.
