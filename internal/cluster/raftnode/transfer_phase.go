package raftnode

import (
	"fmt"
	"slices"
)

// phase is how far a file has come. At most one is on its way at a time.
type phase int

const (
	// idle needs no file.
	idle phase = iota
	// fetching has a goroutine that tries one donor after another.
	fetching
	// staged has a verified file, which waits for raft's answer.
	staged
	// accepted has raft's order to store the file, which waits for the log's writer. Appends wait from here on.
	accepted
	// swapping lasts until the writer has made the file durable and the applier has published it.
	swapping
	// replaying lasts until the log has caught up with the peers'.
	replaying
)

var phases = [...]struct {
	name string
	next []phase
}{
	idle:      {"idle", []phase{fetching}},
	fetching:  {"fetching", []phase{staged, idle}}, // a new leader may have the entries after all
	staged:    {"staged", []phase{accepted, idle}}, // or raft may have got past the file
	accepted:  {"accepted", []phase{swapping}},     // raft already counts on the file, so there is no way back
	swapping:  {"swapping", []phase{replaying}},
	replaying: {"replaying", []phase{idle, fetching}}, // the log may be trimmed past it again
}

func (p phase) String() string { return phases[p].name }

// enter is the only way in which a transfer's phase and file change.
func (ts *transfers) enter(next phase, file *fetchedFile) {
	if !slices.Contains(phases[ts.phase].next, next) {
		panic(fmt.Sprintf("a transfer went from %v to %v", ts.phase, next))
	}
	if hasFile := next == staged || next == accepted || next == swapping; hasFile != (file != nil) {
		panic(fmt.Sprintf("a transfer is %v, and its file is %v", next, file))
	}
	ts.phase, ts.file = next, file
}

// busy reports whether a file is on its way.
func (ts *transfers) busy() bool { return ts.phase != idle && ts.phase != replaying }

// holdsAppends reports whether raft has moved on to a file that the log has yet to follow.
func (ts *transfers) holdsAppends() bool { return ts.phase == accepted || ts.phase == swapping }
