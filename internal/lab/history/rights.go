package history

import (
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// RightsVerb says what a request about rights does.
type RightsVerb string

// The verbs of Rights. The first two change the guest's right, and the others use it.
const (
	Allow    RightsVerb = "allow"
	Forbid   RightsVerb = "forbid"
	LogIn    RightsVerb = "log in"
	Read     RightsVerb = "read" // serializably
	Follow   RightsVerb = "watch"
	Maintain RightsVerb = "maintain" // needs no guest: it is a maintenance call without a credential
	Trespass RightsVerb = "trespass" // a wrong password, or a linearizable read after the right has ended
)

// Rights is one request that concerns a guest: a user who is allowed one key
// once, and later forbidden it once. It logs in only between the two.
type Rights struct {
	Verb  RightsVerb
	Guest int64 `json:",omitzero"`
}

var denials = []error{rpctypes.ErrPermissionDenied, rpctypes.ErrInvalidAuthToken, rpctypes.ErrAuthFailed, rpctypes.ErrUserEmpty}

func (r *Record) denied() bool {
	return slices.ContainsFunc(denials, func(denial error) bool { return strings.Contains(r.Error, denial.Error()) })
}

// stay is what a history shows of one guest's right.
type stay struct {
	allowed, forbidden *Record
	// ended holds when each replica first showed that the right was gone.
	ended map[int]time.Duration
}

func (s *stay) endShown(r *Record) {
	if at, known := s.ended[r.Node]; !known || r.Return < at {
		s.ended[r.Node] = r.Return
	}
}

// checkRights requires each denial to be true of the cluster, since clients take it as
// final, and each success to be true of what its replica had shown.
func (c *checker) checkRights() {
	stays := map[int64]*stay{}
	var uses []*Record
	for _, r := range c.Records {
		switch {
		case r.Rights == nil:
		case r.Rights.Verb == Maintain || r.Rights.Verb == Trespass:
			if r.Outcome == OK {
				c.fail(Guarded, r, "it was answered")
			}
		case r.Rights.Verb == Allow:
			stays[r.Rights.Guest] = &stay{allowed: r, ended: map[int]time.Duration{}}
		case r.Rights.Verb == Forbid:
			stays[r.Rights.Guest].forbidden = r
		default:
			uses = append(uses, r)
		}
	}
	for _, r := range uses {
		if s := stays[r.Rights.Guest]; r.denied() {
			c.checkDenial(s, r)
		}
	}
	for _, r := range uses {
		if r.Outcome == OK {
			c.checkSuccess(stays[r.Rights.Guest], r)
		}
	}
}

func (c *checker) checkDenial(s *stay, r *Record) {
	c.Counts[RightsDenied]++
	switch {
	case s.allowed.Outcome != OK || s.allowed.Return >= r.Call:
	case s.forbidden == nil || s.forbidden.Call > r.Return:
		c.fail(TrueRights, r, "the right had been granted at %v, and not revoked", s.allowed.Return)
	default:
		s.endShown(r)
	}
}

func (c *checker) checkSuccess(s *stay, r *Record) {
	c.Counts[RightsUsed]++
	forbidden := s.forbidden
	if forbidden == nil || forbidden.Outcome != OK {
		return
	}
	s.endShown(forbidden)
	if at, known := s.ended[r.Node]; known && at < r.Call {
		c.fail(TrueRights, r, "the replica had shown at %v that the right was revoked", at)
	} else if shown := c.shown[r.Node].before(r.Call); shown > forbidden.Revision {
		c.fail(TrueRights, r, "the replica had shown revision %d, and the right was revoked at %d", shown, forbidden.Revision)
	}
}
