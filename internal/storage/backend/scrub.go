package backend

// The scrub reads the live file over and over, so that damage to entries that
// nobody reads is found while other replicas still have them. It also adds up
// their checksums, which finds a lost write within two passes.
//
// The flusher takes its steps, each on the newest commit, so it pins nothing.

// scrubStep, with limits.scrubEvery, reads 8 GB in about an hour and costs a
// fifth of a percent of a core.
const scrubStep = 8 << 20

// A partialDigest is the sum of the checksums of the entries before a position.
// Each commit corrects it for the entries that it changes there.
type partialDigest struct {
	before position
	sum    uint64
}

// scrub takes one step.
func (g *generation) scrub() (err error) {
	defer g.file.report(&err)
	done := &g.file.scrubbed
	done.before, err = g.base.readFrom(done.before, g.handle.limits.scrubBytes, func(c *cursor) { done.sum += uint64(c.sum) })
	if err != nil || !done.before.atEnd() {
		return err
	}
	if done.sum != g.base.header.Digest {
		return errWrongDigest
	}
	*done = partialDigest{}
	return nil
}
