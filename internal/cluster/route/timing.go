package route

import "time"

const (
	// retryPause spaces the attempts at a leader that has refused or cannot be reached.
	retryPause = 10 * time.Millisecond
	// failurePause spaces those at one that is overloaded, and the rounds of the relays.
	failurePause = 50 * time.Millisecond
	// relayAfter outlasts the time that peers need to report that they have lost the leader too.
	relayAfter = 300 * time.Millisecond
	// relayMemory is how long a relay that has answered stays the preferred way.
	relayMemory = 3 * time.Second
	// answerMemory is how long a lane's last answer says how long the next will take.
	answerMemory = 10 * time.Second
)
