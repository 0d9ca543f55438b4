package follow

import "time"

// For directions.go.
const (
	// directionGap lies between two searches at one downstream, which so take under a tenth of a small one's core.
	directionGap = 50 * time.Millisecond
	// directionsAhead is how far a burst of searches may run ahead of that, before they are rationed.
	directionsAhead = 5 * time.Second
)

// For follower.go.
const (
	// ReviewInterval is how often a read replica reviews its health: at each beat.
	ReviewInterval = beatInterval
	// A failed search is repeated after a random pause that grows between these.
	minSearchPause = 20 * time.Millisecond
	maxSearchPause = 400 * time.Millisecond
	// desperateAfter is how long a replica does without before it asks the leader.
	desperateAfter = 2 * time.Second
	// searchTrips round trips are allowed for moving to another upstream.
	searchTrips = 4
	// logInterval is how often the log is synced and trimmed. A read replica
	// promises nothing, so this only bounds the memory that the log holds.
	logInterval = 500 * time.Millisecond
	// complaintInterval keeps a search that fails again and again from filling the log.
	complaintInterval = time.Minute
)

// For guests.go.
const (
	// guestTime is how long a guest's place outlasts its appointment. It covers the pause and the next search.
	guestTime = 3 * time.Second
)

// For lag.go.
const (
	// lateAfter is the lag at which the reads that wait for a feed start to run out of time.
	lateAfter = 150 * time.Millisecond
)

// For protocol.go.
const (
	// An upstream sends a beat this often. After upstreamQuiet without a byte its
	// downstream looks for another, and after upstreamSilence leaves it anyway.
	beatInterval    = 200 * time.Millisecond
	upstreamQuiet   = 350 * time.Millisecond
	upstreamSilence = 2 * upstreamQuiet
	// A downstream answers this often while it reads, and is dropped after downstreamSilence.
	ackInterval       = time.Second
	downstreamSilence = 3 * time.Second
	// fetchSilence outlasts the gap between two pieces of the slowest transfer.
	fetchSilence = 15 * time.Second
	// handshakeTimeout, stretched by the round trips, covers a dial or a question that is answered at once.
	handshakeTimeout = 500 * time.Millisecond
	// leastStagger is the least that a search waits for one replica before it also
	// asks the next. Whatever silenced one upstream may have silenced several.
	leastStagger = 25 * time.Millisecond
)

// For review.go.
const (
	// A replica whose upstream is behind looks for another after this many
	// beats for each hop up to a voter. If the upstream itself is too slow, it also looks at once.
	staleBeats = 2
	// The pause between searches for a better place grows between these, since in a full tree there is none to find.
	minClimbInterval = 2 * time.Second
	maxClimbInterval = time.Minute
	// blockagePause lies between two looks at whether calls to the upstream fail.
	blockagePause = 500 * time.Millisecond
)

// For room.go.
const (
	// strainRest keeps others from climbing back into the places that a slow replica has just lost.
	strainRest = time.Minute
	// Replicas that wait for a file are given appointments this far apart, so a
	// crowd of three thousand asks a voter no more often than one of forty.
	appointmentGap  = 10 * time.Millisecond
	lastAppointment = 30 * time.Second
)

// For search.go.
const (
	// askTrips are the round trips of TCP, TLS, the hello and a question.
	askTrips = 4
)

// For session.go.
const (
	// failedFetchPause keeps a replica that cannot take a file from asking without end.
	failedFetchPause = time.Second
)

// For sifting.go.
const (
	// noticeTime is how long a partial replica that has lost its place is still fed. It looks for another at each beat.
	noticeTime = 2 * time.Second
)

// For zones.go.
const (
	// zoneTimeout is how long a replica waits for a busy donor in its own zone, before it takes a file from outside.
	zoneTimeout = time.Minute
)
