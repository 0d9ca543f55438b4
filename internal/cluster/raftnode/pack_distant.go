//go:build !packall

package raftnode

// packsOnLoopback is false since nothing is gained there.
const packsOnLoopback = false
