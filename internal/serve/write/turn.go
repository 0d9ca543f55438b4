package write

import (
	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/serve/fair"
)

func (p *Path) newQueue() *fair.Queue[write] {
	return fair.New(fair.Options[write]{
		Life: p.opts.Forwarder.Life, Throttle: p.opts.Throttle, WriteTime: p.opts.WriteTime, InJob: p.job.running,
		Accompanied: p.accompanied, Pass: p.pass, Refuse: p.refuse, Delayed: p.opts.Delayed,
	})
}

// enqueue puts a client's write into the next batch, once it is its turn.
func (p *Path) enqueue(pace batch.Pace, user string, w write) {
	ticket, verdict := p.queue.Enter(fair.Request{User: user, Bytes: len(w.command), Grows: w.grows()}, w)
	switch verdict {
	case fair.Passes:
		w.ticket = ticket
		p.batches.Add(pace, w)
	case fair.Refused:
		p.refuse([]write{w}, refusal.Flood)
	case fair.Waits:
	}
}

func (p *Path) accompanied(user string, w write) bool {
	credential, err := w.command.Credential()
	return err == nil && p.opts.Accompanied(user, credential)
}

func (p *Path) pass(turns []fair.Turn[write]) {
	writes := make([]write, len(turns))
	for i, turn := range turns {
		writes[i] = turn.Write
		writes[i].ticket, writes[i].waited = turn.Ticket, batch.WaitOf(turn.Waited)
	}
	p.batches.Add(batch.Prompt, writes...)
}

func (p *Path) refuse(writes []write, reason refusal.Overload) {
	if reason == refusal.Throttle {
		p.opts.Throttled.Add(float64(len(writes)))
	}
	(&delivery{Path: p}).fail(writes, refusal.TooManyOf(reason, len(writes)))
}
