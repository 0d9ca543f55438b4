package memory

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// ClientBytes is the size of a replica's Pool, before Budget fits it to the process.
	ClientBytes = 384 << 20
	// Allowance is what an account may hold even when the pool is spent.
	Allowance = 16 << 10
	// passingBytes is the most that may be taken ahead of those who wait.
	passingBytes = 64 << 10
	// usherPeriod is how often the pool is tried for those who wait. Giving
	// bytes back wakes nobody, so it costs one atomic addition.
	usherPeriod = time.Millisecond
)

// ErrShort means that the pool had no room in time.
var ErrShort = errors.New("too little memory")

// A Pool is the one budget for all that clients can make a replica hold.
//
// An account may grow only while it would leave as much free as it then holds.
// So one alone gets half of the pool, and n that are greedy get 1/(n+1) each and
// leave the same to a newcomer. Whoever is turned away would hold more than is left.
// Work that can wait also leaves the last quarter to work that cannot.
type Pool struct {
	size int64
	used atomic.Int64

	// oversize is held by the one Claim that has outgrown the pool.
	oversize       chan struct{}
	oversizeWanted atomic.Int32
	aside          atomic.Int64 // the bytes of the claims that have stepped aside

	mu      sync.Mutex
	waiting []*waiter // in order of arrival; an usher runs while there are any
}

// NewPool returns a pool of that many bytes.
func NewPool(size int64) *Pool { return &Pool{size: size, oversize: make(chan struct{}, 1)} }

// Used returns the bytes that all accounts hold.
func (p *Pool) Used() int64 { return p.used.Load() }

// Short reports whether those who sit on bytes without using them should lose them.
func (p *Pool) Short() bool { return p.Used() > p.size/2 }

// OversizeWanted reports the same of whoever has the oversize Claim.
func (p *Pool) OversizeWanted() bool { return p.oversizeWanted.Load() > 0 }

// Portion returns how much to take at a time, for work that can go in steps of
// any size. It is a power of two from least to most, and shrinks as the pool fills.
func (p *Pool) Portion(least, most int) int {
	const takers = 128
	fair := max((p.size/4-p.Used())/takers, 1)
	return min(max(1<<(bits.Len64(uint64(fair))-1), least), most)
}

// An Account is the bytes that one holder, such as a connection, has from a pool.
// It is safe for concurrent use.
type Account struct {
	pool *Pool
	held atomic.Int64
	// borrowed is what shared accounts hold for this one's holder.
	borrowed atomic.Int64
}

// NewAccount returns an empty account. It needs no closing once it is empty again.
func (p *Pool) NewAccount() *Account { return &Account{pool: p} }

// Add charges bytes that cannot be refused, or gives bytes back if n is negative.
func (a *Account) Add(n int64) {
	a.held.Add(n)
	a.pool.used.Add(n)
}

// Affords reports whether Try would succeed.
func (a *Account) Affords(n int64) bool {
	held := a.held.Load() + n
	return held <= Allowance || fair(held, a.pool.size-a.pool.Used()-n) // most calls leave the shared count alone
}

func fair(held, free int64) bool { return held <= max(free, Allowance) }

// Try charges n bytes if they are within the account's share.
func (a *Account) Try(n int64) bool { return a.tryWithin(n, a.pool.size) }

func (a *Account) tryWithin(n, size int64) bool {
	if !fair(a.held.Load()+n, size-a.pool.Used()-n) {
		return false
	}
	a.held.Add(n)
	if used := a.pool.used.Add(n); fair(a.held.Load(), size-used) { // whoever adds last sees all of both
		return true
	}
	a.Add(-n) // another came first
	return false
}

// TryFor is Try on an account that many share, for one of them. Within it the pool's rule holds again: the borrower
// must leave the account as much room to grow as it had borrowed. A nil borrower is held only to the account's share.
func (a *Account) TryFor(borrower *Account, n int64) bool {
	if borrower == nil {
		return a.Try(n)
	}
	room := (a.pool.size-a.pool.Used()-a.held.Load())/2 - n
	if !fair(borrower.borrowed.Load(), room) || !a.Try(n) {
		return false
	}
	borrower.borrowed.Add(n)
	return true
}

// AddFor is Add for a borrower, which may be nil.
func (a *Account) AddFor(borrower *Account, n int64) {
	if a.Add(n); borrower != nil {
		borrower.borrowed.Add(n)
	}
}

// BorrowsMuch reports whether shared accounts hold a sizeable part of the pool for this one, which may be nil.
func (a *Account) BorrowsMuch() bool {
	const share = 32
	return a != nil && a.borrowed.Load() > a.pool.size/share
}

func (p *Pool) bulkSize() int64 { return p.size - p.size/4 }

type waiter struct {
	account *Account
	bytes   int64
	granted chan struct{}
	left    bool // under Pool.mu
}

// Wait charges n bytes once they are within the account's share. It gives ErrShort
// if ctx ends first. The caller must hold nothing that it would give back only after this.
func (a *Account) Wait(ctx context.Context, n int64) error {
	_, err := a.waitOrTake(ctx, n, nil)
	return err
}

// waitOrTake is Wait, but takes a place in a channel instead, and charges nothing, if that comes first.
func (a *Account) waitOrTake(ctx context.Context, n int64, place chan struct{}) (took bool, _ error) {
	p := a.pool
	p.mu.Lock()
	if (len(p.waiting) == 0 || n <= passingBytes) && a.tryWithin(n, p.bulkSize()) {
		p.mu.Unlock()
		return false, nil
	}
	w := &waiter{account: a, bytes: n, granted: make(chan struct{})}
	if p.waiting = append(p.waiting, w); len(p.waiting) == 1 {
		go p.usher()
	}
	p.mu.Unlock()
	select {
	case <-w.granted:
		return false, nil
	case place <- struct{}{}:
		took = true
	case <-ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-w.granted:
		if took {
			<-place
		}
		return false, nil
	default:
	}
	if w.left = true; !took {
		return false, ErrShort
	}
	return true, nil
}

// usher serves those who wait, the oldest first among those that fit.
func (p *Pool) usher() {
	for more := true; more; {
		time.Sleep(usherPeriod)
		p.mu.Lock()
		p.waiting = slices.DeleteFunc(p.waiting, func(w *waiter) bool {
			if !w.left && w.account.tryWithin(w.bytes, p.bulkSize()) {
				close(w.granted)
				return true
			}
			return w.left
		})
		more = len(p.waiting) > 0
		p.mu.Unlock()
	}
}
