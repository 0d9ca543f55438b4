package client

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire"
)

// A class says when a call may be sent again.
type class int

const (
	// order is sent again only if it had no effect.
	order class = iota
	// query may be repeated, and keyRead is cheap enough to hedge too.
	query
	keyRead
	// write may be repeated and hedged if it has an ID, and is an order otherwise.
	write
)

var classes = map[string]class{
	pb.KV_Put_FullMethodName:            write,
	pb.KV_DeleteRange_FullMethodName:    write,
	pb.KV_Txn_FullMethodName:            write,
	pb.Lease_LeaseGrant_FullMethodName:  write,
	pb.Lease_LeaseRevoke_FullMethodName: write,

	pb.KV_Range_FullMethodName:                 query,
	pb.Lease_LeaseTimeToLive_FullMethodName:    query,
	pb.Lease_LeaseLeases_FullMethodName:        query,
	pb.Cluster_MemberList_FullMethodName:       query,
	pb.Maintenance_Status_FullMethodName:       query,
	pb.Maintenance_Hash_FullMethodName:         query,
	pb.Maintenance_HashKV_FullMethodName:       query,
	pb.Auth_Authenticate_FullMethodName:        query,
	pb.Auth_AuthStatus_FullMethodName:          query,
	pb.Auth_UserGet_FullMethodName:             query,
	pb.Auth_UserList_FullMethodName:            query,
	pb.Auth_RoleGet_FullMethodName:             query,
	pb.Auth_RoleList_FullMethodName:            query,
	"/v3electionpb.Election/Leader":            query,
	grpc_health_v1.Health_Check_FullMethodName: query,
	clientwire.GreetPath:                       query,
}

func classOf(method string, request proto.Message) class {
	switch request := request.(type) {
	case *pb.RangeRequest:
		if len(request.RangeEnd) == 0 {
			return keyRead
		}
	case *pb.TxnRequest:
		if everyRange(request, func(*pb.RangeRequest) bool { return true }) {
			return query
		}
	}
	return classes[method]
}

// needsMajority reports whether an answer shows that its replica is in touch with the cluster.
// One that is cut off answers much, such as Status.
func needsMajority(method string, of class, request proto.Message) bool {
	isRead := method == pb.KV_Range_FullMethodName || method == pb.KV_Txn_FullMethodName
	if txn, ok := request.(*pb.TxnRequest); ok && len(txn.Success)+len(txn.Failure) == 0 {
		return false
	}
	return of == write || isRead && !serializable(request)
}

// everyRange reports whether a transaction has only ranges, and test passes for each.
func everyRange(t *pb.TxnRequest, test func(*pb.RangeRequest) bool) bool {
	for _, ops := range [...][]*pb.RequestOp{t.Success, t.Failure} {
		for _, op := range ops {
			if read := op.GetRequestRange(); read == nil || !test(read) {
				return false
			}
		}
	}
	return true
}

// serializable reports whether a replica may answer a request from an old state.
func serializable(request proto.Message) bool {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return request.Serializable
	case *pb.TxnRequest:
		return len(request.Success)+len(request.Failure) > 0 && everyRange(request, (*pb.RangeRequest).GetSerializable)
	case *pb.MemberListRequest:
		return !request.Linearizable
	}
	return false
}

// linearizable returns a copy of a serializable request that is not.
func linearizable(request proto.Message) proto.Message {
	request = proto.Clone(request)
	switch request := request.(type) {
	case *pb.RangeRequest:
		request.Serializable = false
	case *pb.TxnRequest:
		everyRange(request, func(read *pb.RangeRequest) bool {
			read.Serializable = false
			return true
		})
	case *pb.MemberListRequest:
		request.Linearizable = true
	}
	return request
}

// headerOf returns nil for a reply that has none.
func headerOf(reply proto.Message) *pb.ResponseHeader {
	switch reply := reply.(type) {
	case interface{ GetHeader() *pb.ResponseHeader }:
		return reply.GetHeader()
	case *pb.RangeStreamResponse:
		return reply.GetRangeResponse().GetHeader()
	}
	return nil
}
