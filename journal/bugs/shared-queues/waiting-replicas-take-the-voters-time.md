# A crowd of read replicas without a feed took all the time of the voters

**Status:** fixed.

**Found by** a model-run [cold start on 100 machines](../../measurements/the-cold-start-again.md), after [borrowing](empty-replicas-swamp-the-voters.md) had been fixed. Voters of two cores each sent up to 53,000 TCP segments a second to 1,000 replicas. After a minute two partial replicas were ready, and 82% of writes had failed.

**Causes.**

1. Every replica without a feed passed its reads and rounds through a voter, so the voters' work grew with the crowd. Once rounds were late they were refused after 20 ms, and etcd's client sent each read again, twenty times a second.
2. A replica made about twenty handshakes with the voters before it was given its first appointment.
3. A partial replica that had a feed at a full upstream could open any number more. On a busy voter the old ones took long to end, since their leaps give way to other work. One voter had 374, with room for 128.

**Fix.** A replica stands in for eight others a core, and the rest refuse their own clients. An empty replica has an appointment from its first question on, and so has a partial one that waits for room. Appointments reach 30 s ahead, where they reached 10. A full upstream allows a replica one second feed.

**Test.** In the simulator `TestAVoterStandsInForOnlyAPartOfACrowd`. `TestAnEmptyReplicaHasAnAppointmentFromItsFirstQuestionOn` and `TestAPartialReplicaThatKeepsAskingAFullUpstreamHasAtMostTwoFeeds`.

**Cost.** In a large crowd, most replicas answer no request until they have a place. Requests and answers have three new flags, which releases 5 and 6 ignore: their replicas are not counted, and their voters set no limit.
