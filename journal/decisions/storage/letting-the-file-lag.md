# Letting the file lag while the disk is short

**Status:** current.
