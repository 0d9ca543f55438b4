//go:build !crashpoints

package main

import "github.com/swapline/swapline/internal/lab/torture"

// ownDisks returns plain directories, as a release build cannot simulate a disk.
func ownDisks(torture.Options) (torture.Disks, error) { return torture.PlainDisks{}, nil }
