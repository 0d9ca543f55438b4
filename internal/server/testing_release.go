//go:build !crashpoints

package server

import "github.com/swapline/swapline/internal/replica"

func tuneForTests(*replica.Config) {}
