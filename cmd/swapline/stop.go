package main

import (
	"context"
	"fmt"
	"time"
)

// stopLimit is just under the 30 s after which supervisors kill a process.
const stopLimit = 29 * time.Second

// stopInTime returns at most stopLimit after ctx has ended. To exit while run goes on is as safe as any crash.
func stopInTime(ctx context.Context, run func(context.Context) error) error {
	ended := make(chan error, 1)
	go func() { ended <- run(ctx) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(stopLimit):
		return fmt.Errorf("gave up a clean stop after %v, which loses no write: check whether the disk is slow", stopLimit)
	}
}
