package state

// A replica that lags has the versions that were live at its last revision. So a peer that sends
// it later events need neither read nor send those as previous values. A referral names one instead.

import (
	"bytes"
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/storage/backend"
)

// EventReferralField has a referral in place of EventPreviousField. No client is sent it.
const EventReferralField = 15

var errBadReferral = errors.New("a referral names no version of its key")

// replacesLiveAt reports whether the event is a put after a revision, over the version that was live at it.
// A deletion is left out, since nothing in it tells how large its previous value is.
func (e Event) replacesLiveAt(revision int64) bool {
	return e.Type == mvccpb.Event_PUT && !e.IsCreate() &&
		e.previous.revision != 0 && e.previous.revision <= revision && revision < e.Kv.ModRevision
}

// ExpectReferred makes it cheaper to resolve some referrals, of which there may be [backend.MostExpected].
func ExpectReferred(view *backend.View, referrals [][]byte) {
	records := make([]backend.RecordID, 0, backend.MostExpected)
	for _, referral := range referrals {
		if len(referral) == locatorBytes {
			records = append(records, decodeLocator(referral).id())
		}
	}
	view.Expect(records)
}

// A Resolver turns referrals into previous values. The zero value is ready for use.
type Resolver struct {
	window  window
	encoded []byte
}

// Resolve returns an event's EventPreviousField, with its tag. That is valid until the next call.
func (s *Resolver) Resolve(r backend.Reader, key, referral []byte) ([]byte, error) {
	if len(referral) != locatorBytes {
		return nil, errBadReferral
	}
	k := keyspaceOf(r)
	k.window = &s.window
	var previous version
	if err := k.read(&previous, referral); err != nil {
		return nil, err
	}
	if !previous.live() || !bytes.Equal(previous.key, key) {
		return nil, errBadReferral
	}
	s.encoded = appendVersion(s.encoded[:0], EventPreviousField, &previous)
	return s.encoded, nil
}
