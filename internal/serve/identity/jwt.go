package identity

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state/auth"
)

const (
	bearer       = "bearer "
	mostJWTBytes = 16 << 10
	// clockSlack is how far the issuer's clock may be ahead. An expiry gets no slack.
	clockSlack = time.Minute
	// refusalLife is how long a connection's refused JWT is not checked again. Its key may be about to arrive.
	refusalLife = time.Second
	// complaintInterval keeps refusals from filling the log.
	complaintInterval = 10 * time.Second
	// The verdicts that connections share take about so many bytes in all, and each beside its name.
	sharedBytes, verdictBytes = 64 << 20, 200
)

// algorithms are those with a public key. With a shared secret, whoever can check a JWT can also make one.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512,
	jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// An Issuer says whose JWTs count.
type Issuer struct {
	// Name must be a JWT's iss, and Audience one of its aud.
	Name, Audience string
	// KeysFile has the public keys, as a JWK set or in PEM.
	KeysFile string
}

// A Verifier checks one issuer's JWTs. It is safe for concurrent use.
type Verifier struct {
	issuer     Issuer
	logger     *slog.Logger
	complaints rate.Sometimes

	keys atomic.Pointer[[]*key]
	// keysText is what the file last had. Only followKeys uses it, once the Verifier is made.
	keysText []byte
	// failure is why the file, as it was last read, is not in use.
	failure atomic.Pointer[error]

	// turns has an element for each signature that may be checked now. Anybody can ask for a check, which costs as much
	// as a hundred reads, so checks get a part of the processors and give way to other work.
	turns chan *cores.Turn

	// passed serves callers who have no connection of their own, as behind a proxy. It holds no JWT, only digests.
	mu          sync.RWMutex
	passed      map[digest]*verdict
	passedBytes int
}

type digest [sha256.Size]byte

// A verdict says whom a JWT or a certificate names. It is immutable.
type verdict struct {
	credential auth.Credential
	until      time.Time
	// key is the one that signed a JWT which has passed.
	key *key
}

func (v *verdict) holds() bool {
	return v != nil && time.Now().Before(v.until) && (v.key == nil || v.key.trusted.Err() == nil)
}

func (v *verdict) size() int { return verdictBytes + len(v.credential.Token) }

// NewVerifier reads the issuer's keys.
func NewVerifier(issuer Issuer, logger *slog.Logger) (*Verifier, error) {
	v := &Verifier{issuer: issuer, logger: logger, passed: map[digest]*verdict{}}
	v.complaints.Interval = complaintInterval
	v.turns = make(chan *cores.Turn, max(cores.Most()/2, 1))
	for range cap(v.turns) {
		v.turns <- &cores.Turn{Rank: cores.Upkeep}
	}
	v.keys.Store(new([]*key))
	if _, err := v.loadKeys(); err != nil {
		return nil, err
	}
	return v, nil
}

// withoutScheme takes off the word that HTTP puts before a token, in any letter case.
func withoutScheme(token string) string {
	if len(token) >= len(bearer) && strings.EqualFold(token[:len(bearer)], bearer) {
		return token[len(bearer):]
	}
	return token
}

// mayBeJWT goes by the first letter, which encodes a brace, or white space before one.
// Swapline's own tokens begin with a digit.
func mayBeJWT(token string) bool {
	token = withoutScheme(token)
	return token != "" && strings.IndexByte("eICD", token[0]) >= 0
}

// recall returns nil unless the JWT has passed, and still would.
func (v *Verifier) recall(token string) *verdict {
	if len(token) > mostJWTBytes {
		return nil
	}
	sum := sha256.Sum256([]byte(token))
	v.mu.RLock()
	known := v.passed[sum]
	v.mu.RUnlock()
	if !known.holds() {
		return nil
	}
	return known
}

// judge checks a JWT. A client is never told why one is refused, so the log is.
func (v *Verifier) judge(ctx context.Context, token string) *verdict {
	passed, err := v.check(ctx, withoutScheme(token))
	if err != nil && ctx.Err() != nil { // the connection's next call must not inherit that
		return &verdict{credential: auth.Invalid}
	}
	if err != nil {
		v.complaints.Do(func() { v.logger.Warn("refused a JWT", activity.Clipped("reason", err.Error())) })
		return &verdict{credential: auth.Invalid, until: time.Now().Add(refusalLife)}
	}
	v.remember(sha256.Sum256([]byte(token)), passed)
	return passed
}

// remember makes room at random.
func (v *Verifier) remember(sum digest, passed *verdict) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if earlier := v.passed[sum]; earlier != nil {
		v.passedBytes -= earlier.size()
		delete(v.passed, sum)
	}
	v.passedBytes += passed.size()
	for other, known := range v.passed {
		if int64(v.passedBytes) <= memory.Budget(sharedBytes) {
			break
		}
		v.passedBytes -= known.size()
		delete(v.passed, other)
	}
	v.passed[sum] = passed
}

// check tries the claims first, so that a fleet whose JWTs have expired is refused cheaply.
func (v *Verifier) check(ctx context.Context, token string) (*verdict, error) {
	if len(token) > mostJWTBytes {
		return nil, fmt.Errorf("it has over %d bytes", mostJWTBytes)
	}
	parsed, err := jwt.ParseSigned(token, algorithms)
	if err != nil {
		return nil, err
	}
	var claims jwt.Claims
	if err := parsed.UnsafeClaimsWithoutVerification(&claims); err != nil {
		return nil, fmt.Errorf("its claims are malformed: %w", err)
	}
	credential, err := v.checkClaims(claims)
	if err != nil {
		return nil, err
	}
	signer, err := v.signerOf(ctx, parsed)
	if err != nil {
		return nil, err
	}
	passed := &verdict{credential: credential, until: claims.Expiry.Time(), key: signer}
	if !passed.holds() { // it may have waited long for its turn
		return nil, errors.New("it has just expired, or lost its key")
	}
	return passed, nil
}

func (v *Verifier) signerOf(ctx context.Context, parsed *jwt.JSONWebToken) (*key, error) {
	var turn *cores.Turn
	select {
	case turn = <-v.turns:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { v.turns <- turn }()
	for _, k := range *v.keys.Load() {
		if !k.fits(parsed.Headers[0]) {
			continue
		}
		turn.Stride()
		if parsed.Claims(k.Key) == nil {
			return k, nil
		}
	}
	return nil, errors.New("none of the keys has signed it")
}

func (v *Verifier) checkClaims(claims jwt.Claims) (none auth.Credential, _ error) {
	expected := jwt.Expected{Issuer: v.issuer.Name, AnyAudience: jwt.Audience{v.issuer.Audience}}
	if err := claims.ValidateWithLeeway(expected, clockSlack); err != nil {
		return none, err
	}
	credential := auth.Outsider(auth.JWTSource, claims.Subject)
	switch {
	case claims.Expiry == nil:
		return none, errors.New("it has no expiry (exp)")
	case !time.Now().Before(claims.Expiry.Time()):
		return none, jwt.ErrExpired
	case credential == auth.Invalid:
		return none, fmt.Errorf("its subject (sub) must have 1 to %d bytes", auth.MaxOutsideBytes)
	case strings.ContainsRune(claims.Subject, utf8.RuneError): // decoding has made one name of several
		return none, errors.New("its subject (sub) is not UTF-8")
	}
	return credential, nil
}
