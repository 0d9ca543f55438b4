//go:build packall

package raftnode

// packsOnLoopback lets a test on one machine reach the form in which entries go between machines.
const packsOnLoopback = true
