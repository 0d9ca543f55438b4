package store

import (
	"context"
	"fmt"

	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/wait"
)

// logScrubStep, with logScrubInterval, reads the longest log that is kept by default in under 20 minutes.
const logScrubStep = 2 << 20

// ScrubLog reads the log from the disk over and over, and returns any damage while other replicas still have the entries.
// A voter only reports it while a majority needs that voter. It could not heal, and it may never need the entry before that is trimmed.
func (s *Store) ScrubLog(ctx context.Context, needed func() bool) (err error) {
	reminders := rate.Sometimes{Interval: damageReminder}
	for next := uint64(0); wait.Beat(ctx, logScrubInterval); {
		if next, err = s.Log.Scrub(next, logScrubStep); err == nil {
			continue
		}
		if !needed() {
			return fmt.Errorf("scrub the log: %w", err)
		}
		reminders.Do(func() {
			s.logger.Error("the log is damaged, so the next start may distrust this disk: take a backup now", "error", err)
		})
	}
	return nil
}
