package api_test

import (
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/api"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/state/quota"
)

// pagesOf has the paths behind each pattern that is no plain string. The gateway's routes have a walk of their own.
var pagesOf = map[string][]string{
	"DrainPath": {api.DrainPath}, "prefix": nil, "path": {"/livez", "/readyz"}, `"GET "+path`: {"/", "/page.css", "/page.js"},
	`path+"/"+one.name`: {"/livez/serializable_read", "/readyz/data_corruption", "/readyz/serializable_read", "/readyz/linearizable_read", "/readyz/non_learner"},
}

// mountedPages reads the source, since a ServeMux cannot list its patterns.
func mountedPages(t *testing.T) []string {
	mount, paths := regexp.MustCompile(`\b(?:mux\.Handle|pages\.Handle|HandleFunc|route)\(([^,]+),`), map[string]bool{}
	for _, dir := range []string{".", "../server", "../status"} {
		for _, file := range must(filepath.Glob(dir + "/*.go")) {
			if strings.HasSuffix(file, "_test.go") {
				continue
			}
			for _, found := range mount.FindAllStringSubmatch(string(must(os.ReadFile(file))), -1) {
				listed, ok := pagesOf[found[1]]
				if plain := regexp.MustCompile(`^"(?:GET )?(/[^"]*)"$`).FindStringSubmatch(found[1]); plain != nil {
					listed = plain[1:]
				} else if !ok {
					t.Errorf("%s mounts %s, which pagesOf lacks", file, found[1])
				}
				for _, path := range listed {
					paths[path] = true
				}
			}
		}
	}
	if !paths["/status"] || !paths["/status/usage"] || !paths["/metrics"] {
		t.Fatalf("found only %v", paths)
	}
	return slices.Sorted(maps.Keys(paths))
}

func TestNoPageTellsAKeyOrAUserToAnyoneButRoot(t *testing.T) {
	const secret, usage = "hush", "/status/usage"
	h := start(t, cluster.Options{Size: 1})
	h.enableAuth(h.client(h.Node(0)))
	root := h.login("root", h.Node(0))
	must(root.Put(h.ctx, secret+"/key", secret))
	must(root.UserAdd(h.ctx, secret, password))
	must(admin.ChangeQuota.Call(h.ctx, root.ActiveConnection(), quota.Change{Cap: &quota.Cap{User: secret, Leases: 1}}))
	web := h.caller(h.Node(0).ClientURL, nil, false)
	get := func(path, token string) (code int, body string) {
		request := must(http.NewRequestWithContext(h.ctx, http.MethodGet, web.url+path+"?verbose", nil))
		request.Header.Set("Authorization", token)
		reply := must(web.client.Do(request)) //nolint:bodyclose // just below
		defer reply.Body.Close()
		return reply.StatusCode, string(must(io.ReadAll(reply.Body)))
	}
	for _, token := range []string{"", must(root.Authenticate(h.ctx, "machine", password)).Token} {
		for _, path := range mountedPages(t) {
			if code, body := get(path, token); strings.Contains(body, secret) || (code == http.StatusForbidden) != (path == usage) {
				t.Errorf("%s answered %d: %.200q", path, code, body)
			}
		}
	}
	if _, body := get(usage, must(root.Authenticate(h.ctx, "root", password)).Token); !strings.Contains(body, secret) {
		t.Errorf("root was told %.200q", body)
	}
}
