package members

import "time"

const (
	// A member counts as unreachable after askTimeout, plus the askTrips round trips of a call on a new connection.
	askTimeout = 750 * time.Millisecond
	askTrips   = 4
	// farewellPause lets a removed member's last replies leave.
	farewellPause = 200 * time.Millisecond
	// searchElections is how many election timeouts a change looks for a leader that takes it.
	searchElections = 3
)
