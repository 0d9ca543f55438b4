# Which cluster a read replica follows

**Status:** replaced in part by [each founding's list](listing-replaced-clusters.md). Names and addresses are still needed, but no longer suffice.

## The problem

A read replica concluded that its cluster had been founded again when more strangers than voters answered a search. Paused voters counted as none. With one retired
seed that hosted another store, pausing the voters made it answer linearizable reads with that store's data: against 16c61bb the test fails within 3 s. A wiped
read replica did the same, as it took the cluster of its first upstream.

## Options

| Evidence that the cluster was replaced | Verdict |
|---|---|
| None: an operator always moves the directory away | Safe, but a restore would need a visit to every read replica, where the manual promises none |
| The new cluster names the old as its origin | A staging copy of a backup has that origin too. A second restore from one backup does not, nor does a founder of the first release say |
| Most seeds answer for another cluster | Seeds are the addresses that go stale |
| **One other cluster answers at most of the last known voters' addresses, under those voters' names** | Chosen. It shows that the voters are not there, and every release answers the question |

It also requires that no replica of its own cluster was found current. In any other case it refuses requests and logs what to do.

A replica with no file has only its seeds. It joins the cluster that most of them belong to, counting a seed that is down if a voter lists it.

Left open: a store that really does take over most of the addresses and names cannot be told from a restore. Clients of those addresses reach it too.

## IDs

Copies of one disk shared an ID, took each other for a loop, and so could not feed each other. An ID derived from the advertised URL would be stable, but copies in containers
can advertise the same one. A read replica promises nothing under its ID, so it draws a new one at each start. Members now always get a metric label, since restarts would use them up.
