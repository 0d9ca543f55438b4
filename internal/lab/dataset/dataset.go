// Package dataset defines a fleet's keys and values. A value proves which key
// and which write it belongs to, so any process can check any reply without
// remembering what was written.
package dataset

import (
	"bytes"
	"math"
)

const (
	// Prefix holds every key that a benchmark touches.
	Prefix = "/bench/"
	// SharedPrefix holds the groups that are in no rack, because every client may watch them.
	SharedPrefix = Prefix + "shared/"

	configPrefix = Prefix + "config/"
	keyBytes     = len(configPrefix + "1234567/1234567/1234567")
)

// Dataset is a fleet's configuration: groups of the same number of keys, each under a prefix.
// The small groups come first and the cold ones last. The groups between them hold objects.
type Dataset struct {
	Groups       int
	KeysPerGroup int
	SmallGroups  int // such as heartbeats
	ColdGroups   int // many small keys that are seldom written
	// With Racks, the groups are dealt out among this many prefixes, except for the first SharedGroups.
	// Keys' numbers then follow their order only within a group.
	Racks        int
	SharedGroups int

	Values       Values
	SmallBytes   int  // the mean size in the small groups; zero means 500
	LargeObjects bool // objects are Pods of 15 KB and Nodes of 55 KB
}

// Sized gives the dataset enough keys in each group for its values to come to about that many bytes.
func (d Dataset) Sized(size int64) Dataset {
	d.KeysPerGroup = max(1, int(math.Round(float64(size)/float64(d.MeanBytes())/float64(d.Groups))))
	return d
}

func (d Dataset) objectGroups() int { return d.Groups - d.SmallGroups - d.ColdGroups }

// MeanBytes is the mean size of a value.
func (d Dataset) MeanBytes() int {
	return (d.SmallGroups*d.smallBytes() + d.objectGroups()*d.objectBytes() + d.ColdGroups*meanColdBytes) / d.Groups
}

func (d *Dataset) small(id int) bool { return d.SmallGroups > 0 && id < d.SmallGroups*d.KeysPerGroup }

func (d *Dataset) cold(id int) bool {
	return d.ColdGroups > 0 && id >= (d.Groups-d.ColdGroups)*d.KeysPerGroup
}

// Keys is how many keys there are. They are numbered from zero, in key order.
func (d Dataset) Keys() int { return d.Groups * d.KeysPerGroup }

// Key is the name of a key.
func (d Dataset) Key(id int) []byte { return d.appendKey(make([]byte, 0, keyBytes), id) }

// IsKey reports whether that is the name of the key.
func (d Dataset) IsKey(name []byte, id int) bool {
	var buffer [keyBytes]byte
	return bytes.Equal(name, d.appendKey(buffer[:0], id))
}

func (d Dataset) appendKey(text []byte, id int) []byte {
	return appendPadded(d.appendGroup(text, id/d.KeysPerGroup), id%d.KeysPerGroup)
}

func (d Dataset) appendGroup(text []byte, group int) []byte {
	switch {
	case group < d.SharedGroups:
		text = append(text, SharedPrefix...)
	case d.Racks > 0:
		text = appendRack(text, group%d.Racks)
	default:
		text = append(text, configPrefix...)
	}
	return append(appendPadded(text, group), '/')
}

func appendRack(text []byte, rack int) []byte {
	return append(appendPadded(append(text, configPrefix...), rack), '/')
}

// RackPrefix holds the groups of one rack, or all groups if there are no racks.
func (d Dataset) RackPrefix(rack int) string {
	if d.Racks == 0 {
		return configPrefix
	}
	return string(appendRack(nil, rack))
}

// Span is the range that holds count groups, from the first. For one group, or all, it is a prefix.
func (d Dataset) Span(first, count int) (key, end []byte) {
	key = []byte(configPrefix)
	switch count {
	case 1:
		key = d.appendGroup(nil, first)
	case d.Groups:
	default:
		return appendPadded(key, first), appendPadded([]byte(configPrefix), first+count)
	}
	end = bytes.Clone(key)
	end[len(end)-1]++
	return key, end
}

func appendPadded(text []byte, number int) []byte {
	text = append(text, "0000000"...)
	for i := len(text) - 1; number > 0; i, number = i-1, number/10 {
		text[i] += byte(number % 10)
	}
	return text
}
