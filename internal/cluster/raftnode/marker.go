package raftnode

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/wait"
)

// marker syncs the log's mark, without which a lost batch passes for a torn one, and holds back messages until then.
// It works beside the writer's next sync, so that no batch waits for the mark of the one before.
// Its methods, but for run and mark, are called inside drive.
type marker struct {
	node *Node
	wake wait.Signal
	gate
	// due fires once a batch that nobody awaits has been unmarked for markDelay, and timed is set until then.
	due   *time.Timer
	timed bool
}

func newMarker(n *Node) *marker {
	m := &marker{node: n, wake: wait.NewSignal(), due: time.NewTimer(markDelay)}
	m.due.Stop()
	return m
}

// markSoon takes a batch that has been synced. If it is awaited, later messages wait for its mark.
func (m *marker) markSoon(awaited bool) {
	if awaited {
		m.dirty = true
		m.wake.Raise()
	} else if !m.timed {
		m.timed = true
		m.due.Reset(markDelay)
	}
}

// afterMark sends messages once every awaited mark is durable.
func (m *marker) afterMark(messages []*raftpb.Message) { m.send(m.pass(messages)) }

func (m *marker) send(messages []*raftpb.Message) {
	for _, message := range messages {
		m.node.send(message)
	}
}

func (m *marker) run() {
	defer m.due.Stop()
	for {
		select {
		case <-m.node.ctx.Done():
			return
		case <-m.wake:
		case <-m.due.C:
		}
		if err := m.mark(); err != nil {
			m.node.stop(fmt.Errorf("write the log: %w", err))
			return
		}
	}
}

func (m *marker) mark() error {
	n, awaited := m.node, false
	n.drive(func() {
		awaited, m.timed = m.begin(), false
		m.due.Stop()
	})
	marked := n.Health.Marking()
	err := n.Store.Log.Mark()
	if marked(); err == nil && awaited {
		n.drive(func() { m.send(m.end()) })
	}
	return err
}
