# The fourth release's figures: every run

**Status:** current, for e0a1d19b.

[The manual](../../docs/performance.md) has the tables and the hardware. The first machine's host kept 3.8 to 12.6 processors waiting in all eighteen fleet runs, and three of nine were held.
So the whole set was run once more, with new seeds, on a second machine. Its host was quiet, and nine of nine were held. The manual gives both.
