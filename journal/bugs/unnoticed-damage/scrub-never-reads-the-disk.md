# The scrub checked the kernel's copy of the file

**Status:** fixed.

**Found by** a model-run test of storage.

**How it showed.** A block was zeroed on the device, below the file system. A minute of passes found nothing, until the kernel was told to drop its copy.

**Cause.** The scrub used ordinary reads, and the manual asks for memory for the whole file. The project's tests damaged files through the same cache.

**Fix.** The paced passes read with `O_DIRECT`. Where a file system refuses that, they ask the kernel to drop each range first. The first pass after a start still warms the cache.
A pass now checks the roots too, which only a start used to read. A received file is still checked from memory as it arrives, and the scrub then reads it from the disk.

**Cost.** Up to 8 MiB of reads from the disk every 4 s, on an idle replica too.

**Tests.** `TestScrubReadsTheDiskThoughTheFileIsInMemory`, `TestScrubFindsThatBothRootsAreLost` (backend). Only root can make a disk differ from its cache, so the first counts the bytes that the disk delivers.
