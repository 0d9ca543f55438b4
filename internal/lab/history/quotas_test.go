package history

import (
	"errors"
	"testing"
	"time"
)

// guardedStory fills a prefix that may hold one key, and lets a lease outlast its TTL in a hold.
func guardedStory() *story {
	s := &story{named: map[string]*Record{}}
	first := KV{Key: "k/m/a", Value: "one", Create: 2, Mod: 2, Version: 1}
	s.add("witness", 0, 0, Record{Revision: 1, Watch: &Watch{ID: 1, Created: &Watched{Span: all, Start: 2, Witness: true}}})
	s.add("quota", 1, 2, Record{Quota: &Quota{Parent: "k/", Bytes: 100, Keys: 1}})
	s.add("put", 10, 20, Record{Revision: 2, Txn: put(first)})
	s.add("event", 25, 25, Record{Revision: 2, Watch: &Watch{ID: 1, Events: events(first)}})
	s.add("refusal", 30, 40, Record{Txn: put(KV{Key: "k/m/b", Value: "two"})})
	s.refuse("refusal", errors.New(QuotaExceeded+`: the prefix "k/m/" may hold 1 keys`))
	s.add("read", 5, 6, Record{Revision: 1, Txn: get(all, 0)})
	s.add("grant", 100, 110, Record{Revision: 2, Lease: &Lease{Verb: Grant, ID: 7, TTL: 2}})
	s.add("hold", 1000, 1010, Record{Hold: &Hold{For: 5 * time.Second}})
	s.add("expiry", 7000, 7010, Record{Revision: 2, Lease: &Lease{Verb: Inspect, ID: 7}})
	return s
}

func TestQuotasAndHoldsAreChecked(t *testing.T) {
	for name, test := range map[string]struct {
		doctor func(*story)
		broken Promise
	}{
		"as it was":                   {func(*story) {}, ""},
		"a put past the keys":         {func(s *story) { s.named["quota"].Quota.Keys = 0 }, ExactQuotas},
		"a put past the bytes":        {func(s *story) { s.named["quota"].Quota.Bytes = 7 }, ExactQuotas},
		"a refusal with room":         {func(s *story) { s.named["quota"].Quota.Keys = 2 }, ExactQuotas},
		"a refusal before it is full": {func(s *story) { s.move("refusal", 3, 4) }, ExactQuotas},
		"a refusal of an overwrite":   {func(s *story) { s.named["refusal"].Txn.Then[0].Key = "k/m/a" }, ExactQuotas},
		"a refusal with no quota":     {func(s *story) { s.drop("quota") }, ExactQuotas},
		"a refusal names another":     {func(s *story) { s.named["refusal"].Error = QuotaExceeded + `: "k/n/"` }, ExactQuotas},
		"an expiry in the hold":       {func(s *story) { s.move("expiry", 4000, 4010) }, HoldsLast},
		"an expiry after a release": {func(s *story) {
			s.move("expiry", 4000, 4010)
			s.add("release", 500, 600, Record{Outcome: Unknown, Hold: &Hold{}})
		}, ""},
	} {
		s := guardedStory()
		test.doctor(s)
		if report := Check(&s.History); test.broken == "" && !report.Passed() || test.broken != "" && report.Broken[test.broken] == nil {
			t.Errorf("%s: want %q broken, and got\n%v", name, test.broken, report)
		}
	}
}
