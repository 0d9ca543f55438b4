package write

import "time"

// A pace holds clients' writes to the leader's limit, while it has one for a member that cannot catch up otherwise.
// It is used under the window's lock.
type pace struct {
	// limit is [Options.WriteLimit].
	limit func() int64
	// rate is the limit at the last look, and shut says whether writes have to wait, as they do until opens.
	rate  int64
	shut  bool
	opens time.Time
}

// look brings rate and shut up to date.
func (p *pace) look() {
	if p.limit != nil {
		p.rate = p.limit()
	}
	p.shut = p.rate != 0 && time.Now().Before(p.opens)
}

// charge has later writes wait for as long as these bytes take.
func (p *pace) charge(bytes int64) {
	if p.rate == 0 || bytes == 0 {
		return
	}
	now := time.Now()
	if earliest := now.Add(-paceSlack); p.opens.Before(earliest) {
		p.opens = earliest
	}
	p.opens = p.opens.Add(min(time.Duration(bytes)*time.Second/time.Duration(p.rate), longestPace))
	p.shut = now.Before(p.opens)
}

// pacedBytes returns what a write counts against the limit. Grants, renewals and our own commands count nothing.
func pacedBytes(w *write) int64 {
	if w.lane != ordinary || w.source != client && w.source != relayed {
		return 0
	}
	return int64(len(w.logged()))
}

const (
	// paceSlack makes up for a poll that is late.
	paceSlack = 10 * flushPoll
	// longestPace keeps one large piece from having those behind it refused.
	longestPace = windowTimeout / 3
)
