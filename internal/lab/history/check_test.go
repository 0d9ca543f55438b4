package history

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const ms = time.Millisecond

// story is a short, right history whose records have names, so that a test can doctor one.
type story struct {
	History
	named map[string]*Record
}

func (s *story) add(name string, call, ret time.Duration, r Record) {
	r.Call, r.Return = call*ms, ret*ms
	s.named[name] = &r
	s.Records = append(s.Records, &r)
}

func (s *story) drop(name string) {
	s.Records = slices.DeleteFunc(s.Records, func(r *Record) bool { return r == s.named[name] })
}

func (s *story) move(name string, call, ret time.Duration) {
	s.named[name].Call, s.named[name].Return = call*ms, ret*ms
}

func (s *story) refuse(name string, err error) {
	r := s.named[name]
	r.Outcome, r.Error, r.Revision, r.Txn.Results = Refused, err.Error(), 0, nil
}

// witness adds changes to the end of what the witness saw.
func (s *story) witness(changes ...KV) {
	s.add("late", 9000, 9000, Record{Revision: changes[0].Mod, Watch: &Watch{ID: 1, Events: events(changes...)}})
}

var (
	all = Prefix("k/")
	a2  = KV{Key: "k/a", Value: "one", Create: 2, Mod: 2, Version: 1}
	a3  = KV{Key: "k/a", Value: "two", Create: 2, Mod: 3, Version: 2}
	b4  = KV{Key: "k/b", Value: "three", Create: 4, Mod: 4, Version: 1}
	b5  = KV{Key: "k/b", Mod: 5}
	c6  = KV{Key: "k/c", Value: "four", Create: 6, Mod: 6, Version: 1, Lease: 7}
	c7  = KV{Key: "k/c", Mod: 7}
)

func events(changes ...KV) []Event {
	var list []Event
	for _, kv := range changes {
		list = append(list, Event{KV: kv})
	}
	return list
}

func put(kv KV, replaced ...KV) *Txn {
	return &Txn{Then: []Op{{Verb: Put, Span: Span{Key: kv.Key}, Value: kv.Value, Lease: kv.Lease}}, Results: []Result{{KVs: replaced}}}
}

func get(span Span, revision int64, found ...KV) *Txn {
	return &Txn{Then: []Op{{Verb: Get, Span: span, Revision: revision}}, Results: []Result{{KVs: found, Count: int64(len(found))}}}
}

func local(t *Txn) *Txn {
	t.Serializable = true
	return t
}

