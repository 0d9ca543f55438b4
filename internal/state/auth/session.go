package auth

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// A session's token is "2.INDEX.RANDOM.CLAIM". RANDOM may end in a proof and a signature: see [ProofBy] and
	// signatureMark.
	sessionPrefix = "2."
	randomBytes   = 26 // of [rand.Text]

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

// A tokenDigest covers the part of a token after its index, or the key that signed it.
type tokenDigest [16]byte

func hashOf(secret string) tokenDigest {
	sum := sha256.Sum256([]byte(secret))
	return tokenDigest(sum[:])
}

// A sessionRef names a session in a way that is of no use to a client.
type sessionRef struct {
	index  uint64
	digest tokenDigest
}

// HasSession reports whether the credential's token is of the kind that use extends.
func (c Credential) HasSession() bool { return strings.HasPrefix(c.Token, sessionPrefix) }

// LoginIndex returns where in the log the token claims to have been issued, or zero.
func (c Credential) LoginIndex() uint64 {
	if !c.HasSession() {
		return 0
	}
	ref, _ := splitSessionToken(c.Token)
	return ref.index
}

// splitSessionToken also takes a hidden token. It returns what cannot be found in any file if the token is malformed.
func splitSessionToken(token string) (ref sessionRef, claim string) {
	rest, digest := strings.TrimPrefix(token, sessionPrefix), digestOf
	if isHidden(token) {
		rest, digest = token[len(hiddenPrefix):], digestIn
	}
	digits, private, _ := strings.Cut(rest, ".")
	if index, err := strconv.ParseUint(digits, 10, 64); err == nil && digits[0] != '0' {
		ref = sessionRef{index, digest(private)}
	}
	_, claim, _ = strings.Cut(private, ".")
	return ref, claim
}

// ClaimIn returns the claim in a session's token.
func ClaimIn(token string) string {
	_, claim := splitSessionToken(token)
	return claim
}

// ProofIn returns the proof in a session's token, if it has one.
func ProofIn(token string) string {
	_, private, _ := strings.Cut(strings.TrimPrefix(token, sessionPrefix), ".")
	random, _, _ := strings.Cut(private, ".")
	random, _, _ = strings.Cut(random, signatureMark)
	return random[min(len(random), randomBytes):]
}

