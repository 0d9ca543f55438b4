// Package activity tells operators who is doing what: in the log, and in a tally of the busiest clients.
//
// Invariants:
//
//  1. Nothing here waits for the log's reader, and nothing grows with the load.
//  2. Of a request, only names and the starts of keys are shown: never a value, a password or a token.
package activity

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

// window is the time for which each topic has its allowance of lines.
const window = 10 * time.Second

// A Topic has an allowance of its own, so that a flood of one kind hides no other.
type Topic int

// The topics.
const (
	Members Topic = iota
	Accounts
	Deletes
	Maintenance
	Slow
	Refused
	Rejected
	topicCount
)

var topics = [topicCount]struct {
	name      string
	level     slog.Level
	allowance int64
}{
	Members:     {"members", slog.LevelInfo, 100},
	Accounts:    {"users and roles", slog.LevelInfo, 2000},
	Deletes:     {"large deletes", slog.LevelInfo, 100},
	Maintenance: {"maintenance", slog.LevelInfo, 20},
	Slow:        {"slow calls", slog.LevelWarn, 20},
	Refused:     {"refused calls", slog.LevelWarn, 20},
	Rejected:    {"rejected calls", slog.LevelWarn, 20},
}

type line struct {
	level slog.Level
	at    time.Time
	text  string
	attrs []slog.Attr
}

// A Log writes a bounded number of lines on each topic, and says how many it left out.
type Log struct {
	logger *slog.Logger
	lines  chan line
	counts [topicCount]atomic.Int64 // of the lines asked for in this window
}

// NewLog returns a Log that writes nothing until Start is called.
func NewLog(logger *slog.Logger) *Log {
	var room int64
	for _, topic := range topics {
		room += topic.allowance
	}
	return &Log{logger: logger, lines: make(chan line, room)}
}

// Allows counts a line, and reports whether the caller should go on to Add it. It costs one atomic addition.
func (l *Log) Allows(topic Topic) bool { return l.counts[topic].Add(1) <= topics[topic].allowance }

// Add queues a line that was allowed.
func (l *Log) Add(topic Topic, text string, attrs ...slog.Attr) {
	select {
	case l.lines <- line{topics[topic].level, time.Now(), text, attrs}:
	default: // the logger is a whole window behind
	}
}

// Start writes lines until stop is called, which waits for the last.
func (l *Log) Start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		l.run(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}

// run writes lines until ctx ends, and then those that are queued. While there are none it has no timer.
func (l *Log) run(ctx context.Context) {
	var windowEnd <-chan time.Time
	for {
		select {
		case next := <-l.lines:
			l.write(ctx, next)
			if windowEnd == nil {
				windowEnd = time.After(window)
			}
		case <-windowEnd:
			windowEnd = nil
			l.endWindow()
		case <-ctx.Done():
			for len(l.lines) > 0 {
				l.write(ctx, <-l.lines)
			}
			l.endWindow()
			return
		}
	}
}

func (l *Log) write(ctx context.Context, next line) {
	if l.logger.Enabled(ctx, next.level) {
		record := slog.NewRecord(next.at, next.level, next.text, 0)
		record.AddAttrs(next.attrs...)
		_ = l.logger.Handler().Handle(ctx, record) // there is nowhere to report a failure
	}
}

func (l *Log) endWindow() {
	for i, topic := range topics {
		if over := l.counts[i].Swap(0) - topic.allowance; over > 0 {
			l.logger.Warn("left lines out of the log", "topic", topic.name, "lines", over)
		}
	}
}