func rightStory() *story {
	s := &story{History: History{Header: Header{AllFaults: true}}, named: map[string]*Record{}}
	keyA := Span{Key: "k/a"}
	swap := put(a3, a2)
	swap.If = []Compare{{Key: "k/a", Mod: 2}}

	s.add("witness", 0, 0, Record{Revision: 1, Watch: &Watch{ID: 1, Created: &Watched{Span: all, Start: 2, Witness: true}}})
	s.add("watch", 0, 0, Record{Revision: 1, Watch: &Watch{ID: 2, Created: &Watched{Span: keyA, Prev: true}}})
	s.add("put", 10, 20, Record{Revision: 2, Txn: put(a2)})
	s.add("event", 25, 25, Record{Revision: 2, Watch: &Watch{ID: 2, Events: events(a2)}})
	s.add("swap", 30, 40, Record{Revision: 3, Txn: swap})
	s.add("racing read", 32, 45, Record{Revision: 2, Txn: get(keyA, 0, a2)})
	s.add("next event", 46, 46, Record{Revision: 3, Watch: &Watch{ID: 2, Events: []Event{{KV: a3, Prev: a2}}}})
	s.add("read", 50, 55, Record{Revision: 3, Txn: get(keyA, 0, a3)})
	s.add("comparison", 32, 45, Record{Revision: 2, Txn: &Txn{If: slices.Clone(swap.If)}})
	s.add("stale local read", 50, 55, Record{Node: 1, Revision: 2, Txn: local(get(keyA, 0, a2))})
	s.add("local read", 60, 65, Record{Node: 1, Revision: 3, Txn: local(get(keyA, 0, a3))})
	s.add("unknown put", 70, 80, Record{Outcome: Unknown, Txn: &Txn{Then: put(b4).Then}})
	s.add("scan", 100, 110, Record{Revision: 4, Txn: get(all, 0, a3, b4)})
	s.add("past read", 100, 110, Record{Revision: 4, Txn: get(keyA, 2, a2)})
	s.add("progress", 115, 115, Record{Revision: 4, Watch: &Watch{ID: 2}})
	s.add("unknown delete", 120, 130, Record{Outcome: Unknown, Txn: &Txn{Then: []Op{{Verb: Delete, Span: Span{Key: "k/b"}}}}})
	s.add("put that never applied", 120, 130, Record{Outcome: Unknown, Txn: &Txn{Then: put(KV{Key: "k/d", Value: "five"}).Then}})
	s.add("grant", 200, 210, Record{Revision: 5, Lease: &Lease{Verb: Grant, ID: 7, TTL: 2}})
	s.add("attach", 220, 230, Record{Revision: 6, Txn: put(c6)})
	s.add("compact", 300, 310, Record{Revision: 6, Compact: 4})
	s.add("old watch", 320, 320, Record{Revision: 2, Watch: &Watch{ID: 3, Created: &Watched{Span: all, Start: 3}}})
	s.add("cancel", 321, 321, Record{Watch: &Watch{ID: 3, Compacted: 4}})
	s.add("compacted read", 330, 340, Record{Txn: get(keyA, 3)})
	s.refuse("compacted read", rpctypes.ErrCompacted)
	s.add("renew", 1000, 1010, Record{Revision: 6, Lease: &Lease{Verb: Renew, ID: 7, TTL: 2}})
	s.add("pause", 1100, 2100, Record{Down: []int{2}})
	s.add("read across the pause", 1200, 2300, Record{Node: 2, Revision: 6, Txn: get(keyA, 0, a3)})
	s.add("status", 2400, 2410, Record{Revision: 6, Applied: 20})
	s.add("other status", 2400, 2410, Record{Node: 1, Revision: 6, Applied: 20})
	s.add("witnessed", 2500, 2500, Record{Revision: 6, Watch: &Watch{ID: 1, Events: events(a2, a3, b4, b5, c6)}})
	s.add("expiry", 3500, 3500, Record{Revision: 7, Watch: &Watch{ID: 1, Events: events(c7)}})
	s.add("late renewal", 3600, 3610, Record{Revision: 7, Lease: &Lease{Verb: Renew, ID: 7}})
	s.add("hash", 4000, 4010, Record{Hash: &Hash{Revision: 7, Floor: 4, Sum: 99}})
	s.add("ballast put", 4000, 4010, Record{Revision: 7, Ballast: &Ballast{Key: 1, Put: true, Sum: 11}})
	s.add("ballast read", 4020, 4030, Record{Revision: 7, Ballast: &Ballast{Key: 1, Mod: 7, Sum: 11}})
	s.add("past ballast read", 4020, 4030, Record{Revision: 7, Ballast: &Ballast{Key: 1, At: 6, Mod: 1, Sum: 10}})
	s.add("allow", 120, 130, Record{Revision: 4, Rights: &Rights{Verb: Allow, Guest: 1}})
	s.add("use", 140, 150, Record{Node: 3, Revision: 4, Rights: &Rights{Verb: Follow, Guest: 1}})
	s.add("forbid", 160, 170, Record{Revision: 4, Rights: &Rights{Verb: Forbid, Guest: 1}})
	s.add("stale use", 180, 190, Record{Node: 3, Revision: 4, Rights: &Rights{Verb: Read, Guest: 1}})
	s.add("denial", 400, 410, Record{Node: 3, Outcome: Refused, Error: rpctypes.ErrPermissionDenied.Error(), Rights: &Rights{Verb: Read, Guest: 1}})
	s.add("other hash", 4000, 4010, Record{Node: 1, Hash: &Hash{Revision: 7, Floor: 4, Sum: 99}})
	return s
}

type doctoring struct {
	name   string
	breaks Promise // "" if the history is still right
	doctor func(*story)
}

