package state

import (
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/storage/backend"
)

// A Handover is the applier's side of unfinished results. It gives each its view, and
// takes the result of a job's last step to the entry that began it. The zero value is ready for use.
type Handover struct{ awaited []*awaitedJob }

// Published must be called with each batch's view, before its results are passed on.
// In a batch, no compaction may follow another command.
func (h *Handover) Published(view *backend.View, fx *Effects, results []Result) {
	for _, r := range results {
		if r.job != nil {
			h.awaited = append(h.awaited, r.job)
		} else if r.unread != nil {
			r.unread.pin(view)
		}
	}
	for _, ended := range fx.endedJobs {
		if len(h.awaited) > 0 && h.awaited[0].id == ended.id {
			if ended.result.unread != nil {
				ended.result.unread.pin(view)
			}
			h.endFirst(ended.result)
		}
	}
}

// Swapped must be called with the view of each file that is installed.
func (h *Handover) Swapped(view *backend.View) {
	id, _ := JobIn(view) // after an error, too, the outcome is unknown
	if len(h.awaited) > 0 && h.awaited[0].id != id {
		h.endFirst(Result{Err: rpctypes.ErrGRPCTimeout})
	}
}

func (h *Handover) endFirst(result Result) {
	h.awaited[0].end(result)
	h.awaited[0], h.awaited = nil, h.awaited[1:]
}

type endedJob struct {
	id     uint64
	result Result
}

// An awaitedJob is a job whose client waits on this replica.
type awaitedJob struct {
	id    uint64
	ended chan struct{}

	mu        sync.Mutex
	result    Result // set before ended is closed
	abandoned bool
}

func newAwaitedJob(id uint64) *awaitedJob { return &awaitedJob{id: id, ended: make(chan struct{})} }

func (j *awaitedJob) end(result Result) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.result = result; j.abandoned {
		result.Discard()
	}
	close(j.ended)
}

func (j *awaitedJob) abandon() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.abandoned = true
	j.result.Discard()
}
