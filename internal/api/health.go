package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/state"
)

// Clients turn features on by these versions, so they name the etcd whose API
// is served and not this program's release.
const (
	etcdVersion        = "3.7.4"
	etcdClusterVersion = "3.7.0"
)

const probeTimeout = 2 * time.Second

// healthService is the standard one, with its streams ended by a drain.
type healthService struct {
	*health.Server
	streams *streams
}

func (h healthService) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	return h.streams.serve(stream.Context(), func() error { return h.Server.Watch(request, stream) })
}

// A check is one line of /livez or /readyz.
type check struct {
	name string
	run  func(context.Context) error
}

func (s *server) httpHandler(others http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", others)
	route := func(path string, handler http.HandlerFunc) { mux.Handle(path, onlyGet(handler)) }
	route("/health", s.serveHealth)
	route("/version", serveVersion)
	for path, checks := range map[string][]check{
		// A replica that is fetching a file can serve no read of its own, and
		// must not be restarted for it. The check keeps etcd's name for probes that use it.
		"/livez": {{"serializable_read", func(context.Context) error { return nil }}},
		"/readyz": {
			{"data_corruption", s.checkNotCorrupt},
			{"serializable_read", func(ctx context.Context) error { return s.probe(ctx, replica.Serializable) }},
			{"linearizable_read", func(ctx context.Context) error { return s.probe(ctx, replica.Linearizable) }},
			{"non_learner", s.checkNotLearner},
		},
	} {
		route(path, serveChecks(checks...))
		for _, one := range checks {
			route(path+"/"+one.name, serveChecks(one))
		}
	}
	return mux
}

func onlyGet(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			w.Header().Set("Allow", http.MethodGet)
			http.Error(w, http.StatusText(http.StatusMethodNotAllowed), http.StatusMethodNotAllowed)
			return
		}
		handler(w, r)
	}
}

func serveVersion(w http.ResponseWriter, _ *http.Request) {
	respond(w, http.StatusOK, "application/json",
		fmt.Sprintf(`{"etcdserver":%q,"etcdcluster":%[2]q,"storage":%[2]q}`, etcdVersion, etcdClusterVersion))
}

func (s *server) serveHealth(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	reason := s.whyUnhealthy(r.Context(), query["exclude"], query.Get("serializable") == "true")
	code := http.StatusOK
	if reason != "" {
		code = http.StatusServiceUnavailable
	}
	quoted, _ := json.Marshal(reason) // a string always encodes
	respond(w, code, "application/json", fmt.Sprintf(`{"health":"%t","reason":%s}`, reason == "", quoted))
}

func (s *server) whyUnhealthy(ctx context.Context, excusedAlarms []string, serializable bool) string {
	alarms, err := s.localAlarms()
	for _, alarm := range alarms {
		if name := alarm.Alarm.String(); !slices.Contains(excusedAlarms, name) {
			return "ALARM " + name
		}
	}
	if !serializable && !s.replica.HasLeader() {
		return "RAFT NO LEADER"
	}
	if err == nil && !serializable {
		err = s.probe(ctx, replica.Linearizable)
	}
	if err == nil {
		err = s.probe(ctx, replica.Serializable) // a peer may have answered the first
	}
	if err != nil {
		return "RANGE ERROR:" + rpctypes.ErrorDesc(err)
	}
	return ""
}

func serveChecks(checks ...check) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		var lines strings.Builder
		passed := true
		for _, one := range checks {
			if slices.Contains(query["exclude"], one.name) {
				continue
			}
			if err := one.run(r.Context()); err != nil {
				passed = false
				fmt.Fprintf(&lines, "[-]%s failed: %s\n", one.name, rpctypes.ErrorDesc(err))
			} else {
				fmt.Fprintf(&lines, "[+]%s ok\n", one.name)
			}
		}
		const text = "text/plain; charset=utf-8"
		switch {
		case !passed:
			respond(w, http.StatusServiceUnavailable, text, lines.String())
		case query.Has("verbose"):
			respond(w, http.StatusOK, text, lines.String()+"ok\n")
		default:
			respond(w, http.StatusOK, text, "ok\n")
		}
	}
}

func respond(w http.ResponseWriter, code int, contentType, body string) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(code)
	_, _ = w.Write([]byte(body)) // nobody is left to tell
}

func (s *server) probe(ctx context.Context, consistency replica.Consistency) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := s.replica.Read(ctx, state.Server, &pb.RangeRequest{Key: []byte("health"), CountOnly: true}, consistency)
	return err
}

func (s *server) checkNotCorrupt(context.Context) error {
	alarms, err := s.localAlarms()
	if slices.ContainsFunc(alarms, func(alarm *pb.AlarmMember) bool { return alarm.Alarm == pb.AlarmType_CORRUPT }) {
		return errors.New("alarm activated: CORRUPT")
	}
	return err
}

func (s *server) checkNotLearner(context.Context) error {
	if s.replica.Status().Learner {
		return errors.New("not supported for learner")
	}
	return nil
}

func (s *server) localAlarms() ([]*pb.AlarmMember, error) {
	view := s.replica.PinLocal()
	defer view.Release()
	return state.Alarms(view)
}
