package state

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/storage/backend"
)

// SessionsSince is the cluster version that brought sessions.
const SessionsSince compat.Version = 2

// sessionBucket maps the log index of a login to its session.
const sessionBucket backend.Bucket = 7

const (
	// A session's token is "2.INDEX.RANDOM.CLAIM".
	sessionPrefix = "2."

	// Commands look at so many sessions, in turn, and delete the expired ones.
	// A login looks at more than it adds, so they cannot pile up.
	sweptByLogin, sweptByTick = 4, 4096
)

// A session is one login. The file has only a digest of its token, so nobody can
// make a token from a backup. Once it has expired nothing extends it.
type session struct {
	digest  tokenDigest
	cluster uint64 // a restored cluster has another ID, and so revives no token
	life    time.Duration
	expires time.Duration // on the token clock
}

// A tokenDigest covers the part of a token after its index.
type tokenDigest [16]byte

func digestOf(private string) tokenDigest {
	sum := sha256.Sum256([]byte(private))
	return tokenDigest(sum[:])
}

// A sessionRef names a session in a way that is of no use to a client.
type sessionRef struct {
	index  uint64
	digest tokenDigest
}

// HasSession reports whether the credential's token is of the kind that use extends.
func (c Credential) HasSession() bool { return strings.HasPrefix(c.Token, sessionPrefix) }

// splitSessionToken returns what cannot be found in any file if the token is malformed.
func splitSessionToken(token string) (ref sessionRef, claim string) {
	digits, private, _ := strings.Cut(strings.TrimPrefix(token, sessionPrefix), ".")
	if index, err := strconv.ParseUint(digits, 10, 64); err == nil && digits[0] != '0' {
		ref = sessionRef{index, digestOf(private)}
	}
	_, claim, _ = strings.Cut(private, ".")
	return ref, claim
}

func sessionKey(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

func (s session) store(b *backend.Batch, index uint64) {
	b.Put(sessionBucket, sessionKey(index), appendMillis(appendMillis(appendInt(s.digest[:], int64(s.cluster)), s.life), s.expires))
}

func decodeSession(stored []byte) (s session, err error) {
	d := decoder{rest: stored}
	copy(s.digest[:], d.take(uint64(len(s.digest))))
	if s.cluster, s.life, s.expires = d.uint(), d.millis(), d.millis(); d.bad {
		return s, damaged("malformed session")
	}
	return s, nil
}

func (s session) live(cluster uint64, now time.Duration) bool {
	return s.cluster == cluster && now < s.expires
}

// findSession returns the zero session, which is never live, for a wrong or unknown reference.
func findSession(r backend.Reader, ref sessionRef) (session, error) {
	stored, err := r.Get(sessionBucket, sessionKey(ref.index))
	if stored == nil {
		return session{}, err
	}
	s, err := decodeSession(stored)
	if subtle.ConstantTimeCompare(s.digest[:], ref.digest[:]) == 0 {
		return session{}, err
	}
	return s, err
}

// A holder is a checked token. Its session may have been extended since, and is never shortened.
type holder struct {
	*principal
	session
}

func (a auth) sessionHolder(token string) (*principal, error) {
	cluster, err := ClusterID(a.r)
	if err != nil {
		return nil, err
	}
	clock, err := loadTokenClock(a.r)
	if err != nil {
		return nil, err
	}
	h, found := holders.get(a.epoch, token)
	if found && h.live(cluster, clock.now) {
		return h.principal, nil
	}
	ref, claim := splitSessionToken(token)
	if h.session, err = findSession(a.r, ref); err != nil {
		return nil, err
	}
	if !h.live(cluster, clock.now) {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	if h.principal, err = a.claimant(claim); err == nil {
		holders.put(a.epoch, strings.Clone(token), h)
	}
	return h.principal, err
}

// OpenSession encodes the login of the user in a claim. The session ends when it has gone
// unextended for life. token makes the client's token, given the command's index.
func OpenSession(now ClockReading, claim string, life time.Duration) (_ Command, token func(index uint64) string) {
	private := rand.Text() + "." + claim
	digest := digestOf(private)
	command := append(appendMillis(now.seal(kindOpenSession), life), digest[:]...)
	return command, func(index uint64) string { return sessionPrefix + strconv.FormatUint(index, 10) + "." + private }
}

// ExtendSessions encodes a tick of the token clock, and the use of any number of tokens.
func ExtendSessions(now ClockReading, tokens []string) Command {
	command := now.seal(kindExtendSessions)
	for _, token := range tokens {
		ref, _ := splitSessionToken(token)
		command = append(appendInt(command, int64(ref.index)), ref.digest[:]...)
	}
	return command
}

// A sessionUpdate is the application of either command.
type sessionUpdate struct {
	*update
	cluster uint64
	clock   tokenClock
	vote    time.Duration // of the command's member
}

// VoteLead returns, from the result of either command, how far its member's vote is ahead of the token clock.
func VoteLead(r Result) time.Duration {
	if len(r.TTLs) == 0 {
		return 0
	}
	return time.Duration(r.TTLs[0])
}

// keepSessions returns what [VoteLead] reads.
func (u *update) keepSessions(e envelope) ([]int64, error) {
	d := decoder{rest: e.body}
	reading := d.clockReading()
	var life time.Duration
	var refs []sessionRef
	for len(d.rest) > 0 {
		ref := sessionRef{index: u.index}
		if e.kind == kindOpenSession {
			life = d.millis()
		} else {
			ref.index = d.uint()
		}
		copy(ref.digest[:], d.take(uint64(len(ref.digest))))
		refs = append(refs, ref)
	}
	if d.bad || !e.credential.server || e.kind == kindOpenSession && len(refs) != 1 {
		return nil, errMalformed
	}
	s, err := u.tick(reading)
	if err != nil {
		return nil, err
	}
	lead := []int64{int64(max(s.vote-s.clock.now, 0))}
	if e.kind == kindOpenSession {
		session{refs[0].digest, s.cluster, life, s.clock.now + life}.store(u.batch, u.index)
		return lead, s.sweep(sweptByLogin)
	}
	if err := s.extend(refs); err != nil {
		return nil, err
	}
	return lead, s.sweep(sweptByTick)
}

func (u *sessionUpdate) extend(refs []sessionRef) error {
	for _, ref := range refs {
		s, err := findSession(u.r, ref)
		if err != nil {
			return err
		}
		if s.live(u.cluster, u.clock.now) {
			s.expires = u.clock.now + s.life
			s.store(u.batch, ref.index)
		}
	}
	return nil
}

// sweep deletes the dead among the next few sessions, and stores the clock with its new place.
func (u *sessionUpdate) sweep(count int) error {
	var dead []uint64
	from := sessionKey(u.clock.sweepFrom)
	u.clock.sweepFrom = 0
	err := scan(u.r, sessionBucket, span{from: from}, func(key, stored []byte) (bool, error) {
		s, err := decodeSession(stored)
		if err != nil || len(key) != len(from) {
			return false, damaged("malformed session")
		}
		index := binary.BigEndian.Uint64(key)
		if !s.live(u.cluster, u.clock.now) {
			dead = append(dead, index)
		}
		if count--; count == 0 {
			u.clock.sweepFrom = index + 1
		}
		return count > 0, nil
	})
	for _, index := range dead {
		u.batch.Delete(sessionBucket, sessionKey(index))
	}
	u.clock.store(u.batch)
	return err
}