var doctorings = []doctoring{
	{"untouched", "", func(*story) {}},

	{"an acknowledged write is missing", NoLostWrite, func(s *story) {
		s.add("lost", 5000, 5010, Record{Revision: 8, Txn: put(KV{Key: "k/e", Value: "six"})})
		s.witness(KV{Key: "k/d", Value: "five", Create: 9, Mod: 9, Version: 1})
	}},
	{"two writes share a revision", NoLostWrite, func(s *story) {
		s.add("twin", 10, 20, Record{Revision: 2, Txn: put(KV{Key: "k/e", Value: "six"})})
	}},
	{"a write of unknown outcome applies late", "", func(s *story) {
		s.witness(KV{Key: "k/d", Value: "five", Create: 8, Mod: 8, Version: 1})
	}},
	{"a write of unknown outcome applies twice", WritesOnce, func(s *story) {
		s.witness(KV{Key: "k/b", Value: "three", Create: 8, Mod: 8, Version: 1})
	}},
	{"an acknowledged write applies again", WritesOnce, func(s *story) {
		s.witness(KV{Key: "k/a", Value: "one", Create: 2, Mod: 8, Version: 3})
	}},
	{"a refused write applies", WritesOnce, func(s *story) { s.refuse("unknown put", rpctypes.ErrTooManyRequests) }},
	{"nobody asked for a put", WritesOnce, func(s *story) { s.drop("unknown put") }},
	{"nobody asked for a delete", WritesOnce, func(s *story) { s.drop("unknown delete") }},
	{"a key is gone before its delete is sent", WritesOnce, func(s *story) { s.move("unknown delete", 211, 212) }},
	{"a range delete spares a key", WritesOnce, func(s *story) { s.named["unknown delete"].Txn.Then[0].Span = all }},
	{"a range delete and a single one both fit the first of two deletions", "", func(s *story) { deleteTwice(s, all) }},
	{"one delete of unknown outcome applies twice", WritesOnce, func(s *story) { deleteTwice(s, Span{Key: "k/z"}) }},
	{"a write fails with a code that clients resend on", WritesOnce, func(s *story) { s.named["unknown put"].Outcome = Resend }},

	{"a write ends unknown beside a leader that fails", KnownFate, func(s *story) {
		s.add("loss", 60, 90, Record{Node: 1, Fault: &Fault{Name: "lose-leader", Patience: time.Second}})
	}},
	{"a write ends unknown at the leader that fails", "", func(s *story) {
		s.add("loss", 60, 90, Record{Fault: &Fault{Name: "lose-leader", Patience: time.Second}})
	}},

	{"a read is stale", Linearizable, func(s *story) { s.move("racing read", 41, 45) }},
	{"a comparison alone is stale", Linearizable, func(s *story) { s.move("comparison", 41, 45) }},
	{"a read sees a write before it is sent", Linearizable, func(s *story) { s.move("unknown put", 111, 112) }},
	{"writes are out of order", Linearizable, func(s *story) { s.move("swap", 1, 5) }},
	{"a revision that exists is called future", Linearizable, func(s *story) { s.refuse("past read", rpctypes.ErrFutureRev) }},
	{"a read ignores an acknowledged compaction", Linearizable, func(s *story) {
		s.add("under", 400, 410, Record{Revision: 6, Txn: get(Span{Key: "k/a"}, 2, a2)})
	}},

	{"a scan mixes two states", OneState, func(s *story) { s.named["scan"].Txn = get(all, 0, a2, b4) }},
	{"a scan misses a key", OneState, func(s *story) { s.named["scan"].Txn = get(all, 0, a3) }},
	{"a count is wrong", OneState, func(s *story) { s.named["scan"].Txn.Results[0].Count++ }},
	{"a value is corrupt", OneState, func(s *story) { s.named["read"].Txn.Results[0].KVs[0].Value = "twO" }},
	{"a past read gives the present", OneState, func(s *story) { s.named["past read"].Txn = get(Span{Key: "k/a"}, 2, a3) }},
	{"a local read is newer than its revision", OneState, func(s *story) { s.named["local read"].Revision = 2 }},
	{"a comparison goes the wrong way", OneState, func(s *story) { s.named["swap"].Txn.If[0].Mod = 1 }},
	{"a comparison alone is older than its revision", OneState, func(s *story) { s.named["comparison"].Revision = 3 }},

	{"a put of ballast is lost", NoLostWrite, func(s *story) { s.named["ballast read"].Ballast.Mod = 1 }},
	{"a key of ballast is gone", NoLostWrite, func(s *story) { *s.named["ballast read"].Ballast = Ballast{Key: 1} }},
	{"ballast is corrupt", OneState, func(s *story) { s.named["ballast read"].Ballast.Sum++ }},
	{"ballast is read without its value", "", func(s *story) { s.named["ballast read"].Ballast.Sum = 0 }},
	{"a past read of ballast gives the present", OneState, func(s *story) { s.named["past ballast read"].Ballast.Mod = 7 }},
	{"a read of ballast is stale", Linearizable, func(s *story) { s.named["past ballast read"].Revision = 6 }},

	{"a replica goes back", NeverBack, func(s *story) { s.move("stale local read", 66, 67) }},
	{"a replica goes back on a write", NeverBack, func(s *story) { s.named["swap"].Node = 1 }},
	{"a replica goes back on an event", NeverBack, func(s *story) { s.named["next event"].Node = 1 }},
	{"a replica that keeps no present goes back on a write", "", func(s *story) { s.named["swap"].Node, s.StaleReplicas = 1, true }},
	{"a watch from now starts before a write", NeverBack, func(s *story) {
		s.add("late watch", 41, 42, Record{Revision: 2, Watch: &Watch{ID: 4, Created: &Watched{Span: all}}})
	}},
	{"a local read calls a known revision future", NeverBack, func(s *story) {
		s.named["stale local read"].Txn.Then[0].Revision = 3
		s.refuse("stale local read", rpctypes.ErrFutureRev)
	}},
	{"a granted right is denied", TrueRights, func(s *story) { s.move("denial", 151, 155) }},
	{"a replica honours a right that it revoked", TrueRights, func(s *story) { s.named["stale use"].Node = 0 }},
	{"a replica honours a right that it denied", TrueRights, func(s *story) { s.move("stale use", 420, 430) }},
	{"a replica honours a right after showing a later write", TrueRights, func(s *story) {
		s.named["attach"].Node = 3
		s.move("stale use", 240, 250)
	}},
	{"a maintenance call needs no credential", Guarded, func(s *story) { s.named["use"].Rights = &Rights{Verb: Maintain} }},
	{"a comparison that may be stale is ahead of a replica that keeps no present", "", func(s *story) {
		s.StaleReplicas = true
		s.add("forwarded", 41, 45, Record{Node: 1, Revision: 3, Txn: local(&Txn{If: []Compare{{Key: "k/a", Mod: 3}}})})
	}},
	{"a comparison that may be stale goes back", NeverBack, func(s *story) {
		s.add("back", 66, 67, Record{Node: 1, Revision: 2, Txn: local(&Txn{If: []Compare{{Key: "k/a", Mod: 2}}})})
	}},
	{"a read is compacted before any compaction", TrueCompaction, func(s *story) { s.refuse("past read", rpctypes.ErrCompacted) }},
	{"a read at the floor is compacted", TrueCompaction, func(s *story) { s.named["compacted read"].Txn.Then[0].Revision = 4 }},
	{"the store was compacted before the history", "", func(s *story) { s.compactedAtFirst(3) }},
	{"a read at that first floor is compacted", TrueCompaction, func(s *story) { s.compactedAtFirst(2) }},
	{"a read ignores that first floor", Linearizable, func(s *story) { s.Floor = 3 }},
	{"a watch from the floor is cancelled", TrueCompaction, func(s *story) { s.named["old watch"].Watch.Created.Start = 4 }},
	{"a watch is cancelled by an invented floor", TrueCompaction, func(s *story) { s.named["cancel"].Watch.Compacted = 5 }},

	{"a read is slow", PromptReads, func(s *story) { s.drop("pause") }},
	{"a read is slow after the pause", PromptReads, func(s *story) { s.move("read across the pause", 1200, 2700) }},
	{"a replica freezes by itself", NoFreeze, func(s *story) { *s.named["pause"] = silence(2) }},
	{"the machine starves a replica", "", func(s *story) { *s.named["pause"] = silence(2); s.named["pause"].Starved = true }},
	{"it starves another than the one that freezes", NoFreeze, func(s *story) {
		*s.named["pause"] = silence(2)
		s.add("starved", 1100, 2100, Record{Node: 1, Silent: true, Starved: true})
	}},
	{"the recorder freezes", "", func(s *story) { *s.named["pause"] = silence(Recorder) }},
	{"a replica freezes under unrecorded faults", "", func(s *story) { *s.named["pause"], s.AllFaults = silence(2), false }},

	{"a watch skips an event", ExactWatches, func(s *story) { s.drop("event") }},
	{"a watch repeats an event", ExactWatches, func(s *story) { s.named["progress"].Watch.Events = []Event{{KV: a3, Prev: a2}} }},
	{"a watch reorders events", ExactWatches, func(s *story) {
		s.named["event"].Watch, s.named["next event"].Watch = s.named["next event"].Watch, s.named["event"].Watch
	}},
	{"progress overtakes an event", ExactWatches, func(s *story) { s.named["next event"].Watch.Events = nil }},
	{"the header of events overtakes the next", ExactWatches, func(s *story) { s.named["event"].Revision = 3 }},
	{"the header of a new watch overtakes its events", ExactWatches, func(s *story) { s.named["old watch"].Revision = 3 }},
	{"progress goes back", ExactWatches, func(s *story) { s.named["progress"].Revision = 2 }},
	{"an event lacks its earlier version", ExactWatches, func(s *story) { s.named["next event"].Watch.Events[0].Prev = KV{} }},
	{"an event comes before the start", ExactWatches, func(s *story) { s.named["watch"].Watch.Created.Start = 3 }},

	{"a lease's keys go early", LeasesLast, func(s *story) { s.move("expiry", 2900, 2900) }},
	{"a live lease is called gone", LeasesLast, func(s *story) { s.move("late renewal", 2800, 2810) }},
	{"a lease's keys go early on a revocation", "", func(s *story) {
		s.move("expiry", 2900, 2900)
		s.add("revoke", 2800, 2810, Record{Outcome: Unknown, Lease: &Lease{Verb: Revoke, ID: 7}})
	}},
	{"an expired lease is renewed", LeasesStayEnded, func(s *story) { s.named["late renewal"].Lease.TTL = 2 }},
	{"a revoked lease is renewed", LeasesStayEnded, func(s *story) {
		s.add("revoke", 900, 910, Record{Revision: 6, Lease: &Lease{Verb: Revoke, ID: 7}})
	}},

	{"one index has two revisions", AppliedIndex, func(s *story) { s.named["status"].Revision = 5 }},
	{"a new file has an old index", AppliedIndex, func(s *story) { s.add("old", 0, 1, Record{Revision: 1, Applied: 21}) }},
	{"hashes differ", Converges, func(s *story) { s.named["hash"].Hash.Sum++ }},
	{"a read needs no credential", Guarded, func(s *story) { s.named["read"].Txn.Anonymous = true }},
	{"a replica never returns", Recovers, func(s *story) { s.add("stuck", 9000, 9000, Record{Stuck: "did not start"}) }},
	{"the witness stops short", Complete, func(s *story) { s.drop("witnessed"); s.drop("expiry") }},
}

