package certs

import (
	"encoding/binary"
	"hash/maphash"
	"math/big"
)

type serialNumber string

func serialOf(number *big.Int) serialNumber { return serialNumber(number.Bytes()) }

// A serialSet packs each number, after its length, into the run that its hash picks.
// Revoked connections stay open while it is filled, which takes several times as long with a map of the numbers.
type serialSet map[uint64][]byte

const serialRuns = 4096

var serialSeed = maphash.MakeSeed()

func (n serialNumber) run() uint64 { return maphash.String(serialSeed, string(n)) % serialRuns }

func (s serialSet) add(n serialNumber) {
	run := n.run()
	s[run] = append(binary.AppendUvarint(s[run], uint64(len(n))), n...)
}

func (s serialSet) has(n serialNumber) bool {
	for rest := s[n.run()]; len(rest) > 0; {
		size, start := binary.Uvarint(rest)
		end := start + int(size)
		if string(rest[start:end]) == string(n) {
			return true
		}
		rest = rest[end:]
	}
	return false
}
