package state

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Alarms returns the raised alarms, oldest first.
func Alarms(r backend.Reader) ([]*pb.AlarmMember, error) {
	alarms, err := storedAlarms(r)
	return slices.DeleteFunc(alarms, isMirrorAlarm), err
}

func storedAlarms(r backend.Reader) ([]*pb.AlarmMember, error) {
	stored, err := r.Get(schema.MetaBucket, schema.AlarmsKey)
	var alarms []*pb.AlarmMember
	d := schema.Decoder{Rest: stored}
	for len(d.Rest) > 0 {
		alarms = append(alarms, &pb.AlarmMember{MemberID: d.Uint(), Alarm: pb.AlarmType(d.Int())})
	}
	if d.Bad {
		return nil, schema.Damaged("malformed alarms")
	}
	return alarms, err
}

func storeAlarms(b *backend.Batch, alarms []*pb.AlarmMember) {
	if len(alarms) == 0 {
		b.Delete(schema.MetaBucket, schema.AlarmsKey)
		return
	}
	var stored []byte
	for _, a := range alarms {
		stored = schema.AppendInt(schema.AppendInt(stored, int64(a.MemberID)), int64(a.Alarm))
	}
	b.Put(schema.MetaBucket, schema.AlarmsKey, stored)
}

// checkAlarms refuses what a raised alarm forbids. CORRUPT stops every change of
// keys or leases but renewal; NOSPACE stops those that need room.
func (u *update) checkAlarms(k kind, grows bool) error {
	switch k {
	case kindPut, kindDeleteRange, kindTxn, kindCompact, kindSpendRevision, kindSkipRevisions, kindLeaseGrant, kindLeaseRevoke, kindExpire, kindMirrorChanges, kindWithdraw:
	default:
		if !u.rules.FrozenAccounts {
			return nil
		}
		return checkFrozenAccounts(u.r, k)
	}
	alarms, err := storedAlarms(u.r)
	for _, a := range alarms {
		if isMirrorAlarm(a) && k != kindCompact && k != kindMirrorChanges {
			return ErrMirror
		}
		if a.Alarm == pb.AlarmType_CORRUPT {
			return rpctypes.ErrGRPCCorrupt
		}
		if a.Alarm == pb.AlarmType_NOSPACE && grows {
			err = rpctypes.ErrGRPCNoSpace
		}
	}
	return err
}

// checkFrozenAccounts has CORRUPT stop changes of users and roles too.
func checkFrozenAccounts(r backend.Reader, k kind) error {
	switch k.newRequest().(type) {
	case *pb.AuthEnableRequest, *pb.AuthDisableRequest,
		*pb.AuthUserAddRequest, *pb.AuthUserDeleteRequest, *pb.AuthUserChangePasswordRequest, *pb.AuthUserGrantRoleRequest, *pb.AuthUserRevokeRoleRequest,
		*pb.AuthRoleAddRequest, *pb.AuthRoleDeleteRequest, *pb.AuthRoleGrantPermissionRequest, *pb.AuthRoleRevokePermissionRequest:
	default:
		if k != kindChangeRule {
			return nil
		}
	}
	alarms, err := storedAlarms(r)
	if slices.ContainsFunc(alarms, func(a *pb.AlarmMember) bool { return a.Alarm == pb.AlarmType_CORRUPT }) {
		return rpctypes.ErrGRPCCorrupt
	}
	return err
}

func (q *query) listAlarms(req *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if req.Action != pb.AlarmRequest_GET {
		return nil, schema.ErrUnknownRequest
	}
	alarms, err := Alarms(q.r)
	alarms = slices.DeleteFunc(alarms, func(a *pb.AlarmMember) bool {
		return req.Alarm != pb.AlarmType_NONE && a.Alarm != req.Alarm
	})
	return &pb.AlarmResponse{Header: q.header(), Alarms: alarms}, err
}

func (u *update) alarm(req *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if req.Action != pb.AlarmRequest_ACTIVATE && req.Action != pb.AlarmRequest_DEACTIVATE {
		return u.listAlarms(req)
	}
	alarms, err := storedAlarms(u.r)
	if err != nil {
		return nil, err
	}
	alarm := &pb.AlarmMember{MemberID: req.MemberID, Alarm: req.Alarm}
	i := slices.IndexFunc(alarms, func(a *pb.AlarmMember) bool { return a.MemberID == req.MemberID && a.Alarm == req.Alarm })
	switch raise := req.Action == pb.AlarmRequest_ACTIVATE; {
	case req.Alarm == pb.AlarmType_NONE, isMirrorAlarm(alarm), !raise && i < 0:
		return &pb.AlarmResponse{Header: u.header()}, nil
	case !raise:
		storeAlarms(u.batch, slices.Delete(alarms, i, i+1))
	case i < 0:
		storeAlarms(u.batch, append(alarms, alarm))
	}
	return &pb.AlarmResponse{Header: u.header(), Alarms: []*pb.AlarmMember{alarm}}, nil
}
