# Drains that started together took the majority

**Status:** fixed.

**Found by** a model-run test of members and regions.

**How it showed.** `swapline drain` was run for three voters at once. All three began, every command then failed, and no client was served until a restart.

**Cause.** Each went by its peers' last reports, which are up to a heartbeat old. Nothing ordered two drains.

**Fix.** A voter announces its drain, and then asks each other voter whether it stays. Without a majority that does, it withdraws before any client has moved, and tries again after a random pause. The command waits while another drain has the turn. Announcing by `Leaving` was considered and dropped, since that moves the lead and the read replicas.

**Cost.** One new peer call, `CallStays`. A voter of an earlier release lacks it, and is judged by its reports alone.

**Tests.** `TestOfDrainsThatStartTogetherOnlyOneBegins` (lab/sim), `TestDrainCommandsThatStartTogetherTakeTurns`, `TestDrainCountsOnVotersOfTheFourthRelease` (lab/scenarios).
