# Outages that keep coming add up their grace periods

**Status:** open. See the [known issue](../../../docs/known-issues.md#close-outages-keep-an-abandoned-lease-for-longer).

**Found by** a model-run reading of the code against lease-9, and confirmed by a unit test.

**How it shows.** With outages of 10 s and 5 s of service between them, an abandoned lease of 5 s outlives 50 s of service. One such outage keeps it for 14 s.

**Cause.** An outage adds to what is left of [the wait for clients to dial](../../decisions/leases/waiting-for-redials.md). That grows, up to 148 s, while outages last longer than the service between them.

**Why it stays.** A client that sleeps through each short return has had one long outage, and its pauses have grown to match. Its lease looks just like an abandoned one. Not adding would end it, which breaks lease-3, and a late end is the lesser harm.
`TestASecondOutageFindsClientsStillAsleep` requires the adding.

**Test.** `TestOutagesThatOutlastTheServiceBetweenThemAddUpNoGrace` is expected to fail.
