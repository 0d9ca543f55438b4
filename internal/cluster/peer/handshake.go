package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/swapline/swapline/internal/compat"
)

// Reasons for which a handshake fails. Both ends reach the same verdict.
var (
	ErrOtherCluster = errors.New("the peer belongs to another cluster")
	ErrOtherMember  = errors.New("another member answers at this address")
	ErrVersion      = errors.New("the peer speaks another protocol version")
	ErrNoService    = errors.New("the peer does not offer this service")

	errNotPeer = errors.New("not a Swapline peer: check the port, and http against https")
)

var magic = [6]byte{'S', 'W', 'P', 'L', 'N', 0}

// preamble starts a hello, and keeps its layout in every release. Each end gives
// its cluster's version, and hangs up on one that its build does not know.
type preamble struct {
	Magic   [6]byte
	Version compat.Version
}

// hello is what each end sends first: the dialler, then the listener.
type hello struct {
	Service Service // in the answer, zero if it is not offered
	From    Identity
	To      uint64
}

func writeHello(w io.Writer, version compat.Version, h hello) error {
	start, err := binary.Append(nil, binary.LittleEndian, preamble{magic, version})
	if err != nil {
		return err
	}
	body, err := binary.Append(nil, binary.LittleEndian, h)
	if err != nil {
		return err
	}
	_, err = w.Write(appendFrame(start, nil, body))
	return err
}

func readHello(r io.Reader) (version compat.Version, h hello, err error) {
	var start preamble
	if err := binary.Read(r, binary.LittleEndian, &start); err != nil {
		return 0, h, err
	}
	if start.Magic != magic {
		return 0, h, errNotPeer
	}
	if start.Version > compat.Newest {
		return 0, h, errTooNew(start.Version)
	}
	body, err := readFrame(r, new(frameHeader), binary.Size(h))
	if err != nil {
		return 0, h, err
	}
	_, err = binary.Decode(body, binary.LittleEndian, &h)
	return start.Version, h, err
}

// admit decides whether the replica called listener may take this dialler's connection.
func (h hello) admit(listener Identity) error {
	if h.From.Cluster != 0 && listener.Cluster != 0 && h.From.Cluster != listener.Cluster {
		return fmt.Errorf("%w: cluster %x dialled cluster %x", ErrOtherCluster, h.From.Cluster, listener.Cluster)
	}
	if h.To != 0 && h.To != listener.Member {
		return fmt.Errorf("%w: %x, not %x", ErrOtherMember, listener.Member, h.To)
	}
	return nil
}
