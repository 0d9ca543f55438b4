package watchpeer

import "time"

const (
	// A lender sends an empty frame every linePulse while it works, so a borrower can leave one that is silent for lineSilence.
	linePulse   = 250 * time.Millisecond
	lineSilence = time.Second
	// A borrower closes a line that it has not used for lineIdle.
	lineIdle = 2 * time.Second
	// lineStuck ends a line whose borrower takes no excerpt, or asks for nothing, in that time.
	lineStuck = 30 * time.Second
	// excerptLimit allows a whole excerpt to share a slow link with the file.
	excerptLimit = 5 * time.Second
)
