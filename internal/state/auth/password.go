package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state/schema"
)

// HashPassword returns req, or a copy that has the hash of its password instead.
func HashPassword(req proto.Message) (proto.Message, error) {
	var err error
	switch req := req.(type) {
	case *pb.AuthUserAddRequest:
		hashed := &pb.AuthUserAddRequest{Name: req.Name, Options: req.Options, HashedPassword: req.HashedPassword}
		if !req.Options.GetNoPassword() && (req.Password != "" || req.HashedPassword == "") {
			hashed.HashedPassword, err = encodeHash(req.Password)
		}
		return hashed, err
	case *pb.AuthUserChangePasswordRequest:
		hashed := &pb.AuthUserChangePasswordRequest{Name: req.Name, HashedPassword: req.HashedPassword}
		if req.Password != "" {
			hashed.HashedPassword, err = encodeHash(req.Password)
		}
		return hashed, err
	}
	return req, nil
}

func encodeHash(password string) (string, error) {
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
	if err != nil {
		return "", status.Error(codes.Unknown, err.Error()) // too long; etcd's code
	}
	return base64.StdEncoding.EncodeToString(hash), nil
}

// verified remembers which passwords have matched which hashes. etcd's client
// logs in again for every stream that it opens, so without this a fleet that
// reconnects would spend minutes in bcrypt. A wrong guess always pays in full.
var verified = passwordCache{key: []byte(rand.Text())}

type passwordCache struct {
	key []byte // of this process alone

	mu    sync.Mutex
	right map[Guess]bool
}

// mostGuesses take about 30 MB.
const mostGuesses = 1 << 19

// A Guess is a keyed digest of a hash and a password.
type Guess [sha256.Size]byte

func (c *passwordCache) guess(hash []byte, password string) Guess {
	mac := hmac.New(sha256.New, c.key)
	mac.Write(schema.AppendBytes(schema.AppendBytes(nil, hash), password))
	return Guess(mac.Sum(nil))
}

func (c *passwordCache) has(g Guess) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.right[g]
}

// compare runs bcrypt, and remembers a match.
func (c *passwordCache) compare(hash []byte, password string) bool {
	if bcrypt.CompareHashAndPassword(hash, []byte(password)) != nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.right == nil {
		c.right = map[Guess]bool{}
	}
	for other := range c.right {
		if int64(len(c.right)) < memory.Budget(mostGuesses) {
			break
		}
		delete(c.right, other)
	}
	c.right[c.guess(hash, password)] = true
	return true
}
