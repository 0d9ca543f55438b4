package fork

import "time"

const (
	// An exchange of sides is answered at once, perhaps on a new connection.
	exchangeTimeout = 500 * time.Millisecond
	exchangeTrips   = 4
	// patrolInterval is how often the addresses that only the settings name are examined.
	patrolInterval = 5 * time.Second
	// reminderInterval is how often the log names a standoff that lasts.
	reminderInterval = 10 * time.Second
	// resumePoll is how often a member in a standoff looks for an operator's word.
	resumePoll = 100 * time.Millisecond
)
