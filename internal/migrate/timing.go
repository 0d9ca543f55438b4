package migrate

import "time"

// For accounts.go.
const (
	// permissionsLimit is how long reading every user and role may take. Each is a commit of etcd's.
	permissionsLimit = time.Minute
)

// For cut.go.
const (
	// quietTime is for how long etcd must have had no other client.
	quietTime = 2 * time.Second
)

// For doubt.go and trust.go.
const (
	// doubtPause lies between two looks at whether a comparison has ended, and trustPause between two at etcd's processes.
	doubtPause = 10 * time.Millisecond
	trustPause = 10 * time.Second
	// A rollback with memory to within markPause of the copy's last change can pass for none.
	markPause = 200 * time.Millisecond
)

// For follow.go.
const (
	// copyPause keeps a copy that cannot succeed from fetching one snapshot after another. It doubles up to longestCopyPause.
	copyPause        = 250 * time.Millisecond
	longestCopyPause = time.Minute
)

// For forward.go.
const (
	// deletionsLimit is how long a batch of keep-alives waits for the copy, if one of its leases has ended.
	deletionsLimit = 200 * time.Millisecond
)

// For login.go.
const (
	// passwordsLimit is how long a login waits for its replica's file, before it goes the way of a read.
	passwordsLimit = 100 * time.Millisecond
	// cutOffLimit is how long it waits for the leader at a replica whose clients would do better at another.
	cutOffLimit = 200 * time.Millisecond
)

// For migrate.go.
const (
	// pollPause is the least time between two looks at what etcd has no watch for. A look
	// may take lookLimit, and is followed by a rest of restFactor times its length, up to longestRest.
	pollPause   = 200 * time.Millisecond
	lookLimit   = 5 * time.Second
	restFactor  = 4
	longestRest = 2 * time.Second
	// retryPause follows a step that has failed.
	retryPause = 50 * time.Millisecond
)

// For order.go.
const (
	// LongestPause is the most that a cut may be given. Writes that wait for it are refused soon after.
	LongestPause = 5 * time.Second
)

// For progress.go.
const (
	// A problem is logged again after logPause.
	logPause = 30 * time.Second
	// A watch that works again says so only with its next change. Without one, its problem is forgotten after problemMemory.
	problemMemory = 2 * lookLimit
)

// For reach.go.
const (
	// reachLimit is how long etcd has to answer a voter. A leader that gets no answer twice gives way to one that does.
	reachLimit = time.Second
	// longestReachPause is the most time between two probes by a voter that has waived its priority.
	longestReachPause = time.Minute
)

// For rights.go.
const (
	// stampSpacing lies between two questions for etcd's stamp that are under way together. One is repeated after firstStampLimit.
	stampSpacing    = 2 * time.Millisecond
	firstStampLimit = 1500 * time.Millisecond
)

// For router.go.
const (
	// keepUpLimit is how far behind etcd a voter may be, and still note the time of its revision.
	keepUpLimit = 500 * time.Millisecond
)
