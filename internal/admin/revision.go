package admin

import "time"

// RevisionAt returns the last sample up to a moment. Any user may call it.
const RevisionAt Method[Moment, RevisionSample] = "RevisionAt"

// A Moment is a time, or if that is zero, so long ago by the replica's clock.
type Moment struct {
	Time time.Time     `json:"time,omitzero"`
	Ago  time.Duration `json:"ago,omitempty"`
}

// A RevisionSample is the revision that the store had at a time.
type RevisionSample struct {
	Time     time.Time `json:"time"`
	Revision int64     `json:"revision"`
	// Clock is what the replica's wall clock read meanwhile. Release 6 does not say.
	Clock time.Time `json:"clock,omitzero"`
}
