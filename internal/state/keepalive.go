package state

import (
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A KeepAlive is one client's request to renew one lease.
type KeepAlive struct {
	ID         int64
	Credential Credential
}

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
// Each is an ID and the number of its credential. A credential follows the first use of its number.
func KeepAlives(all []KeepAlive) Command {
	cmd := envelope{kind: kindKeepAlives, credential: Server}.seal(10 * len(all))
	numbers := map[Credential]int{}
	for _, k := range all {
		number, known := numbers[k.Credential]
		if !known {
			number = len(numbers)
			numbers[k.Credential] = number
		}
		if cmd = schema.AppendInt(schema.AppendInt(cmd, k.ID), int64(number)); !known {
			cmd = schema.AppendBytes(schema.AppendBytes(cmd, k.Credential.Token), k.Credential.CommonName)
		}
	}
	return cmd
}

// KeepAlives is the inverse of the function [KeepAlives].
func (c Command) KeepAlives() ([]KeepAlive, error) {
	e, err := c.open()
	if err != nil || e.kind != kindKeepAlives {
		return nil, schema.ErrMalformed
	}
	return decodeKeepAlives(e.body)
}

func decodeKeepAlives(body []byte) (all []KeepAlive, err error) {
	var credentials []Credential
	for d := (schema.Decoder{Rest: body}); len(d.Rest) > 0; {
		id, number := d.Int(), d.Uint()
		if number == uint64(len(credentials)) {
			credentials = append(credentials, Credential{Token: string(d.Bytes()), CommonName: string(d.Bytes())})
		}
		if d.Bad || number >= uint64(len(credentials)) {
			return nil, schema.ErrMalformed
		}
		all = append(all, KeepAlive{id, credentials[number]})
	}
	return all, nil
}

// judge returns the TTL that answers k in r, and who sent it.
func (k KeepAlive) judge(r backend.Reader) (ttl int64, caller *auth.Principal, err error) {
	if caller, err = auth.Identify(r, k.Credential); err == nil {
		err = accessLease(r, caller, caller.Writable, k.ID)
	}
	if isRefusal(err) {
		return Unsettled, nil, nil
	} else if err != nil {
		return 0, nil, err
	}
	l, err := findLease(r, k.ID)
	return l.TTL, caller, err
}

func (u *update) keepAlive(body []byte) (ttls []int64, err error) {
	all, err := decodeKeepAlives(body)
	if err != nil {
		return nil, err
	}
	ttls = make([]int64, len(all))
	for i, k := range all {
		if ttls[i], _, err = k.judge(u.r); err != nil {
			return nil, err
		}
		if ttls[i] > 0 {
			u.stamp(k.ID, ttls[i])
		}
	}
	return ttls, nil
}
