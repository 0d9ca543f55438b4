package state

import (
	"reflect"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
)

// A kind says what a command or reply holds. The numbers are stored in the log.
type kind uint8

// The kinds that are treated specially. The table below has the rest.
const (
	kindNone        kind = 0
	kindRenew       kind = 1
	kindExpire      kind = 2
	kindMembers     kind = 3
	kindPut         kind = 5
	kindDeleteRange kind = 6
	kindTxn         kind = 7
	kindCompact     kind = 8
	kindLeaseGrant  kind = 9
	kindLeaseRevoke kind = 10
	kindAlarm       kind = 13
	kindAudit       kind = 14
	kindAuthEnable  kind = 16

	kindUserAdd              kind = 20
	kindRoleDelete           kind = 30
	kindRoleGrantPermission  kind = 31
	kindRoleRevokePermission kind = 32

	// From here on the kinds need cluster version 2.
	kindRaiseVersion   kind = 35
	kindBoundedTxn     kind = 36 // kindTxn, but it may copy only maxCopiedBytes
	kindKeepAlives     kind = 40
	kindOpenSession    kind = 48
	kindExtendSessions kind = 49

	// This kind needs cluster version 3.
	kindSpendRevision kind = 56

	// These need cluster version 4.
	kindNameStore   kind = 64
	kindEnrol       kind = 65
	kindHoldVersion kind = 57
	kindStep        kind = 66
	kindStampLeases kind = 67
	kindOpenEpoch   kind = 61
	kindClose       kind = 72

	kindMigrate        kind = 85
	kindMirrorChanges  kind = 86
	kindMirrorLeases   kind = 87
	kindMirrorAccounts kind = 88
	kindManyOpsTxn     kind = 89 // kindBoundedTxn, but it may have mostTxnOps

	kindChangeQuota kind = 93
	kindListQuotas  kind = 94
	kindHoldLeases  kind = 95
	kindRegions     kind = 103

	// Any higher kind needs cluster version 5.
	kindWithdraw      kind = 104
	kindSkipRevisions kind = 108

	// Any higher kind needs cluster version 6.
	kindChoose      kind = 110
	kindExtendedTxn kind = 120 // kindManyOpsTxn, but it may use UnchangedSince

	kindPromiseLeases kind = 130
	kindRetireSecret  kind = 126
	kindEnrolDisk     kind = 150 // kindEnrol, with the ID of the read replica's disk
	kindRewrite       kind = 160 // a kindTxn that swaps one value, and has only the difference

	kindChangeRule kind = 180
	kindListRules  kind = 181

	// Any higher kind needs cluster version 7.
	kindForgetReplies kind = 200
	kindEnrolAnew     kind = 182 // kindEnrolDisk, which also drops the listings under that disk's earlier IDs
	kindExcuseMembers kind = 230
)

// since returns the cluster version that brought the kind.
func (k kind) since() compat.Version {
	switch {
	case k > kindListRules:
		return compat.Seventh
	case k > kindSkipRevisions:
		return compat.Sixth
	case k > kindRegions:
		return compat.Fifth
	case k > kindSpendRevision:
		return compat.Fourth
	case k > kindExtendSessions:
		return compat.Third
	case k >= kindRaiseVersion:
		return compat.Second
	}
	return compat.First
}

