# Letting in a fleet that reconnects

**Status:** current.
