// Package admin declares Swapline's own calls, for both ends. They are unary gRPC calls on
// the client port, so TLS, tokens and admission work as for etcd's. Each message is
// a google.protobuf.BytesValue that holds JSON.
package admin

import (
	"context"
	"encoding/json"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const service = "swapline.Admin"

// A Method is the name of a call.
type Method[Request, Reply any] string

// None is a request or reply that says nothing.
type None struct{}

// Path returns the method's full name.
func (m Method[Request, Reply]) Path() string { return "/" + service + "/" + string(m) }

// Call makes the call once.
func (m Method[Request, Reply]) Call(ctx context.Context, conn grpc.ClientConnInterface, request Request, options ...grpc.CallOption) (reply Reply, _ error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	var answer wrapperspb.BytesValue
	if err := conn.Invoke(ctx, m.Path(), wrapperspb.Bytes(encoded), &answer, options...); err != nil {
		return reply, err
	}
	err = json.Unmarshal(answer.Value, &reply)
	return reply, err
}

// Decode returns the request that a message holds.
func (m Method[Request, Reply]) Decode(message *wrapperspb.BytesValue) (request Request, _ error) {
	if err := json.Unmarshal(message.Value, &request); err != nil {
		return request, status.Errorf(codes.InvalidArgument, "swapline: malformed request: %.200s", err)
	}
	return request, nil
}

// Handle returns the server's side of the call, for [Service].
func (m Method[Request, Reply]) Handle(serve func(context.Context, Request) (Reply, error)) grpc.MethodDesc {
	handler := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) { //nolint:revive // gRPC's order
		var asked wrapperspb.BytesValue
		if err := decode(&asked); err != nil {
			return nil, err
		}
		request, err := m.Decode(&asked)
		if err != nil {
			return nil, err
		}
		reply, err := serve(ctx, request)
		if err != nil {
			return nil, err
		}
		encoded, err := json.Marshal(reply)
		return wrapperspb.Bytes(encoded), err
	}
	return grpc.MethodDesc{MethodName: string(m), Handler: handler}
}

// Service describes the calls that a server handles.
func Service(methods ...grpc.MethodDesc) *grpc.ServiceDesc {
	return &grpc.ServiceDesc{ServiceName: service, Methods: methods}
}
