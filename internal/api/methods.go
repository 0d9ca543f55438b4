package api

// This file is the table of methods. door.go applies it.

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/serve/token"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/quota"
)

// methods returns one row for each method that the server registers, by "Service/Method".
// The rows name no fields, so that one which leaves out a column does not compile.
func (s *server) methods() map[string]row {
	return map[string]row{
		"KV/Range": {byState, readRate, needsState, resent, unlogged, &extras{
			precheck: typed(s.answerHealthReadHere), inline: s.quickRead, hasNoEffect: true,
			isKeyRead: func(encoded []byte) bool { return readsOneKey(encoded, new(pb.RangeRequest)) },
		}},
		"KV/RangeStream": {byState, readRate, needsState, resent, unlogged, &extras{
			precheck: valid(state.ValidateStream),
		}},
		"KV/Put": {byState, writeRate, needsState, sentOnce, unlogged, &extras{
			inlineWrite: s.quickWrite(state.SimplePut), neverReset: true,
		}},
		"KV/DeleteRange": {byState, writeRate, needsState, sentOnce, unlogged, &extras{
			inlineWrite: s.quickWrite(state.SimpleDeletion), neverReset: true,
		}},
		"KV/Txn": {byState, readOrWriteRate, needsState, sentOnce, unlogged, &extras{
			precheck: typed(s.precheckTxn), screen: s.limits.ScreenTxn,
			inlineWrite: s.quickWrite(state.SimpleTxn), neverReset: true,
			isKeyRead: func(encoded []byte) bool { return readsOneKey(encoded, new(pb.TxnRequest)) },
		}},
		"KV/Compact": {byState, noRate, needsState, sentOnce, logMaintenance, nil},

		"Watch/Watch": {byState, noRate, needsState, resent, unlogged, nil},

		"Lease/LeaseGrant":      {byState, writeRate, needsState, resent, unlogged, nil},
		"Lease/LeaseRevoke":     {byState, writeRate, needsState, resent, unlogged, nil},
		"Lease/LeaseKeepAlive":  {byState, noRate, needsState, resent, unlogged, &extras{renews: true}},
		"Lease/LeaseTimeToLive": {byState, noRate, needsState, resent, unlogged, nil},
		"Lease/LeaseLeases":     {byState, noRate, needsState, resent, unlogged, nil},

		"Lock/Lock":         {byState, writeRate, needsState, resentIfUnsent, unlogged, &extras{waits: true}},
		"Lock/Unlock":       {byState, writeRate, needsState, resentIfUnsent, unlogged, nil},
		"Election/Campaign": {byState, writeRate, needsState, resentIfUnsent, unlogged, &extras{waits: true}},
		"Election/Proclaim": {byState, writeRate, needsState, resentIfUnsent, unlogged, nil},
		"Election/Resign":   {byState, writeRate, needsState, resentIfUnsent, unlogged, nil},
		"Election/Leader":   {byState, readRate, needsState, resentIfUnsent, unlogged, &extras{asRead: leaderRead}},
		"Election/Observe":  {byState, readRateByHandler, needsState, resentIfUnsent, unlogged, nil},

		// A login has retries of its own. Each may wait for a hash, so logins do not take the places of other calls.
		"Auth/Authenticate": {anyone, noRate, needsState, resent, unlogged, &extras{
			refusal: errTooManyLogins, mostCalls: token.MostLogins,
		}},
		"Auth/AuthStatus": {anyone, noRate, needsState, resentIfUnsent, unlogged, nil},
		// These two are logged where no flood of new users can hide them.
		"Auth/AuthEnable":  {byState, noRate, needsState, resentIfUnsent, logMembers, nil},
		"Auth/AuthDisable": {byState, noRate, needsState, resentIfUnsent, logMembers, nil},
		// These two hash a password. Only root gets that far, so that no stranger takes the slots from logins.
		"Auth/UserAdd":            {root, noRate, needsState, resentIfUnsent, logAccounts, nil},
		"Auth/UserChangePassword": {root, noRate, needsState, resentIfUnsent, logAccounts, nil},

		"Auth/UserGet":              {byState, noRate, needsState, resentIfUnsent, unlogged, nil},
		"Auth/UserList":             {byState, noRate, needsState, resentIfUnsent, unlogged, nil},
		"Auth/UserDelete":           {byState, noRate, needsState, resentIfUnsent, logAccounts, nil},
		"Auth/UserGrantRole":        {byState, noRate, needsState, resentIfUnsent, logAccounts, nil},
		"Auth/UserRevokeRole":       {byState, noRate, needsState, resentIfUnsent, logAccounts, nil},
		"Auth/RoleGet":              {byState, noRate, needsState, resentIfUnsent, unlogged, nil},
		"Auth/RoleList":             {byState, noRate, needsState, resentIfUnsent, unlogged, nil},
		"Auth/RoleAdd":              {byState, noRate, needsState, resentIfUnsent, logAccounts, nil},
		"Auth/RoleDelete":           {byState, noRate, needsState, resentIfUnsent, logAccounts, nil},
		"Auth/RoleGrantPermission":  {byState, noRate, needsState, resentIfUnsent, logAccounts, nil},
		"Auth/RoleRevokePermission": {byState, noRate, needsState, resentIfUnsent, logAccounts, nil},

		"Cluster/MemberList":    {byState, noRate, anyState, resent, unlogged, nil},
		"Cluster/MemberRemove":  {rootForMembers, noRate, anyState, resent, logMembers, nil},
		"Cluster/MemberPromote": {rootForMembers, noRate, anyState, resent, logMembers, nil},
		"Cluster/MemberAdd": {rootForMembers, noRate, anyState, resent, logMembers, &extras{
			precheck: valid(checkPeerURLs[*pb.MemberAddRequest]),
		}},
		"Cluster/MemberUpdate": {rootForMembers, noRate, anyState, resent, logMembers, &extras{
			precheck: valid(checkPeerURLs[*pb.MemberUpdateRequest]),
		}},

		"Maintenance/Alarm":      {byState, noRate, anyState, resent, logMaintenance, nil},
		"Maintenance/Status":     {anyUser, noRate, anyState, resent, unlogged, nil},
		"Maintenance/Hash":       {root, noRate, anyState, resent, unlogged, nil},
		"Maintenance/HashKV":     {root, noRate, anyState, resent, unlogged, nil},
		"Maintenance/Snapshot":   {backups, noRate, anyState, resent, unlogged, nil},
		"Maintenance/Downgrade":  {root, noRate, anyState, resent, unlogged, nil},
		"Maintenance/Defragment": {root, noRate, anyState, resent, logMaintenance, nil},
		"Maintenance/MoveLeader": {root, noRate, anyState, resent, logMembers, nil},

		"Health/Check": {anyone, noRate, anyState, resent, unlogged, nil},
		"Health/List":  {anyone, noRate, anyState, resent, unlogged, nil},
		"Health/Watch": {anyone, noRate, anyState, resent, unlogged, nil},

		"Admin/ExtendedTxn": {byState, writeRate, needsState, resent, unlogged, &extras{
			screen: s.limits.ScreenTxn, neverReset: true,
		}},
		"Admin/Greet": {anyUser, noRate, needsState, resent, unlogged, &extras{
			precheck: validJSON(greetMethod, nil),
		}},
		"Admin/RevisionAt": {anyUser, noRate, needsState, resent, unlogged, &extras{
			precheck: validJSON(admin.RevisionAt, nil),
		}},
		"Admin/ListEndpoints": {monitors, noRate, needsState, resent, unlogged, &extras{
			precheck: validJSON(admin.ListEndpoints, nil),
		}},
		"Admin/ListClients": {monitors, noRate, needsState, resent, unlogged, &extras{
			precheck: validJSON(admin.ListClients, nil),
		}},
		"Admin/Top": {monitors, noRate, needsState, resent, unlogged, &extras{
			precheck: validJSON(admin.Top, nil), waits: true,
		}},
		"Admin/ListQuotas": {byState, noRate, needsState, resent, unlogged, nil},
		"Admin/ChangeQuota": {rootForCommand, noRate, needsState, resent, logAccounts, &extras{
			precheck: validJSON(admin.ChangeQuota, quota.Change.Validate),
		}},
		"Admin/ChangeRule": {rootForCommand, noRate, needsState, resent, logAccounts, &extras{
			precheck: validJSON(admin.ChangeRule, auth.RuleChange.ValidateRequest),
		}},
		"Admin/ListRules": {root, noRate, needsState, resent, unlogged, &extras{
			precheck: validJSON(admin.ListRules, nil),
		}},
		"Admin/HoldLeases": {rootForCommand, noRate, needsState, resent, logAccounts, &extras{
			precheck: validJSON(admin.HoldLeases, checkHold),
		}},
		"Admin/ReleaseLeases": {rootForCommand, noRate, needsState, resent, logAccounts, &extras{
			precheck: validJSON(admin.ReleaseLeases, nil),
		}},
		"Admin/Replace": {root, noRate, needsState, resent, logMembers, &extras{
			precheck: validJSON(admin.Replace, nil),
		}},
		// An order may bring its own password, for a cluster with no leader: see adminService.mayOrder.
		"Admin/Region": {byHandler, noRate, needsState, resent, logMembers, nil},
		"Admin/ForceRegion": {byHandler, noRate, needsState, resent, logMembers, &extras{
			inConflict: errPromotionInConflict,
		}},

		"Drain/Begin": {root, noRate, anyState, resent, logMembers, &extras{
			precheck: valid(checkDrainTime), waits: true,
		}},
		// These need root by a file that has just been found current: see upkeep.Steering.
		"Upgrade/Hold":   {byHandler, noRate, anyState, resent, logMembers, nil},
		"Upgrade/Finish": {byHandler, noRate, anyState, resent, logMembers, nil},
		// Anyone may ask for the status, and the other orders need root: see migrate.Router.MayOrder.
		"Migration/Order": {byHandler, noRate, anyState, resent, logMembers, nil},
	}
}
