package watch

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"

	"github.com/swapline/swapline/internal/storage/backend"
)

// A Line is a connection between a borrower and a lender, for one request at a time.
// Writes block while the other end is not reading, which is all the flow control there is.
type Line interface {
	// ReadFrame's result is the caller's, which may give it to [peer.Return].
	ReadFrame() ([]byte, error)
	WriteFrames(frames ...[]byte) error
}

var (
	errStopped   = errors.New("the peer wanted no more")
	errBadRuling = errors.New("the peer's ruling does not match the request")
)

// A request starts a stream of excerpts.
type request struct {
	Want   Want
	Claims []watchedRanges
	// Unpacks says that excerpts may come compressed. Release 5 compresses nothing without it.
	Unpacks bool
	// TakesHuge says that the last excerpt may only name a huge revision. Releases 5 and 6 close the line instead.
	TakesHuge bool

	file *backend.View // the borrower's, if the Want has its revision
	// again is set if it goes on from one that was unresolved.
	again bool
}

// A source answers a request. It passes on the ruling, if its peer gives one,
// and then consecutive excerpts until it has no more or take returns false.
type source func(asked request, rule func(ruling), take func(*excerpt) bool) error

// streamed is the other end of [Lender.Lend]. After an error the line is out of step.
func streamed(line Line, asked request, rule func(ruling), take func(*excerpt) bool) error {
	asked.Unpacks, asked.TakesHuge = true, true
	frame, err := encode(asked)
	if err != nil {
		return err
	}
	if err := line.WriteFrames(frame); err != nil {
		return err
	}
	if frame, err = line.ReadFrame(); err != nil {
		return err
	}
	var r ruling
	if err := decode(frame, &r); err != nil || len(r.Findings) != len(asked.Claims) {
		return cmp.Or(err, errBadRuling)
	}
	rule(r)
	return takeExcerpts(line, asked, take)
}

// takeExcerpts reads ahead of take only while excerpts are being resolved.
func takeExcerpts(line Line, asked request, take func(*excerpt) bool) error {
	resolving := resolutions{view: asked.file}
	defer resolving.wait()
	mostPending := countReaders() * stretchesEach // as at the lender, so that a slow one does not stop the line
	for want := asked.Want; ; {
		x, err := readExcerpt(line, want)
		if err != nil {
			return cmp.Or(resolving.handOver(0, take), err)
		}
		want.From = x.through + 1
		last := !x.more
		resolving.begin(x)
		if last {
			return resolving.handOver(0, take)
		}
		if err := resolving.handOver(mostPending, take); err != nil {
			return err
		}
	}
}

func readExcerpt(line Line, want Want) (*excerpt, error) {
	frame, err := line.ReadFrame()
	if err != nil {
		return nil, err
	}
	if frame, err = decompressExcerpt(frame); err != nil {
		return nil, err
	}
	return parseExcerpt(frame, want)
}

// encode uses gob because it keeps names that are not valid UTF-8 as they are.
func encode[T request | ruling](message T) ([]byte, error) {
	var b bytes.Buffer
	err := gob.NewEncoder(&b).Encode(message)
	return b.Bytes(), err
}

func decode[T request | ruling](frame []byte, message *T) error {
	return gob.NewDecoder(bytes.NewReader(frame)).Decode(message)
}