var messages = [...]struct{ request, reply proto.Message }{
	4:               {&pb.RangeRequest{}, &pb.RangeResponse{}},
	kindPut:         {&pb.PutRequest{}, &pb.PutResponse{}},
	kindDeleteRange: {&pb.DeleteRangeRequest{}, &pb.DeleteRangeResponse{}},
	kindTxn:         {&pb.TxnRequest{}, &pb.TxnResponse{}},
	kindCompact:     {&pb.CompactionRequest{}, &pb.CompactionResponse{}},
	kindLeaseGrant:  {&pb.LeaseGrantRequest{}, &pb.LeaseGrantResponse{}},
	kindLeaseRevoke: {&pb.LeaseRevokeRequest{}, &pb.LeaseRevokeResponse{}},
	11:              {&pb.LeaseTimeToLiveRequest{}, &pb.LeaseTimeToLiveResponse{}},
	12:              {&pb.LeaseLeasesRequest{}, &pb.LeaseLeasesResponse{}},
	kindAlarm:       {&pb.AlarmRequest{}, &pb.AlarmResponse{}},
	kindAudit:       {&pb.HashRequest{}, &pb.HashResponse{}},
	15:              {&pb.HashKVRequest{}, &pb.HashKVResponse{}},
	kindAuthEnable:  {&pb.AuthEnableRequest{}, &pb.AuthEnableResponse{}},
	17:              {&pb.AuthDisableRequest{}, &pb.AuthDisableResponse{}},
	18:              {&pb.AuthStatusRequest{}, &pb.AuthStatusResponse{}},
	19:              {&pb.InternalAuthenticateRequest{}, &pb.AuthenticateResponse{}},
	kindUserAdd:     {&pb.AuthUserAddRequest{}, &pb.AuthUserAddResponse{}},
	21:              {&pb.AuthUserGetRequest{}, &pb.AuthUserGetResponse{}},
	22:              {&pb.AuthUserListRequest{}, &pb.AuthUserListResponse{}},
	23:              {&pb.AuthUserDeleteRequest{}, &pb.AuthUserDeleteResponse{}},
	24:              {&pb.AuthUserChangePasswordRequest{}, &pb.AuthUserChangePasswordResponse{}},
	25:              {&pb.AuthUserGrantRoleRequest{}, &pb.AuthUserGrantRoleResponse{}},
	26:              {&pb.AuthUserRevokeRoleRequest{}, &pb.AuthUserRevokeRoleResponse{}},
	27:              {&pb.AuthRoleAddRequest{}, &pb.AuthRoleAddResponse{}},
	28:              {&pb.AuthRoleGetRequest{}, &pb.AuthRoleGetResponse{}},
	29:              {&pb.AuthRoleListRequest{}, &pb.AuthRoleListResponse{}},
	30:              {&pb.AuthRoleDeleteRequest{}, &pb.AuthRoleDeleteResponse{}},
	31:              {&pb.AuthRoleGrantPermissionRequest{}, &pb.AuthRoleGrantPermissionResponse{}},
	32:              {&pb.AuthRoleRevokePermissionRequest{}, &pb.AuthRoleRevokePermissionResponse{}},
	33:              {&pb.MemberListRequest{}, &pb.MemberListResponse{}},
	34:              {&pb.LeaseKeepAliveRequest{}, &pb.LeaseKeepAliveResponse{}},

	kindRaiseVersion:   {},
	kindKeepAlives:     {},
	kindBoundedTxn:     {}, // opened as kindTxn
	kindOpenSession:    {},
	kindExtendSessions: {},
	kindSpendRevision:  {},
	kindNameStore:      {},
	kindEnrol:          {},
	kindEnrolDisk:      {},
	kindEnrolAnew:      {},
	kindRegions:        {},
	kindHoldVersion:    {},
	kindStep:           {},
	kindStampLeases:    {},
	kindOpenEpoch:      {},
	kindClose:          {},
	kindManyOpsTxn:     {},
	kindListQuotas:     {&quotaListRequest{}, &quotaListResponse{}},
	kindHoldLeases:     {},
	kindPromiseLeases:  {},
	kindExcuseMembers:  {},
	kindSkipRevisions:  {},
	kindChoose:         {},
	kindWithdraw:       {},
	kindRetireSecret:   {},
	kindForgetReplies:  {},
	kindChangeRule:     {},
	kindListRules:      {&ruleListRequest{}, &ruleListResponse{}},
	kindExtendedTxn:    {}, // opened as kindTxn
	kindRewrite:        {}, // opened as kindTxn
}

var requestKinds, replyKinds = func() (requests, replies map[reflect.Type]kind) {
	requests, replies = map[reflect.Type]kind{}, map[reflect.Type]kind{}
	for k, m := range messages {
		if m.request != nil {
			requests[reflect.TypeOf(m.request)], replies[reflect.TypeOf(m.reply)] = kind(k), kind(k)
		}
	}
	return requests, replies
}()

func requestKind(req proto.Message) kind { return requestKinds[reflect.TypeOf(req)] }
func replyKind(reply proto.Message) kind { return replyKinds[reflect.TypeOf(reply)] }

func (k kind) known() bool { return k != kindNone && int(k) < len(messages) }

// newRequest and newReply return nil for a kind that has no message.
func (k kind) newRequest() proto.Message { return newLike(messages[k].request) }
func (k kind) newReply() proto.Message   { return newLike(messages[k].reply) }

func newLike(m proto.Message) proto.Message {
	if m == nil {
		return nil
	}
	return m.ProtoReflect().New().Interface()
}
