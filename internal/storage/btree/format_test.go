package btree

import (
	"math"
	"testing"
)

// inEachFormat runs a load on a file of the oldest format and on one of the newest, and returns what each cost.
func inEachFormat(t *testing.T, load func(*fixture) int64) (oldest, newest int64) {
	t.Parallel()
	var costs []int64
	for _, oldCommits := range []uint64{math.MaxUint64, 0} {
		f := newFixture(t, 1)
		f.cache, f.oldCommits = NewCache(64<<20), oldCommits
		f.reopen(f.device)
		costs = append(costs, load(f))
		f.check()
	}
	return costs[0], costs[1]
}

func TestStacksOfBuffersHalveTheBytesOfScatteredChanges(t *testing.T) {
	const keys, commits, changes = 20_000, 600, 20
	oldest, newest := inEachFormat(t, func(f *fixture) int64 {
		for n := range keys {
			f.trees[0][key(0, n)] = cell{make([]byte, 20), 1}
		}
		f.commit()
		var written int64
		for range commits {
			for range changes {
				f.trees[0][key(0, f.random.IntN(keys))] = cell{randomBytes(f.random, 20), 2}
			}
			f.commit()
			written += f.file.PageBytes()
		}
		return written
	})
	if newest > oldest/2 {
		t.Errorf("stacks wrote %d bytes, and single buffers %d", newest, oldest)
	}
}

// Each commit replaces the last one's heartbeats, and adds as many records that stay.
func TestBriefRecordsLeaveNothingToCopy(t *testing.T) {
	const commits, heartbeats = 12, 300
	value := make([]byte, 4000)
	oldest, newest := inEachFormat(t, func(f *fixture) int64 {
		var last [heartbeats]ID
		for range commits {
			for i := range last {
				f.records[last[i]] = nil
				f.lastID.Major += 2
				last[i] = f.lastID
				f.records[last[i]], f.records[ID{Major: last[i].Major - 1}] = value, value
			}
			batch := f.batch()
			for i, r := range batch.Records {
				if r.ID.Major%2 == 0 {
					batch.Records[i].Life = 2 * heartbeats
				}
			}
			next, err := f.file.Commit(batch)
			f.must(err)
			f.last.Release()
			f.last = next
			f.cleanFully()
		}
		return f.last.Usage().Written[MovedRecords]
	})
	if newest > oldest/2 {
		t.Errorf("the cleaner copied %d bytes, and %d with one heap", newest, oldest)
	}
}

func TestManifestsAreShortBetweenCompactions(t *testing.T) {
	const records, commits = 400_000, 20
	oldest, newest := inEachFormat(t, func(f *fixture) int64 {
		var load, compaction Batch
		for major := uint64(1); major <= records; major++ {
			load.Records = append(load.Records, Record{ID: ID{Major: major}, Data: []byte{}})
			if major%maxRecords != 1 { // the first of each extent stays, and so does its bitmap
				compaction.Records = append(compaction.Records, Record{ID: ID{Major: major}})
			} else {
				f.model.records[ID{Major: major}] = []byte{}
			}
		}
		f.commit()
		for _, batch := range []*Batch{&load, &compaction} {
			s, err := f.file.Commit(batch)
			f.must(err)
			s.Release()
		}
		f.lastID.Major = records + 1
		f.file.SetLeeway(1)
		before := f.file.written[Manifests]
		for range commits {
			f.add([]byte("new"))
			f.commit()
		}
		written := f.file.written[Manifests] - before
		f.reopen(deviceWith(f.device.data))
		return written
	})
	if newest > oldest/5 {
		t.Errorf("short manifests took %d bytes, and whole ones %d", newest, oldest)
	}
}
