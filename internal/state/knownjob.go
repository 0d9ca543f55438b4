package state

// This file keeps a job's request in memory, decoded. Only time depends on that.

import (
	"bytes"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A knownJob is never changed.
type knownJob struct {
	command []byte
	request proto.Message // an expiry has none
	mark    bookmark
}

// lastJob spares each step the decoding of a huge transaction and a walk of it, which take longer than the step.
var lastJob atomic.Pointer[knownJob]

// recallJob returns the job's command, with the last bookmark of any job that has that command.
func recallJob(r backend.Reader) (e envelope, known *knownJob, _ error) {
	stored, err := r.Get(schema.MetaBucket, schema.JobKey)
	if err != nil {
		return e, nil, err
	}
	e, err = Command(stored).open()
	if known = lastJob.Load(); known != nil && bytes.Equal(known.command, stored) {
		return e, known, nil
	}
	if known = (&knownJob{command: stored}); err == nil && e.kind != kindExpire {
		known.request, err = e.sharedRequest()
	}
	if err != nil {
		return e, nil, schema.Damaged("malformed job")
	}
	lastJob.Store(known)
	return e, known, nil
}

type preparedTxn struct {
	body    []byte
	request proto.Message
}

var prepared atomic.Pointer[preparedTxn]

// Prepare decodes a transaction that is about to begin a job, and keeps it until forget.
// So no keep-alive waits for that at the leader's applier.
func (c Command) Prepare() (forget func()) {
	if e, err := c.openBody(); err == nil && e.kind == kindTxn && c[2]&flagJob != 0 {
		if req, err := e.jobRequest(); err == nil {
			txn := &preparedTxn{e.body, req}
			prepared.Store(txn)
			return func() { prepared.CompareAndSwap(txn, nil) }
		}
	}
	return func() {}
}

// jobRequest returns a request that outlasts its command, and must not be changed.
func (e envelope) jobRequest() (proto.Message, error) {
	if txn := prepared.Load(); txn != nil && e.kind == kindTxn && bytes.Equal(txn.body, e.body) {
		return txn.request, nil
	}
	e.body = bytes.Clone(e.body)
	return e.sharedRequest()
}
