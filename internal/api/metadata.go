package api

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/swapline/swapline/internal/state"
)

// credential returns what the client presented.
func (s *server) credential(ctx context.Context) state.Credential {
	token := firstValue(ctx, rpctypes.TokenFieldNameGRPC)
	if token == "" {
		token = firstValue(ctx, rpctypes.TokenFieldNameSwagger)
	}
	var name string
	if s.clientCertAuth {
		name = commonName(ctx)
	}
	return state.Present(token, name, time.Now())
}

func commonName(ctx context.Context) string {
	client, ok := peer.FromContext(ctx)
	// A JSON gateway in front of us presents its own certificate for all its callers.
	if !ok || firstValue(ctx, "grpcgateway-accept") != "" {
		return ""
	}
	info, ok := client.AuthInfo.(credentials.TLSInfo)
	if !ok || len(info.State.VerifiedChains) == 0 {
		return ""
	}
	return info.State.VerifiedChains[0][0].Subject.CommonName
}

func requiresLeader(ctx context.Context) bool {
	return firstValue(ctx, rpctypes.MetadataRequireLeaderKey) == rpctypes.MetadataHasLeader
}

func firstValue(ctx context.Context, key string) string {
	if values := metadata.ValueFromIncomingContext(ctx, key); len(values) > 0 {
		return values[0]
	}
	return ""
}
