package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

const progressInterval = 2 * time.Second

// showProgress says how far long work has come, until stop is called. It calls describe on another goroutine.
func showProgress(ctx context.Context, describe func() string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var showing sync.WaitGroup
	showing.Go(func() {
		for began := time.Now(); wait.Sleep(ctx, progressInterval); {
			fmt.Fprintf(os.Stderr, "%v: %s\n", time.Since(began).Round(time.Second), describe())
		}
	})
	return func() {
		cancel()
		showing.Wait()
	}
}
