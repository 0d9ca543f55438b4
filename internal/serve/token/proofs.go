package token

// A token's proof ties it to the password that it was issued for. So a replica that has just started knows
// the password of a client that logs in again, and a fleet does not queue for bcrypt while its leases run out.
// Whoever has a proof and its key can test guesses just as quickly. So the keys are in no log entry, and not in the
// storage file, from which backups are made. Replicas pass them to each other, and a lost one costs only hashes.

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/wait"
)

const (
	proofKeyBytes = 32
	// mostProofKeys is ample, since a key is drawn only by a replica that has found none.
	mostProofKeys = 64
	// A proof starts with keyNameLength characters that name its key.
	keyNameLength = 8
	// foreignMark may follow it.
	foreignMark = "f"
	proofLength = keyNameLength + auth.ProofLength
)

// ProofOptions connects Proofs to its replica.
type ProofOptions struct {
	// Stored is what Store was last given.
	Stored []byte
	Store  func([]byte) error
	// Needed reports whether the cluster has logins.
	Needed func() bool
	// Ask has the other members, or a read replica's upstream, call [Proofs.Serve]. It passes on each reply as it comes.
	Ask    func(ctx context.Context, body []byte, take func([]byte))
	Logger *slog.Logger
}

// Proofs makes and checks the proofs in tokens. It is safe for concurrent use.
type Proofs struct {
	opts         ProofOptions
	ask, unsaved wait.Signal

	mu   sync.Mutex
	keys [][]byte // in order; the first makes new proofs
	// news is closed when a key has come, or the peers have been asked. asked is when they last were.
	news  chan struct{}
	asked time.Time
}

// NewProofs returns Proofs that neither shares nor stores a key until Run is called.
func NewProofs(opts ProofOptions) *Proofs {
	p := &Proofs{opts: opts, ask: wait.NewSignal(), unsaved: wait.NewSignal(), news: make(chan struct{})}
	p.merge(opts.Stored)
	return p
}

// Run shares and stores the keys until ctx ends.
func (p *Proofs) Run(ctx context.Context) {
	var storing sync.WaitGroup
	defer storing.Wait()
	storing.Go(func() { p.store(ctx) })
	for {
		select {
		case <-p.ask:
		case <-time.After(wait.UntilBeat(sharePeriod)):
			if !p.opts.Needed() {
				continue
			}
		case <-ctx.Done():
			return
		}
		p.opts.Ask(ctx, p.encode(), p.merge)
		p.mu.Lock()
		p.asked = time.Now()
		p.announce()
		p.mu.Unlock()
	}
}

func (p *Proofs) store(ctx context.Context) {
	for stored := p.opts.Stored; ; {
		select {
		case <-p.unsaved:
		case <-ctx.Done():
			return
		}
		keys := p.encode()
		if bytes.Equal(keys, stored) {
			continue
		}
		if err := p.opts.Store(keys); err != nil {
			p.opts.Logger.Warn("cannot store the keys that make logins quick after a restart; trying again", "error", err)
			wait.Sleep(ctx, sharePeriod)
			p.unsaved.Raise()
			continue
		}
		stored = keys
	}
}

// Serve takes a peer's keys, and answers with this replica's.
func (p *Proofs) Serve(_ context.Context, theirs []byte) ([]byte, error) {
	p.merge(theirs)
	return p.encode(), nil
}

func (p *Proofs) encode() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Concat(p.keys...)
}

func (p *Proofs) merge(encoded []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(encoded)%proofKeyBytes == 0 && len(encoded) <= mostProofKeys*proofKeyBytes {
		for key := range slices.Chunk(encoded, proofKeyBytes) {
			p.add(key)
		}
	}
}

// add and announce need mu.
func (p *Proofs) add(key []byte) {
	if i, known := slices.BinarySearchFunc(p.keys, key, bytes.Compare); !known && i < mostProofKeys {
		p.keys = slices.Insert(p.keys, i, bytes.Clone(key))
		p.keys = p.keys[:min(len(p.keys), mostProofKeys)]
		p.announce()
		p.ask.Raise()
		p.unsaved.Raise()
	}
}

func (p *Proofs) announce() {
	close(p.news)
	p.news = make(chan struct{})
}

func nameOf(key []byte) string {
	sum := sha256.Sum256(key)
	return hex.EncodeToString(sum[:keyNameLength/2])
}

// find returns the key of that name, the first one for no name, or nil. It gives the peers a moment, unless they have just been asked.
func (p *Proofs) find(ctx context.Context, name string) []byte {
	for limit := time.Now().Add(keyWait); ; {
		p.mu.Lock()
		keys, news, asked := slices.Clone(p.keys), p.news, p.asked
		p.mu.Unlock()
		if i := slices.IndexFunc(keys, func(key []byte) bool { return name == "" || name == nameOf(key) }); i >= 0 {
			return keys[i]
		}
		if time.Since(asked) < askPause {
			return nil
		}
		p.ask.Raise()
		select {
		case <-news:
		case <-time.After(time.Until(limit)):
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

// prove returns the proof of a password that has been checked.
func (p *Proofs) prove(ctx context.Context, claim, password string) string {
	key := p.find(ctx, "")
	if key == nil {
		key = p.drawFirst()
	}
	return nameOf(key) + auth.ProofBy(key, claim, password)
}

func (p *Proofs) drawFirst() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.keys) == 0 {
		key := make([]byte, proofKeyBytes)
		_, _ = rand.Read(key) // it never fails
		p.add(key)
	}
	return p.keys[0]
}

// Judge returns an attempt with what its token's proof says of its password.
func (p *Proofs) Judge(ctx context.Context, attempt auth.Attempt) auth.Attempt {
	proof := auth.ProofIn(attempt.Held)
	if len(proof) < proofLength {
		return attempt
	}
	return attempt.JudgedBy(p.find(ctx, proof[:keyNameLength]), proof[keyNameLength:proofLength])
}

// IsForeign reports whether a token is known to be from a login that was not made in Go. If etcd's
// Go client presents it, then that client was given the token, and has no password with which to get another.
func IsForeign(token string) bool { return len(auth.ProofIn(token)) == proofLength+len(foreignMark) }
