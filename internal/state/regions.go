package state

import (
	"encoding/json"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

var (
	regionsKey = []byte("regions")

	errRegionsChanged = status.Error(codes.Unavailable, "swapline: the regions were changed meanwhile")
)

// Regions says where the voters are meant to be, and which read replicas may take their place.
type Regions struct {
	// Serial counts the changes.
	Serial uint64 `json:"serial"`
	// Both regions are zero unless a standby is registered.
	Primary Region `json:"primary,omitzero"`
	Standby Region `json:"standby,omitzero"`
	// Switching is set until the voters are the primary's replicas.
	Switching bool `json:"switching,omitempty"`
	// Takeovers are those that have led to this cluster, oldest first.
	Takeovers []Takeover `json:"takeovers,omitempty"`
}

// A Region is a set of replicas that vote together or not at all.
type Region struct {
	Name string `json:"name"`
	// Replicas have only a name and peer URLs, and are in order of name.
	Replicas []Member `json:"replicas"`
}

// A Takeover says that Region was promoted by force, and founded a cluster in the place of Cluster.
type Takeover struct {
	Cluster uint64 `json:"cluster"`
	Region  string `json:"region"`
	// At is when that was ordered, in Unix microseconds. It tells two orders apart, and ranks nothing.
	At int64 `json:"at"`
	// PeerURLs are those at which the region was registered. They are kept from the seventh version on.
	PeerURLs []string `json:"peerURLs,omitempty"`
	// Kept is the last revision of Cluster that the new one has. It is zero until the founding.
	Kept int64 `json:"kept,omitempty"`
}

// Time returns At. A replica that heard of the takeover on release 6 may have stored that with a minus sign.
func (t Takeover) Time() time.Time { return time.UnixMicro(max(t.At, -t.At)) }

// LastTakeover returns the newest one, if there is any.
func (r Regions) LastTakeover() (_ Takeover, found bool) {
	if len(r.Takeovers) == 0 {
		return Takeover{}, false
	}
	return r.Takeovers[len(r.Takeovers)-1], true
}

// Keeping returns the record with which a promoted region founds its cluster from a file at this revision.
func (r Regions) Keeping(revision int64) Regions {
	if r.Takeovers = slices.Clone(r.Takeovers); len(r.Takeovers) > 0 {
		r.Takeovers[len(r.Takeovers)-1].Kept = revision
	}
	return r
}

// Replaced reports whether a takeover has ended a cluster.
func (r Regions) Replaced(cluster uint64) bool {
	return slices.ContainsFunc(r.Takeovers, func(t Takeover) bool { return t.Cluster == cluster })
}

// RegionsOf returns the record of a file.
func RegionsOf(r backend.Reader) (regions Regions, _ error) {
	stored, err := r.Get(schema.MetaBucket, regionsKey)
	if stored != nil && json.Unmarshal(stored, &regions) != nil {
		err = schema.Damaged("malformed regions")
	}
	return regions, err
}

// RecordRegions encodes the entry that replaces the record whose serial number is one less.
func RecordRegions(next Regions) Command {
	return append(envelope{kind: kindRegions, credential: Server}.seal(0), encodeJSON(next)...)
}

func (u *update) recordRegions(body []byte) error {
	var next Regions
	if json.Unmarshal(body, &next) != nil {
		return schema.ErrMalformed
	}
	if now, err := RegionsOf(u.r); err != nil {
		return err
	} else if next.Serial != now.Serial+1 {
		return errRegionsChanged
	}
	u.batch.Put(schema.MetaBucket, regionsKey, encodeJSON(next))
	return nil
}

// FoundRegions gives a new cluster its record. One that is given none has no standby, since
// it may be anywhere. It keeps the takeovers, so that a region which has missed one still yields.
func FoundRegions(b *backend.Batch, given Regions) error {
	old, err := RegionsOf(b)
	if given.Serial == 0 {
		given = Regions{Serial: old.Serial, Takeovers: old.Takeovers}
	}
	if err == nil && given.Serial != 0 {
		b.Put(schema.MetaBucket, regionsKey, encodeJSON(given))
	}
	return err
}
