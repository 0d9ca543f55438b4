# Overwrites of the same size raised the space alarm

**Status:** fixed.

**Found by** a model-run test of storage.

**How it showed.** Keys of 200 bytes filled 75% of the quota. Writing each once more raised the alarm, and it stayed until a defragmentation.

**Cause.** One change to every key of a group still fits its buffer, so the index held each key twice, and both counted as in use.

**Fix.** When no history is left to give up, the quota has the file drain its buffers before it raises the alarm, and again while the alarm stands. The drain was the first
phase of a purge, and now runs by itself too. Leaving hidden entries out of the count would need their sizes in the format.

**Cost.** A nearly full store rewrites the leaves under its buffers each time that it reaches the quota, and writes that add data wait meanwhile.

**Test.** `TestOverwritingLongKeysRaisesNoSpaceAlarm` (lab/scenarios).
