package auth

// Releases 3 and 4 keyed the proofs in their tokens with the secret that signs claims. Whoever has such a token,
// live or not, and a backup with that secret can test guesses at its password without bcrypt. Nothing in a file
// says whether its secret was used that way, so every secret from before cluster version 6 is replaced once.
//
// A new secret alone would end every token, and a whole fleet would queue for bcrypt while its leases ran out.
// So each user keeps the claim that the old secret gave them, until their password changes. The users are
// converted a few at a time, in order of name, and the last step deletes the old secret.

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A step of the retirement converts users until they add up to retiredBytesInStep. That is 1,024 small users.
const (
	retiredBytesInStep  = 1 << 20
	retiredBytesPerUser = 1 << 10
)

var keptMarksPrefix = []byte("~marks/")

// A retirement is the part of the settings that says how far the replacement of an old secret has got.
type retirement struct {
	// safeSecret is set if the secret was drawn at cluster version 6 or later.
	safeSecret bool
	// oldSecret still gives the marks of nextUser, and of those who sort after. It is empty once all are converted.
	oldSecret, nextUser []byte
}

// appendRetirement adds nothing for an old secret, so that the settings stay as earlier releases store them.
func (r retirement) appendRetirement(b []byte) []byte {
	if !r.safeSecret {
		return b
	}
	return schema.AppendBytes(schema.AppendBytes(b, r.oldSecret), r.nextUser)
}

func takeRetirement(d *schema.Decoder) retirement {
	if len(d.Rest) == 0 {
		return retirement{}
	}
	return retirement{safeSecret: true, oldSecret: d.Bytes(), nextUser: d.Bytes()}
}

// marks are what a secret makes of one user's password. Both change when the user's tokens must end.
type marks struct {
	// claim ends each of the user's tokens.
	claim string
	// seal stands in for a token in a credential that outlives it.
	seal string
}

func marksBy(secret []byte, u *user) marks {
	return marks{claim: signClaim(secret, u, noExpiry), seal: sealBy(secret, u)}
}

// marksOf returns a user's current marks.
func (a settings) marksOf(u *user) (marks, error) {
	if len(a.oldSecret) > 0 && bytes.Compare(u.Name, a.nextUser) >= 0 {
		return marksBy(a.oldSecret, u), nil
	}
	fresh := marksBy(a.secret, u)
	if !a.safeSecret {
		return fresh, nil
	}
	stored, err := a.r.Get(schema.MetaBucket, keptMarksKey(u.Name))
	if stored == nil {
		return fresh, err
	}
	d := schema.Decoder{Rest: stored}
	validFor, claim, seal := d.Bytes(), d.Bytes(), d.Bytes()
	if d.Bad {
		return marks{}, schema.Damaged("malformed marks of a user")
	}
	if string(validFor) != fresh.seal { // the password or the secret has changed since
		return fresh, nil
	}
	return marks{claim: string(claim), seal: string(seal)}, nil
}

func keptMarksKey(name []byte) []byte {
	sum := sha256.Sum256(name)
	return slices.Concat(keptMarksPrefix, sum[:])
}

// HasOldSecret reports whether r holds a secret that [RetireSecret] has yet to delete.
func HasOldSecret(r backend.Reader) (bool, error) {
	a, err := loadSettings(r)
	return a.hasOldSecret(), err
}

func (a settings) hasOldSecret() bool { return a.enabled && (!a.safeSecret || len(a.oldSecret) > 0) }

// RetireSecret takes one step. The first makes c.Secret the new secret. A step too many changes nothing.
func RetireSecret(b *backend.Batch, c Command) error {
	before, err := loadSettings(b)
	if err != nil || !before.hasOldSecret() {
		return err
	}
	if len(c.Secret) == 0 {
		return schema.ErrMalformed
	}
	a := edit{settings: before, batch: b}
	if !a.safeSecret {
		a.retirement = retirement{safeSecret: true, oldSecret: a.secret}
		a.secret = c.Secret
		b.Delete(schema.MetaBucket, claimGraceKey) // it holds a copy
	}
	users, next, err := someUsers(b, a.nextUser)
	if err != nil {
		return err
	}
	for _, u := range users {
		a.keepMarks(u)
	}
	a.nextUser = next
	if next == nil {
		a.oldSecret = nil
	}
	a.commit(c)
	return nil
}

// someUsers returns one step's users, and the name at which the next step starts, or nil.
func someUsers(r backend.Reader, from []byte) (users []*user, next []byte, _ error) {
	spent := 0
	err := schema.Scan(r, schema.UserBucket, schema.Span{From: from}, func(name, stored []byte) (bool, error) {
		if spent >= retiredBytesInStep {
			next = bytes.Clone(name)
			return false, nil
		}
		spent += max(len(stored), retiredBytesPerUser)
		u, err := decodeUser(stored)
		users = append(users, u)
		return true, err
	})
	return users, next, err
}

func (a *edit) keepMarks(u *user) {
	if u.Options.GetNoPassword() { // and so no token
		return
	}
	old := marksBy(a.oldSecret, u)
	record := schema.AppendBytes(nil, sealBy(a.secret, u))
	record = schema.AppendBytes(record, old.claim)
	record = schema.AppendBytes(record, old.seal)
	a.batch.Put(schema.MetaBucket, keptMarksKey(u.Name), record)
}

// HasOldProof reports whether a token is from release 3 or 4, and so lets an old backup test guesses at its password.
func HasOldProof(token string) bool { return len(ProofIn(token)) == ProofLength }
