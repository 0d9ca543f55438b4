# After the chart's restore, most voters could not be scheduled on zonal volumes

**Status:** fixed.

**Found by** a model-run test of the chart on Kubernetes' own scheduler, with volumes that are tied to a zone.

**Cause.** The steps kept the `counter-` claims, in the old pods' zones. A job mounted only the data claim, which was then made in any zone.

**Fix.** Each job makes and mounts both of its voter's claims, and the steps delete both. If a counter's claim is left, `kubectl create` says so, and the job still runs where that volume is.

**Test:** `TestTheChartsTasksUseEveryVolumeOfTheirVoters`. The project's control plane still has volumes with no zone.
