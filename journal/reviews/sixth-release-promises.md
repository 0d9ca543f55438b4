# The promise check of release 6

**Status:** current.
