# Sharing the link between events and replies

**Status:** current.
