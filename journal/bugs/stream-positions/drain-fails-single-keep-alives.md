# A drain or a stop failed single keep-alives

**Status:** fixed.

**Found by** a model-run test of the core.

**How it showed.** 41 of 16,067 calls of Go's `KeepAliveOnce` failed with `server stopped` in nine drains.

**Cause.** A drain ended each keep-alive stream at once, though it owed its only answer. Go's client repeats an `Unavailable` there only if the text is not one of etcd's.

**Fix.** A stream is left until its first answer, for up to 2 s from its opening. It then ends with a text of Swapline's.

**Failed try.** The test's plain callers first shared the Go client's connection. They were taken for Go clients, which are sent away from a slow replica sooner, and one run of eight failed on full cores.

**Cost.** A stop can take up to 2 s longer.

**Test.** `TestNeitherADrainNorAStopFailsASingleKeepAlive` (lab/scenarios).
