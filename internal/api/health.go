package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
)

// Clients turn features on by these versions, so they name the etcd whose API
// is served and not this program's release.
const (
	etcdVersion        = "3.7.4"
	etcdClusterVersion = "3.7.0"
)

// healthKey is what etcdctl endpoint health reads, as do scripts that copy it.
const healthKey = "health"

// isHealthCheck recognises that read. Tools take any answer to it, a denial too, to
// mean that they may stop the next replica. So no peer answers it in this one's place.
func isHealthCheck(r *pb.RangeRequest) bool {
	return string(r.Key) == healthKey && len(r.RangeEnd) == 0 && !r.Serializable
}

// healthService is gRPC's standard one. Like /health?serializable=true it needs no
// leader, since clients that follow it would send nothing anywhere during an election.
type healthService struct {
	grpc_health_v1.UnimplementedHealthServer
	*server
	lookouts lookouts
}

func (h healthService) status(service string) *grpc_health_v1.HealthCheckResponse {
	reply := &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}
	switch {
	case service != "":
		reply.Status = grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN
	case h.stopping.Load() || h.replica.Self().Healthy(read.Serializable) != nil:
		reply.Status = grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
	return reply
}

func (h healthService) Check(
	ctx context.Context, request *grpc_health_v1.HealthCheckRequest,
) (*grpc_health_v1.HealthCheckResponse, error) {
	if request.Service != "" {
		return nil, status.Error(codes.NotFound, "unknown service")
	}
	return h.status(""), h.nameCluster(ctx)
}

func (h healthService) List(context.Context, *grpc_health_v1.HealthListRequest) (*grpc_health_v1.HealthListResponse, error) {
	return &grpc_health_v1.HealthListResponse{Statuses: map[string]*grpc_health_v1.HealthCheckResponse{"": h.status("")}}, nil
}

func (h healthService) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	ctx, service := stream.Context(), ""
	if request.Service != "" {
		service = "unknown"
	}
	rpc.StreamOf(ctx).DropRequest(request)
	return h.streams.serve(ctx, func() error {
		look := func() servingStatus { return h.status(service).Status }
		for now := look(); ; {
			err := stream.Send(&grpc_health_v1.HealthCheckResponse{Status: now})
			if err != nil {
				return err
			}
			if now, err = h.lookouts.awaitChange(ctx, now, look); err != nil {
				return status.FromContextError(err).Err()
			}
		}
	})
}

// A check is one line of /livez or /readyz.
type check struct {
	name string
	run  func() error
}

func (s *server) httpHandler(others http.Handler) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("/", others)
	route := func(path string, handler http.HandlerFunc) { mux.Handle(path, onlyGet(handler)) }
	route("/health", s.serveHealth)
	route("/version", serveVersion)
	for path, checks := range map[string][]check{
		// A replica that is fetching a file can serve no read of its own, and
		// must not be restarted for it. The check keeps etcd's name for probes that use it.
		"/livez": {{"serializable_read", func() error { return nil }}},
		"/readyz": {
			{"data_corruption", s.checkNotCorrupt},
			{"serializable_read", func() error { return s.replica.Self().Current(read.Serializable) }},
			{"linearizable_read", s.checkLinearizable},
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
	reason := s.whyUnhealthy(query["exclude"], query.Get("serializable") == "true")
	code := http.StatusOK
	if reason != "" {
		code = http.StatusServiceUnavailable
	}
	quoted, _ := json.Marshal(reason) // a string always encodes
	respond(w, code, "application/json", fmt.Sprintf(`{"health":"%t","reason":%s}`, reason == "", quoted))
}

func (s *server) whyUnhealthy(excusedAlarms []string, serializable bool) string {
	alarms, err := s.localAlarms()
	for _, alarm := range alarms {
		if name := alarm.Alarm.String(); !slices.Contains(excusedAlarms, name) {
			return "ALARM " + name
		}
	}
	if !serializable && !s.replica.Verdict().HasLeader {
		return "RAFT NO LEADER"
	}
	if err = cmp.Or(err, s.checkNotLeaving()); err == nil {
		err = s.replica.Self().Healthy(consistencyOf(serializable))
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
			if err := one.run(); err != nil {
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

func (s *server) checkNotCorrupt() error {
	alarms, err := s.localAlarms()
	if slices.ContainsFunc(alarms, func(alarm *pb.AlarmMember) bool { return alarm.Alarm == pb.AlarmType_CORRUPT }) {
		return errors.New("alarm activated: CORRUPT")
	}
	return err
}

func (s *server) checkLinearizable() error {
	if reason := cmp.Or(s.checkNotLeaving(), s.replica.Self().Standstill(), s.replica.Self().Obstacle()); reason != nil {
		return reason
	}
	return cmp.Or(s.replica.Self().Current(read.Linearizable), s.replica.Self().Unreliable())
}

func (s *server) checkNotLearner() error {
	if s.replica.Self().Status().Learner {
		return errors.New("not supported for learner")
	}
	return nil
}

func (s *server) localAlarms() ([]*pb.AlarmMember, error) {
	view := s.replica.PinLocal()
	defer view.Release()
	return state.Alarms(view)
}
