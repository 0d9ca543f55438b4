# A revocation in a large list took over 2 s

**Status:** fixed.

**Found by** a model-run test of clients and large revocation lists.

**How it showed.** On four cores of a busy machine, a list of 200,000 entries took 0.7 to 0.9 s to read, and one of a million 7 s.
The revoked connection stayed open meanwhile, and new handshakes waited.

**Cause.** Package x509 parses each entry's time and extensions, and keeps two copies. And the files were looked at every 2 s, which left no time for reading.

**An attempt that was not kept.** It read only the serial numbers from the entries, left the rest to package x509, and looked at the files every second.
A million entries then took 0.7 s, and a real replica closed the connection after 0.6 to 1.6 s in four runs. But it was a parser of our own in the way in, which took malformed entries,
and several million were still late. A list with every machine of a fleet of 40,000 takes 0.2 s as it is.

**Fix.** The list is walked with `cryptobyte`, the library on which x509's own parser is built, and the files are looked at every second. Every entry's structure is checked, and only its time is not parsed.
That also replaced the rewriting of version 1 lists. A list of ten million entries, or 230 MB, would still take seconds.

**Not chosen.** A quick scan to close connections early, with x509 as the judge behind it. That is two parsers, and new handshakes would still wait for the slow one.

**Tests.** `TestRevocationInAHugeListClosesItsConnectionInTime` has 1.5 million entries. `FuzzListHasTheEntriesThatX509Finds` compares the two parsers, and found no difference in 540,000 inputs.
