# A client that is sent away from its only endpoint waits for reads

**Found by** a model-run test of the fix for [a client that never left a cut-off endpoint](bug-client-with-password-stays-at-cut-off-endpoint.md), which caused it. **It is open.**

**How it shows.** A Go client with a fixed token holds a lease at its only endpoint, which is cut off. Its serializable reads took 1 to 2 s, in 3 runs of 3. Before that fix none took over 500 ms, in 2 runs.

**Cause.** The replica takes it for a client that has logged in elsewhere, and greets its next connection 1 s late. The two send the same call. By reading, another client behind the same proxy can wait too.

**Why the fix stays.** Without it, clients with passwords lose leases and their watches stay silent.

**Not built.** The client tries again after 500 ms, so an absence from 450 to 850 ms after the refusal might serve, and would keep reads within their limit. A slow login would miss it.

**Test.** `TestClientWithAFixedTokenReadsPromptlyAtItsOnlyEndpointWhileThatIsCutOff` is expected to fail.
