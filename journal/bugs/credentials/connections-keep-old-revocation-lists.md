# Open connections kept every replaced revocation list in memory

**Status:** fixed.

**Found by** a model-run test of clients and large revocation lists.

**How it showed.** A list of 30,000 certificates was published 16 times, and one client connected after each. The replica's live heap grew by 59 MB,
and stayed there while those connections were open. A fleet has connections of every age, so each new list, or renewed certificate, cost its memory again with no bound.

**Cause.** A TLS connection keeps the configuration that it began with, and that configuration's last check held the list.

**Fix.** The check asks the store for its newest list. The issuer's name is now formatted once for a list, and not for each entry.

**Cost.** None. A handshake that spans a reload is judged by the newer list.

**Test.** `TestOpenConnectionsKeepNoReplacedRevocationList` failed without the fix.

A model-run test of the fix found no fault in it, and took up [the time that a large list takes](large-revocation-list-is-late.md).
