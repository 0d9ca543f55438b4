# etcd ignored `--bump-revision` for the export of a newly restored store

**Status:** fixed.

**Found by** a model-run test of the operator's tools. etcd used five revisions again, and a watch missed five puts.

**Cause.** `etcdutl` bumps from the last entry of the `key` bucket. The export stored a raised revision only as the floor.

**Fix.** It ends that bucket with an empty entry at such a revision.

**Test.** `TestAnExportEndsWithAnEntryAtARaisedRevision`.