func sessionKey(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

func (s session) store(b *backend.Batch, index uint64) {
	b.Put(schema.SessionBucket, sessionKey(index), appendMillis(appendMillis(schema.AppendInt(s.digest[:], int64(s.cluster)), s.life), s.expires))
}

func decodeSession(stored []byte) (s session, err error) {
	d := schema.Decoder{Rest: stored}
	s.digest = takeDigest(&d)
	if s.cluster, s.life, s.expires = d.Uint(), takeMillis(&d), takeMillis(&d); d.Bad {
		return s, schema.Damaged("malformed session")
	}
	return s, nil
}

func (s session) live(cluster uint64, now time.Duration) bool {
	return s.cluster == cluster && now < s.expires
}

// findSession returns the zero session, which is never live, for a wrong or unknown reference.
func findSession(r backend.Reader, ref sessionRef) (session, error) {
	stored, err := r.Get(schema.SessionBucket, sessionKey(ref.index))
	if stored == nil {
		return session{}, err
	}
	s, err := decodeSession(stored)
	if subtle.ConstantTimeCompare(s.digest[:], ref.digest[:]) == 0 {
		return session{}, err
	}
	return s, err
}

// lifeLeft is zero for a session that is not live.
func lifeLeft(r backend.Reader, ref sessionRef) (session, time.Duration, error) {
	s, sessionErr := findSession(r, ref)
	cluster, clusterErr := schema.ClusterID(r)
	clock, clockErr := loadTokenClock(r)
	if err := cmp.Or(sessionErr, clusterErr, clockErr); err != nil || !s.live(cluster, clock.now) {
		return s, 0, err
	}
	return s, s.expires - clock.now, nil
}

// EndsBefore reports whether a token is live, but will not be at a time on the token clock.
func EndsBefore(r backend.Reader, token string, deadline time.Duration) bool {
	ref, _ := splitSessionToken(token)
	s, left, _ := lifeLeft(r, ref)
	return left > 0 && s.expires < deadline
}

// Outlasts reports whether a token is live, and still will be at a time on the token clock.
func Outlasts(r backend.Reader, token string, deadline time.Duration) bool {
	ref, _ := splitSessionToken(token)
	s, left, _ := lifeLeft(r, ref)
	return left > 0 && s.expires > deadline
}

// A holder is a checked token. Its session may have been extended since, and is never shortened.
type holder struct {
	*Principal
	session
}

func (a settings) sessionHolder(token string) (*Principal, error) {
	cluster, err := schema.ClusterID(a.r)
	if err != nil {
		return nil, err
	}
	clock, err := loadTokenClock(a.r)
	if err != nil {
		return nil, err
	}
	h, found := holders.get(a.epoch, token)
	if found && h.live(cluster, clock.now) {
		return h.Principal, nil
	}
	ref, claim := splitSessionToken(token)
	if h.session, err = findSession(a.r, ref); err != nil {
		return nil, err
	}
	if !h.live(cluster, clock.now) {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	if h.Principal, err = a.claimant(claim); err == nil {
		holders.put(a.epoch, strings.Clone(token), h)
	}
	return h.Principal, err
}

// NewSession encodes the login of the user in a claim, for [ApplyLogin]. The session ends when
// it has gone unextended for life. token makes the client's token, given the login's log index.
func NewSession(now ClockReading, claim, proof string, life time.Duration) (login []byte, token func(index uint64) string) {
	private := rand.Text()[:randomBytes] + proof + "." + claim
	return encodeLogin(now, life, digestOf(private)), func(index uint64) string { return sessionToken(index, private) }
}

func encodeLogin(now ClockReading, life time.Duration, digest tokenDigest) []byte {
	return append(appendMillis(now.encode(), life), digest[:]...)
}

func sessionToken(index uint64, private string) string {
	return sessionPrefix + strconv.FormatUint(index, 10) + "." + private
}

// NewReport encodes a tick of the token clock and the use of any number of tokens, for [ApplyReport].
func NewReport(now ClockReading, tokens []string) []byte {
	report := now.encode()
	for _, token := range tokens {
		ref, _ := splitSessionToken(token)
		report = append(schema.AppendInt(report, int64(ref.index)), ref.digest[:]...)
	}
	return report
}

// ReportWork returns about how many sessions a report writes, and how many it looks at.
func ReportWork(report []byte) (writes, visits int) {
	return 1 + len(report)/(len(tokenDigest{})+1), sweptByTick
}

func takeDigest(d *schema.Decoder) (digest tokenDigest) {
	copy(digest[:], d.Take(uint64(len(digest))))
	return digest
}

// A sessionUpdate is the application of a login or a report.
type sessionUpdate struct {
	batch   *backend.Batch
	cluster uint64
	clock   tokenClock
	vote    time.Duration // of the member that sent it
	agreed  time.Duration // see [TokenTime.Agreed]
}

// ApplyLogin opens the session that [NewSession] encoded.
func ApplyLogin(b *backend.Batch, voters []uint64, index uint64, login []byte) error {
	d := schema.Decoder{Rest: login}
	reading, life, digest := takeReading(&d), takeMillis(&d), takeDigest(&d)
	if d.Bad {
		return schema.ErrMalformed
	}
	u, err := tick(b, voters, reading)
	if err != nil {
		return err
	}
	session{digest, u.cluster, life, u.clock.now + life}.store(b, index)
	return u.sweep(sweptByLogin)
}

// ApplyReport applies what [NewReport] encoded, and returns how far its sender's vote, or a majority's, is ahead of the token clock.
func ApplyReport(b *backend.Batch, voters []uint64, report []byte) (lead time.Duration, _ error) {
	d := schema.Decoder{Rest: report}
	reading := takeReading(&d)
	var refs []sessionRef
	for len(d.Rest) > 0 {
		refs = append(refs, sessionRef{d.Uint(), takeDigest(&d)})
	}
	if d.Bad {
		return 0, schema.ErrMalformed
	}
	u, err := tick(b, voters, reading)
	if err != nil {
		return 0, err
	}
	if err := u.extend(refs); err != nil {
		return 0, err
	}
	return max(u.vote, u.agreed, u.clock.now) - u.clock.now, u.sweep(sweptByTick)
}

func (u *sessionUpdate) extend(refs []sessionRef) error {
	for _, ref := range refs {
		s, err := findSession(u.batch, ref)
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
	err := schema.Scan(u.batch, schema.SessionBucket, schema.Span{From: from}, func(key, stored []byte) (bool, error) {
		s, err := decodeSession(stored)
		if err != nil || len(key) != len(from) {
			return false, schema.Damaged("malformed session")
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
		u.batch.Delete(schema.SessionBucket, sessionKey(index))
	}
	u.clock.store(u.batch)
	return err
}
