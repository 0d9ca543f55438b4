package ledger

// Every replica can give the reply to any recent stamped command, since its sender cannot know beforehand
// that it will miss the entry. A reply that needs reading is kept as a recipe, and read only if it is asked for.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// repliesBytes holds some 30,000 recipes. A memory limit makes it less.
	repliesBytes  = 16 << 20
	replyOverhead = 96
	// replyLifetime outlasts a write's time limit, and that for fetching its reply.
	replyLifetime = 15 * time.Second
	// Replies whose history is being compacted are read for rescueTime at most, since
	// that pins a view, and until they take one part in rescueShare of repliesBytes.
	rescueTime  = time.Second
	rescueShare = 2
)

// A reply is the result of a stamped command, if that is not plain.
type reply struct {
	index, batch uint64
	at           time.Time
	// At most one of these is set, and neither once the history is gone.
	encoded []byte
	recipe  *state.Recipe
}

func (r *reply) bytes() int64 {
	if r.recipe != nil {
		return replyOverhead + r.recipe.Bytes
	}
	return replyOverhead + int64(cap(r.encoded))
}

// replies are the latest, in the log's order.
type replies struct {
	all   []reply
	bytes int64
}

func (rs *replies) search(index uint64) (place int, found bool) {
	if len(rs.all) == 0 || rs.all[len(rs.all)-1].index < index {
		return len(rs.all), false
	}
	return slices.BinarySearchFunc(rs.all, index, func(r reply, index uint64) int { return cmp.Compare(r.index, index) })
}

// find returns an empty reply if there is none.
func (rs *replies) find(batch, index uint64) reply {
	if i, found := rs.search(index); found && rs.all[i].batch == batch {
		return rs.all[i]
	}
	return reply{}
}

func (rs *replies) add(r reply) {
	i, _ := rs.search(r.index) // a job's comes after those of the commands between its steps
	rs.all, rs.bytes = slices.Insert(rs.all, i, r), rs.bytes+r.bytes()
}

// replace changes a reply's form, if it is still kept.
func (rs *replies) replace(r reply) {
	if i, found := rs.search(r.index); found && rs.all[i].batch == r.batch {
		rs.bytes += r.bytes() - rs.all[i].bytes()
		rs.all[i] = r
	}
}

func (rs *replies) trim(now time.Time) {
	for len(rs.all) > 0 && (rs.bytes > memory.Budget(repliesBytes) || now.Sub(rs.all[0].at) > replyLifetime) {
		rs.bytes -= rs.all[0].bytes()
		if rs.all[0], rs.all = (reply{}), rs.all[1:]; len(rs.all) == 0 {
			rs.all = nil
		}
	}
}

// Recall returns the result of a batch's command, if that is not plain and can still be had. The caller must finish or discard it.
func (l *Ledger) Recall(batch, index uint64) (result state.Result, ok bool) {
	r := l.findReply(batch, index)
	if r.recipe == nil {
		err := result.UnmarshalBinary(r.encoded)
		return result, err == nil
	}
	view := l.Pin()
	defer view.Release()
	return r.recipe.From(view)
}

func (l *Ledger) findReply(batch, index uint64) reply {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.replies.find(batch, index)
}

// restoreReply gives a write that has come again the reply of its first copy, if that
// was read before a compaction took its history.
func (l *Ledger) restoreReply(result *state.Result, first uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var kept state.Result
	i, found := l.replies.search(first)
	if found && kept.UnmarshalBinary(l.replies.all[i].encoded) == nil && kept.Err == nil {
		*result = state.Result{Index: result.Index, Revision: result.Revision, Reply: kept.Reply}
	}
}

// Compacting must be called before a higher floor is published. It has the replies read whose history that takes away.
func (l *Ledger) Compacting(floor int64) {
	var doomed []reply
	l.mu.Lock()
	defer l.mu.Unlock()
	l.replies.trim(time.Now())
	for i := range l.replies.all {
		if r := &l.replies.all[i]; r.recipe != nil && r.recipe.Oldest < floor {
			doomed = append(doomed, *r)
			l.replies.bytes, r.recipe = l.replies.bytes-r.recipe.Bytes, nil
		}
	}
	if len(doomed) > 0 {
		go l.rescue(l.Pin(), doomed)
	}
}

// rescue reads the newest first, since older ones have most likely arrived.
func (l *Ledger) rescue(view *backend.View, doomed []reply) {
	defer view.Release()
	ctx, cancel := context.WithTimeout(context.Background(), rescueTime)
	defer cancel()
	room := int(memory.Budget(repliesBytes) / rescueShare)
	for _, r := range slices.Backward(doomed) {
		if room <= 0 || ctx.Err() != nil {
			return
		}
		result, ok := r.recipe.From(view)
		if !ok {
			continue
		}
		encoded, err := result.FinishWithin(ctx, room).AppendBinary(nil)
		if result.Discard(); err == nil {
			r.encoded, r.recipe, room = encoded, nil, room-cap(encoded)
			l.mu.Lock()
			l.replies.replace(r)
			l.mu.Unlock()
		}
	}
}
