package etcd

import "time"

// For changes.go.
const (
	// A member has stalled if it sends nothing of what it owes for stallTime. A pass may bring next to nothing for passSilence.
	stallTime   = time.Second
	passSilence = 30 * time.Second
)

// For clients.go.
const (
	// readingLimit is how long calls may be held back while etcd's metrics are read.
	readingLimit = time.Second
	// stragglerLimit outlasts a call whose proposal etcd has dropped in an election, and which ends only at its timeout.
	stragglerLimit = 10 * time.Second
)

// For etcd.go.
const (
	// greetingLimit is how long a member has to say who it is, and loginLimit to check a password.
	greetingLimit = 2 * time.Second
	loginLimit    = 10 * time.Second
	// historyLimit is how long it has to show that it has not gone back.
	historyLimit = 2 * time.Second
	// memberPause follows when no member has answered. After memberTimeout a call is not sent.
	memberPause   = 20 * time.Millisecond
	memberTimeout = time.Second
)

// For keys.go.
const (
	// snapshotSilence is how long a snapshot may make no progress.
	snapshotSilence = 10 * time.Second
)

// For process.go.
const (
	// processLimit is how long a member has to say when it started.
	processLimit = 500 * time.Millisecond
)

// For size.go.
const (
	// trialsLimit is how long a member has to take or refuse all the trial requests.
	trialsLimit = 30 * time.Second
)

// For renew.go.
const (
	// overduePause is how long a keep-alive goes unanswered before etcd is asked whether its lease is overdue.
	overduePause = 100 * time.Millisecond
	// darkPause is how long a batch goes unanswered before it is sent to every member. From then on, each member is
	// asked for its leader after every leaderPause.
	darkPause   = 300 * time.Millisecond
	leaderPause = 50 * time.Millisecond
)
