package fork

// Greetings and requests for feeds carry a side. Replicas that have another reason to compare exchange theirs in a
// call.

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/wait"
)

// Suspect has [Examiner.Examine] called soon. It does not block.
func (e *Examiner) Suspect(to peer.Address) { offer(e.suspects, to) }

// Accuse has [Examiner.Confront] called soon. It does not block.
func (e *Examiner) Accuse(to peer.Address) { offer(e.accused, to) }

// offer drops the address if another waits. The message that gave it comes again.
func offer(queue chan<- peer.Address, to peer.Address) {
	select {
	case queue <- to:
	default:
	}
}

func (e *Examiner) examineSuspects(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case to := <-e.suspects:
			e.Examine(ctx, to)
			wait.Sleep(ctx, spreadInterval)
		case to := <-e.accused:
			e.Confront(ctx, to)
			if len(e.accused) > 0 { // the same peer, which may have given way by now
				<-e.accused
			}
		case <-ctx.Done():
		}
	}
}

// Examine exchanges sides with whichever replica is at an address, and returns that one's.
// Its Conflict is set if either has found one.
func (e *Examiner) Examine(ctx context.Context, to peer.Address) (other Side, answered bool) {
	other, err := e.exchange(ctx, to, e.Side())
	if err != nil {
		return Side{}, false // whatever led here will do so again
	}
	own := e.Meet(other)
	if own.Conflict && !other.Conflict {
		_, _ = e.exchange(ctx, to, own) // or it hears at the next meeting
	}
	other.Conflict = own.Conflict
	return other, true
}

// Confront acts on a conflict that an append or a file of that peer has shown.
func (e *Examiner) Confront(ctx context.Context, to peer.Address) {
	own := e.Side()
	own.Conflict = true
	other, err := e.exchange(ctx, to, own)
	switch {
	case err == nil:
		e.Meet(other)
	case ctx.Err() == nil:
		e.StopAlone()
	}
}

func (e *Examiner) exchange(ctx context.Context, to peer.Address, own Side) (other Side, _ error) {
	if own.Cluster == 0 || to.Member == 0 && !peer.Trusts(e.URLs, to.URL) {
		return Side{}, peer.ErrOtherCluster
	}
	ctx, cancel := context.WithTimeout(ctx, e.Network.Stretch(to, exchangeTimeout, exchangeTrips))
	defer cancel()
	body, err := json.Marshal(own)
	if err != nil {
		return Side{}, err
	}
	var reply []byte
	if own.SetAside { // it may be of another cluster than either replica
		reply, err = e.Network.Tell(ctx, to.URL, peer.CallHistories, body)
	} else {
		reply, err = e.Network.Call(ctx, to, peer.CallHistories, body)
	}
	if err != nil {
		return Side{}, err
	}
	err = json.Unmarshal(reply, &other)
	return other, err
}

func (e *Examiner) serveExchange(_ context.Context, from peer.Identity, body []byte) ([]byte, error) {
	var other Side
	if err := json.Unmarshal(body, &other); err != nil {
		return nil, err
	}
	cluster := e.Store.Identity().Cluster
	if cluster == 0 || from.Cluster != cluster && !other.SetAside { // that disk's successor names no cluster
		return nil, peer.ErrOtherCluster
	}
	if other.Cluster != cluster {
		e.markIfLater(other)
		return nil, peer.ErrOtherCluster
	}
	return json.Marshal(e.Meet(other))
}

func (e *Examiner) examineAll(ctx context.Context, peers []peer.Address) {
	var exchanges sync.WaitGroup
	for _, to := range peers {
		exchanges.Go(func() { e.Examine(ctx, to) })
	}
	exchanges.Wait()
}

// spreadMarks passes the open marks on. It also keeps them current, and finds a choice that was made on another side.
func (e *Examiner) spreadMarks(ctx context.Context, marked wait.Signal) {
	for {
		select {
		case <-marked:
		case <-ctx.Done():
			return
		}
		var urls []string
		for _, m := range e.Store.Marks() {
			urls = append(urls, m.URLs...)
		}
		e.examineAll(ctx, append(e.Peers(), e.othersAt(urls)...))
		wait.Sleep(ctx, e.spreadPause())
	}
}

// patrol examines the addresses in the settings at which no member is listed. Two sides may have no other way to
// each other.
func (e *Examiner) patrol(ctx context.Context) {
	for len(e.othersAt(e.Configured)) > 0 && wait.Beat(ctx, patrolInterval) {
		listed := urlsOf(nil, e.Store.Identity().Members)
		isListed := func(url string) bool { return peer.Overlap(listed, []string{url}) }
		unlisted := slices.DeleteFunc(slices.Clone(e.Configured), isListed)
		e.examineAll(ctx, e.othersAt(unlisted))
	}
}

// othersAt returns each of the addresses once, but for this replica's own.
func (e *Examiner) othersAt(urls []string) (others []peer.Address) {
	for _, url := range slices.Compact(slices.Sorted(slices.Values(urls))) {
		if !slices.Contains(e.URLs, url) {
			others = append(others, peer.Address{URL: url})
		}
	}
	return others
}
