package fork

import "time"

const (
	// An exchange of sides is answered at once, perhaps on a new connection.
	exchangeTimeout = 500 * time.Millisecond
	exchangeTrips   = 4
	// choiceTimeout covers an exchange and two commits.
	choiceTimeout = 3 * time.Second
	// reviewInterval is how often a replica with open marks looks for a choice, and one that is behind tests a peer again.
	reviewInterval = 100 * time.Millisecond
	// spreadInterval is how often a member passes its open marks on.
	spreadInterval = 500 * time.Millisecond
	// patrolInterval is how often the addresses that only the settings name are examined.
	patrolInterval = 5 * time.Second
	// rereadInterval is how often a quarantined disk is read again after the system has failed that.
	rereadInterval = 250 * time.Millisecond
	// reminderInterval is how often the log names a conflict that lasts.
	reminderInterval = 10 * time.Second
)
