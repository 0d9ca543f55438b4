package replica

import "time"

const (
	// handOverTimeout and settleTimeout bound what a replica adds to its own shutdown.
	handOverTimeout = 2 * time.Second
	settleTimeout   = 2 * time.Second
	// handOverTrips round trips are added to each: the successor catches up, is elected and commits.
	handOverTrips = 3
	// longestHandOverSyncs is the most that slow disks add to the first. It counts towards jobTimeout.
	longestHandOverSyncs = 8 * time.Second
	// jobTimeout is how long a job can put off a shutdown. With the other limits, round trips of 600 ms
	// and a last flush, all of it then fits in the 30 s that Kubernetes allows.
	jobTimeout = 15 * time.Second
	// giveBackTime leaves the last 3 s of the clients' grace for the log to prove that their writes had no effect.
	giveBackTime = jobTimeout + 2*time.Second
	// lingerTime outlasts the 5 s for which npm's etcd3 shuns an endpoint. It counts towards jobTimeout.
	lingerTime = 6 * time.Second
	// resignBeats heartbeats carry an outvoted replica's hash to the others before it stops, so that they report it too.
	resignBeats = 3
	// keyCountAge is how long a count of the keys is kept, since the status page gathers all metrics several times a second.
	keyCountAge = 5 * time.Second
)
