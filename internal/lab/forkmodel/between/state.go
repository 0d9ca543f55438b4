// Package between models rule 5, which holds between the clusters of one store. See package forkmodel.
//
// The voters act as one: they have one disk, at one set of addresses. An operator restores them, accepts
// their disks or tells them to resume, and a fault takes them back to any state that they ever had.
// Two read replicas copy the voters' state whenever they meet them, and may stay away for any time.
//
// Two histories of the same cluster are left to package within: here, such a meeting changes nothing.
package between

const (
	maxImages    = 10
	readReplicas = 2
)

// An id is a position in state.images. It also names what made that image: a write, a cluster or a resume.
type id uint8

// none is the image of a read replica that has no file yet.
const none id = maxImages

// A set holds ids.
type set uint16

func (s set) has(i id) bool { return s&(1<<i) != 0 }

func (s set) with(i id) set { return s | 1<<i }

// An image is one state that the voters' disk has had. A backup, a machine's snapshot and a read replica's file
// are each an image.
type image struct {
	cluster id
	// name is what other clusters must list to replace this one. It is the cluster's ID until a resume.
	name id
	// replaces is the list.
	replaces set
	// recorded is false if an older release founded the cluster. Such a one has no list,
	// and replaces then has the clusters that its epochs still show it to come from.
	recorded bool

	truth
}

// truth is what only the checks may read.
type truth struct {
	// past has this image and all that it has come from.
	past   set
	writes set
	// order is the last thing that an operator did on the way here: a founding or a resume.
	order id
	// overruled has the orders that those operators knew of, and meant to replace.
	overruled set
	// givenUp has the writes that had been made when the last of those operators spoke.
	givenUp set
}

// A Budget says how often each step may be taken in one run.
type Budget struct {
	Writes, Foundings, Reverts, Resumes uint8
}

type state struct {
	images [maxImages]image
	count  id

	voters id
	// marks has the names of the clusters over which the voters have stopped.
	marks   set
	readers [readReplicas]id
	left    Budget

	// The rest is for the checks.

	// objectors has the orders behind the marks.
	objectors set
	lastOrder id
	allWrites set
	// strayWrites were made by voters that a revert had taken back past an order, before anyone could tell them.
	strayWrites set
	reverted    bool
}

// advance gives the voters a new image, which starts as a copy of another.
func (s *state) advance(from id) *image {
	next := &s.images[s.count]
	*next = s.images[from]
	next.past = next.past.with(s.count)
	s.voters = s.count
	s.count++
	return next
}

// noteOrder records that an operator has made the voters' image.
func (s *state) noteOrder(overruled set) {
	made := &s.images[s.voters]
	made.overruled |= overruled.with(made.order)
	made.order = s.voters
	made.givenUp = s.allWrites
	s.lastOrder = s.voters
	s.marks, s.objectors = 0, 0
}
