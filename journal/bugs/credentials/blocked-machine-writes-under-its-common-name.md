# A blocked machine wrote under its common name, at a replica that did not read URIs

**Status:** fixed.

**Found by** a model-run test of access on release 6, once and with no script.

**Cause.** A replica without `--client-cert-uri-auth` passed on only the common name, so the state never saw the name that was blocked.

**Fix.** From cluster version 7, such a replica passes on both. The caller still goes by its common name, unless its URI is blocked. The state judges that, so it holds for writes at a lagging replica and for open watches. No earlier entry has both names.

**Not chosen.** A look at the replica's own file would have missed both of those.

**Cost.** Such a caller's writes have the URI in the log, and each of its calls looks up two names. Other callers pay for one flag.

**Test:** `TestABlockedURIIsShutOutWhereItGoesByItsCommonName`.
