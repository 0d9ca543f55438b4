package status

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// freshFor is how long one survey answers for. However many people watch,
	// a replica asks its peers at most this often.
	freshFor = 250 * time.Millisecond
	// maxAnswer is a thousand times the size of a five-replica answer.
	maxAnswer = 16 << 20
	// policy lets the page load its own files and nothing else.
	policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

//go:embed page
var page embed.FS

// Mount serves the page at / and the JSON form at /status.
func Mount(mux *http.ServeMux, survey func(context.Context) Cluster) {
	for path, file := range map[string]string{"/{$}": "index.html", "/page.css": "page.css", "/page.js": "page.js"} {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", policy)
			http.ServeFileFS(w, r, page, "page/"+file)
		})
	}
	mux.HandleFunc("GET /favicon.ico", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })

	var mu sync.Mutex
	var latest Cluster
	var surveyed time.Time
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		if time.Since(surveyed) > freshFor {
			latest = survey(context.WithoutCancel(r.Context())) // others will share the answer
			surveyed = time.Now()
			latest.Format, latest.Time = Format, surveyed
		}
		answer := latest
		mu.Unlock()
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		_ = json.NewEncoder(w).Encode(answer) // fails only if the client has gone
	})
}

// ErrSeveralClusters is wrapped by the error of [Fetch] if the answers could not all be merged.
var ErrSeveralClusters = errors.New("the endpoints are of several clusters")

// Fetch asks every endpoint and merges the answers. It returns what it has even
// with an error: a Cluster with no replicas means that nobody answered.
func Fetch(ctx context.Context, client *http.Client, endpoints []string) (Cluster, error) {
	answers, failures := make([]Cluster, len(endpoints)), make([]error, len(endpoints))
	var group sync.WaitGroup
	for i, endpoint := range endpoints {
		group.Go(func() { answers[i], failures[i] = fetchOne(ctx, client, endpoint) })
	}
	group.Wait()

	merged := Cluster{Format: Format, Time: time.Now()}
	for i, answer := range answers {
		if merged.ID == "" {
			merged.ID = answer.ID
		}
		if answer.ID != "" && answer.ID != merged.ID {
			failures[i] = fmt.Errorf("%w: %s is in cluster %s, not %s",
				ErrSeveralClusters, endpoints[i], printable(answer.ID), printable(merged.ID))
			continue
		}
		merged.Store = cmp.Or(merged.Store, answer.Store)
		merged.Add(answer.Replicas...)
		merged.Absent = append(merged.Absent, answer.Absent...)
	}
	slices.Sort(merged.Absent)
	merged.Absent = slices.DeleteFunc(slices.Compact(merged.Absent), func(name string) bool { // another endpoint sees it
		return slices.ContainsFunc(merged.Replicas, func(r Replica) bool { return r.Name == name })
	})
	return merged, errors.Join(failures...)
}

func fetchOne(ctx context.Context, client *http.Client, endpoint string) (Cluster, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(endpoint, "/")+"/status", nil)
	if err != nil {
		return Cluster{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return Cluster{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return Cluster{}, fmt.Errorf("%s answered with status %d: is it a Swapline client URL?", request.URL, response.StatusCode)
	}
	var answer Cluster
	if err := json.NewDecoder(io.LimitReader(response.Body, maxAnswer)).Decode(&answer); err != nil {
		return Cluster{}, fmt.Errorf("%s: %w", request.URL, err)
	}
	if answer.Format != Format {
		return Cluster{}, fmt.Errorf("%s answers in format %d and this build reads %d: use that replica's own binary", endpoint, answer.Format, Format)
	}
	return answer, nil
}
