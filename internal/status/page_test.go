//go:build external

package status

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"sync/atomic"
	"testing"
	"time"
)

// Chromium's clock is virtual here, so the test answers /status itself, a second further on each time.
func TestPageInChromium(t *testing.T) {
	var polls atomic.Uint64
	files, mux := http.NewServeMux(), http.NewServeMux()
	Mount(files, nil)
	mux.Handle("/", files)
	mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
		n := polls.Add(1)
		c := sample(time.Unix(1e9+int64(n), 0))
		// Each second, 3,000 reads of 1-3 ms and 200 writes of under 1 ms.
		c.Replicas[1].Traffic = &Traffic{Time: c.Time, Bounds: []float64{0.001, 0.003},
			Reads: []uint64{0, 3000 * n, 3000 * n}, Writes: []uint64{200 * n, 200 * n, 200 * n}}
		_ = json.NewEncoder(w).Encode(c)
	})
	page := render(t, mux)
	for what, pattern := range map[string]string{
		"the verdict":            `>1 of 3 unreachable<`,
		"a name as text":         `>&lt;b&gt;`,
		"the leader's rate":      `>leader<.*?>1\.5 GiB</td><td class="number">3,200<`,
		"the follower's lag":     `>follower<.*?>600<`,
		"the transfer":           `<progress max="2147483648" value="536870912"></progress>receiving, 2\.0 GiB`,
		"the problem":            `<li>b: has not caught up</li>`,
		"3,000 on a scale of 4K": `id="rate".*?>4K<.*?class="reads" d="M[\d.]+,52h0(L[\d.]+,52h0)+"`,
		"2.98 ms on one of 4":    `id="latency".*?>4<.*?class="reads" d="M[\d.]+,52\.8[34]`,
		"both swaps":             `id="swaps".*?in progress.*?index 77.*?2\.0 s \+ 20 ms`,
	} {
		if !regexp.MustCompile(pattern).Match(page) {
			t.Errorf("the page lacks %s", what)
		}
	}
	if t.Failed() {
		t.Logf("%s", page)
	}
}

// render returns the page at / after 4.5 s.
func render(t *testing.T, mux http.Handler) []byte {
	server := httptest.NewServer(mux)
	defer server.Close()

	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--user-data-dir=" + t.TempDir(), "--virtual-time-budget=4500", "--dump-dom", server.URL,
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	page, err := exec.CommandContext(ctx, "chromium", arguments...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return page
}

// logIn is a script that fills in the form each time that it shows: first with a wrong password.
const logIn = `
const passwords = ["wrong", "pässword"];
setInterval(() => {
  const form = document.getElementById("login");
  if (form.hidden || !passwords.length) return;
  document.title += "|" + document.getElementById("usage-note").textContent.trim();
  [form.elements.user.value, form.elements.password.value] = ["root", passwords.shift()];
  form.querySelector("button").click();
}, 500);`

func TestPageLogsInAndShowsUsersQuotasAndZones(t *testing.T) {
	files, mux := http.NewServeMux(), http.NewServeMux()
	Mount(files, func(context.Context) Cluster {
		return Cluster{Replicas: []Replica{
			{ID: "1", Role: Leader, Zone: "<east>", LeaseHoldSeconds: 90}, {ID: "2", Role: Follower, Zone: "west"},
			{ID: "3", Role: ReadReplica, Zone: "west", Unasked: true},
		}}
	})
	mux.Handle("/", files)
	mux.HandleFunc("/page.js", func(w http.ResponseWriter, _ *http.Request) {
		script, _ := page.ReadFile("page/page.js")
		w.Header().Set("Content-Type", "text/javascript")
		_, _ = w.Write(append(script, logIn...))
	})
	mux.HandleFunc("/status/usage", func(w http.ResponseWriter, r *http.Request) {
		if user, password, _ := r.BasicAuth(); user != "root" || password != "pässword" {
			http.Error(w, "<no>", http.StatusForbidden)
			return
		}
		_, _ = w.Write([]byte(`{"users": [{"name": "<i>app", "requests": 8279, "bytes": 2048, "watches": 7}],
			"quotas": [{"quota": "/<u>/*/", "bytes": {"used": 1024, "limit": -1}, "keys": {"used": 95, "limit": 100}}],
			"caps": [{"user": "app", "leases": {"used": 1, "limit": 10}}]}`))
	})
	shown := render(t, mux)
	for what, pattern := range map[string]string{
		"both refusals":    `<title>Swapline\|Users and quotas need the root role\.\|&lt;no&gt;<`,
		"the busiest user": `id="users".*?>&lt;i&gt;app<.*?>8,279<.*?>2\.0 KiB<.*?>7<`,
		"the quotas":       `id="quotas".*?>/&lt;u&gt;/\*/<.*?>1\.0 KiB<.*?class="bad">95 of 100<.*?>user app<.*?>1 of 10<`,
		"the zones":        `(?s)id="zones-section">.*?>&lt;east&gt; \(leads\)<.*?>west</td><td class="number">1</td><td class="number">1<`,
		"the hold":         `none expires for 90 s`,
	} {
		if !regexp.MustCompile(pattern).Match(shown) {
			t.Errorf("the page lacks %s", what)
		}
	}
	if t.Failed() {
		t.Logf("%s", shown)
	}
}