// deleteTwice deletes k/a while it is the only key, and again beside another.
// One unknown delete names k/a, and a second names the given span.
func deleteTwice(s *story, second Span) {
	for _, span := range []Span{{Key: "k/a"}, second} {
		s.add("delete", 5000, 5010, Record{Outcome: Unknown, Txn: &Txn{Then: []Op{{Verb: Delete, Span: span}}}})
	}
	again := KV{Key: "k/a", Value: "six", Create: 9, Mod: 9, Version: 1}
	s.add("again", 5000, 5010, Record{Outcome: Unknown, Txn: &Txn{Then: put(again).Then}})
	s.witness(KV{Key: "k/a", Mod: 8}, again, KV{Key: "k/d", Value: "five", Create: 10, Mod: 10, Version: 1}, KV{Key: "k/a", Mod: 11})
}

func silence(node int) Record {
	return Record{Node: node, Call: 1100 * ms, Return: 2100 * ms, Silent: true}
}

func TestDoctoredHistories(t *testing.T) {
	for _, d := range doctorings {
		t.Run(d.name, func(t *testing.T) {
			s := rightStory()
			d.doctor(s)
			report := Check(&s.History)
			if d.breaks == "" && !report.Passed() {
				t.Errorf("false alarm:\n%v", report)
			}
			if d.breaks != "" && report.Broken[d.breaks] == nil {
				t.Errorf("broken promises are %q, want %q among them", slices.Collect(maps.Keys(report.Broken)), d.breaks)
			}
		})
	}
}

func TestHistorySurvivesItsFile(t *testing.T) {
	s, path := rightStory(), filepath.Join(t.TempDir(), "history")
	w, err := Create(path, s.Header)
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range s.Records {
		w.Add(r)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(s.Records, loaded.Records); diff != "" || !loaded.AllFaults {
		t.Errorf("header %+v, records differ by:\n%s", loaded.Header, diff)
	}
}

// compactedAtFirst starts the history at a floor, and refuses its read of revision 2.
func (s *story) compactedAtFirst(floor int64) {
	s.Floor = floor
	s.refuse("past read", rpctypes.ErrCompacted)
}
