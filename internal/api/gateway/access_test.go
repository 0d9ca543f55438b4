package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOriginsAndHostsMatchAsPeopleWriteThem(t *testing.T) {
	access := Access{Origins: []string{"https://a.example", " https://B.example/"}, Hosts: []string{"Store.example", ""}}
	for _, c := range []struct {
		host, origin string
		admitted     bool
	}{
		{"store.example:2379", "https://b.example", true},
		{"store.example", "http://b.example", false},
		{"store.example", "https://b.example.org", false},
		{"other.example", "", false},
		{"", "", false},
	} {
		r := httptest.NewRequest(http.MethodPost, "/v3/kv/range", nil)
		r.Host = c.host
		r.Header.Set("Origin", c.origin)
		if err := access.Admit(http.Header{}, r); (err == nil) != c.admitted {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
