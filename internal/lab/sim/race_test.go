//go:build race

package sim

// The race detector makes a seed ten times as slow.
const fixedSeeds = "1-2"
