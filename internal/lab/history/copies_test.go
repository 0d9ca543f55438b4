package history

import "testing"

func TestCopiesListsOfQuotasAndBareRepliesAreChecked(t *testing.T) {
	for name, test := range map[string]struct {
		record Record
		broken Promise
	}{
		"a backup":                       {Record{Copy: &Copy{Revision: 3, Span: all, KVs: []KV{a3}}}, ""},
		"a stale backup":                 {Record{Copy: &Copy{Revision: 2, Span: all, KVs: []KV{a2}}}, TrueCopies},
		"a backup that lacks a key":      {Record{Copy: &Copy{Revision: 4, Span: all, KVs: []KV{a3}}}, TrueCopies},
		"a revision":                     {Record{Copy: &Copy{UntilRevision: 2, Revision: 2, Span: all, KVs: []KV{a2}}}, ""},
		"another revision":               {Record{Copy: &Copy{UntilRevision: 2, Revision: 3, Span: all, KVs: []KV{a3}}}, TrueCopies},
		"a time":                         {Record{Copy: &Copy{UntilTime: 25 * ms, Revision: 2, Span: all, KVs: []KV{a2}}}, ""},
		"a write after the time":         {Record{Copy: &Copy{UntilTime: 25 * ms, Revision: 3, Span: all, KVs: []KV{a3}}}, TrueCopies},
		"a list":                         {Record{Usage: []Usage{{Prefix: "k/", Keys: 1}}}, ""},
		"a list of no revision":          {Record{Usage: []Usage{{Prefix: "k/", Keys: 1}, {Prefix: "k/b", Keys: 1}}}, OneState},
		"a stale list":                   {Record{Usage: []Usage{{Prefix: "k/"}}}, OneState},
		"a count":                        {Record{Revision: 3, Txn: &Txn{Then: []Op{{Verb: Get, Span: all, Bare: true}}, Results: []Result{{Count: 1}}}}, ""},
		"a count of another number":      {Record{Revision: 3, Txn: &Txn{Then: []Op{{Verb: Get, Span: all, Bare: true}}, Results: []Result{{Count: 2}}}}, OneState},
		"a reply with too few responses": {Record{Revision: 3, Txn: &Txn{Then: []Op{{Verb: Get, Span: all, Bare: true}}}}, OneState},
	} {
		s := rightStory()
		s.add(name, 56, 58, test.record)
		if report := Check(&s.History); test.broken == "" && !report.Passed() || test.broken != "" && report.Broken[test.broken] == nil {
			t.Errorf("%s: want %q broken, and got\n%v", name, test.broken, report)
		}
	}
}
