package state

import (
	"slices"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// KeepAlivesSince is the cluster version from which [KeepAlives] may be proposed.
var KeepAlivesSince = kindKeepAlives.since()

// A KeepAlive is one client's request to renew one lease.
type KeepAlive struct {
	ID         int64
	Credential Credential
	// Client tells the connection that it came on from most others. Zero is unknown.
	Client uint32
}

// NoLease is an ID that no lease has. A keep-alive for it only has its credential judged.
const NoLease = 0

// LeaseIDs returns the leases that keep-alives name.
func LeaseIDs(all []KeepAlive) []int64 {
	ids := make([]int64, len(all))
	for i, k := range all {
		ids[i] = k.ID
	}
	return ids
}

// Unsettled stands in a result for the TTL of a keep-alive that cannot be
// acknowledged. A linearizable [Query] finds out whether it was refused, and why.
const Unsettled = -1

// KeepAlives encodes keep-alives with their credentials, so that the log decides
// each, as it does a write. The result has a TTL for each, or [Unsettled].
//
// Each is an ID, its client if any is known, and the number of its credential. A credential follows the first use of its number.
func KeepAlives(all []KeepAlive) Command {
	named := slices.ContainsFunc(all, func(k KeepAlive) bool { return k.Client != 0 })
	cmd := envelope{kind: kindKeepAlives, credential: Server, guarded: named}.seal(14 * len(all))
	numbers := map[Credential]int{}
	for _, k := range all {
		number, known := numbers[k.Credential]
		if !known {
			number = len(numbers)
			numbers[k.Credential] = number
		}
		if cmd = schema.AppendInt(cmd, k.ID); named {
			cmd = schema.AppendInt(cmd, int64(k.Client))
		}
		if cmd = schema.AppendInt(cmd, int64(number)); !known {
			cmd = schema.AppendBytes(schema.AppendBytes(cmd, k.Credential.Token), k.Credential.CommonName)
		}
	}
	return cmd
}

// KeepAlives is the inverse of the functions [KeepAlives] and [Renew].
func (c Command) KeepAlives() (all []KeepAlive, _ error) {
	switch e, err := c.open(); {
	case err == nil && e.kind == kindKeepAlives:
		return decodeKeepAlives(e)
	case err == nil && e.kind == kindRenew:
		ids, err := decodeInts(e.body)
		for _, id := range ids {
			all = append(all, KeepAlive{ID: id, Credential: e.credential})
		}
		return all, err
	}
	return nil, schema.ErrMalformed
}

func decodeKeepAlives(e envelope) (all []KeepAlive, err error) {
	var credentials []Credential
	for d := (schema.Decoder{Rest: e.body}); len(d.Rest) > 0; {
		k := KeepAlive{ID: d.Int()}
		if e.guarded {
			k.Client = uint32(d.Uint())
		}
		number := d.Uint()
		if number == uint64(len(credentials)) {
			credentials = append(credentials, Credential{Token: string(d.Bytes()), CommonName: string(d.Bytes())})
		}
		if d.Bad || number >= uint64(len(credentials)) {
			return nil, schema.ErrMalformed
		}
		k.Credential = credentials[number]
		all = append(all, k)
	}
	return all, nil
}

// judge returns the lease whose TTL answers k in r, and who sent it.
func (k KeepAlive) judge(r backend.Reader) (l LeaseChange, caller *auth.Principal, err error) {
	if caller, err = auth.Identify(r, k.Credential); err == nil {
		err = accessLease(r, caller, caller.Writable, k.ID)
	}
	if isRefusal(err) {
		return LeaseChange{TTL: Unsettled}, nil, nil
	} else if err != nil {
		return l, nil, err
	}
	l, err = findLease(r, k.ID)
	return l, caller, err
}

func (u *update) keepAlive(e envelope) (ttls []int64, err error) {
	all, err := decodeKeepAlives(e)
	if err != nil {
		return nil, err
	}
	ttls = make([]int64, len(all))
	for i, k := range all {
		l, _, err := k.judge(u.r)
		if err != nil {
			return nil, err
		}
		if ttls[i] = l.TTL; l.TTL > 0 {
			l.Client = k.Client
			u.stamp(l)
		}
	}
	return ttls, nil
}
