package backend

import "context"

// These stand in until package snapshot and store.Open have been brought up to date.

// DefaultConvert is used if Options.Convert is not set.
var DefaultConvert func(*Conversion) error

// CheckAddressSpace has nothing to check, as no file is mapped.
func CheckAddressSpace(int64) error { return nil }

// Verify has nothing to do, as PiecesFrom checks what it sends.
func (c *Checkpoint) Verify(context.Context) error { return nil }

// Pieces is PiecesFrom the start.
func (c *Checkpoint) Pieces(ctx context.Context, send func(offset int64, piece []byte) error) error {
	return c.PiecesFrom(ctx, 0, send)
}
