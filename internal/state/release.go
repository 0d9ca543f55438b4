package state

import "github.com/swapline/swapline/internal/state/schema"

// Release encodes the entry that lets members publish the long command at an index,
// once it is committed (see raftnode/barrier.go). Applying it changes nothing.
func Release(index uint64) Command {
	return schema.AppendInt(envelope{kind: kindRelease, credential: Server}.seal(9), int64(index))
}

// Releases reports whether c was made by [Release], for that index or a later one.
func (c Command) Releases(index uint64) bool {
	if len(c) < commandPrefix || kind(c[1]) != kindRelease {
		return false
	}
	e, err := c.open()
	d := schema.Decoder{Rest: e.body}
	return err == nil && d.Uint() >= index
}
