# A client that is sent away from its only endpoint waits for reads

**Status:** fixed.

**Found by** a model-run test of the fix for [a client that never left a cut-off endpoint](client-with-password-stays-at-cut-off-endpoint.md), which caused it.

**How it shows.** A Go client with a fixed token holds a lease at its only endpoint, which is cut off. Its serializable reads took 1 to 2 s, in 3 runs of 3. Before that fix none took over 500 ms, in 2 runs.

**Cause.** The replica takes it for a client that has logged in elsewhere, and greets its next connection 1 s late. The two send the same call. By reading, another client behind the same proxy can wait too.

**Fix.** The absence lasts 350 ms, and is timed to cover the client's next attempt. That comes 500 ms after a refused keep-alive stream, so the absence starts at 470 ms.
A watch is tried again and again, so there it starts at 100 ms, which also lets waiting calls through between two absences. It is dropped if the replica has recovered by then.
It runs from the GOAWAY, so the handshakes of a distant client fall within it. In eight runs with twelve clients that had passwords and two endpoints, six of them with watches too, no lease of 3 or 5 s was lost.

**Wrong guess.** The token cannot tell the two clients apart, since a login can return the live token that it was shown.

**Cost.** Such a client's reads still wait up to 350 ms. A login elsewhere has 320 ms, where it had 500. After a slower one the client picks an endpoint at random, and may need another round of 500 ms.

**Test.** `TestClientWithAFixedTokenReadsPromptlyAtItsOnlyEndpointWhileThatIsCutOff` failed without the fix, with six reads of about 1 s.

## The absence added to a read's own limit

**Found by** the simulator: a linearizable read was refused after 558 ms. With only partitions, 2 of 16 seeds with logins showed it, at 509 and 568 ms. The test above makes only serializable reads.

**Cause.** After 350 ms without a connection, the read still got its whole 220 ms to find a leader. A replica cuts that to 20 ms only an election timeout after it has lost its leader, and it sends clients away sooner.

| Option | Verdict |
|---|---|
| A shorter absence | Short leases need all of it. Not tried |
| Refuse reads as soon as the replica seems cut off | A wrong verdict would refuse reads that could be answered, and a read could still spend 300 ms on helpers. Not tried |
| **Count the absence as time in the sockets** | Chosen. Read rounds already take that out of their limits |

For 150 ms after a late greeting, a round has 65 ms and two round trips. Those two seeds then passed four times each, as did all 39 with logins among the first 99.

**Cost.** Rounds are shared, so other clients of that replica get the shorter limit for that moment too. A round keeps the time for its round trips, so by reckoning the sum still passes 500 ms where the leader is over about 50 ms away.

## The round trips added to it too

**Found by** simulator seed 20092, with 15 ms between machines: a read at a read replica was refused after 510 to 526 ms. It showed in none of 30 further runs. With the checker's limit lowered to 425 ms it failed 7 of 16, once at 513 ms.

**Cause.** As reckoned above. That replica's distance was about 57 ms, so a round after the absence of 350 ms still got 180 ms.

**Fix.** After a late greeting a round ends within 100 ms, whatever the distance. The floor of two round trips stays for slow sockets, where a refusal only comes back as more load.
Shortening the absence by the distance was not tried, as short leases need all of it.

**Cost.** For 150 ms after such a greeting, a replica that is over 85 ms from its leader refuses linearizable reads. It took itself for cut off a moment before.

**Test.** `TestAReadOfAClientThatWasSentAwayIsRefusedInTimeAtAnyDistance` (serve/read).
