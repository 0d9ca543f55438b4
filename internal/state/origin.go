package state

// This file says where a command came from, for whoever reads a log afterwards. Only applying it shows what it did.

// A Cause is why a command changes keys, if that is not simply a client's write.
type Cause string

// The causes, as an operator reads them.
const (
	LeaseRevoked   Cause = "lease revoked"
	LeaseExpired   Cause = "lease expired"
	LockAbandoned  Cause = "lock abandoned"
	CopiedFromEtcd Cause = "copied from etcd"
)

// Origin returns what the command's caller presented, and its cause, which is empty for a client's write.
func (c Command) Origin() (Credential, Cause) {
	e, _ := c.open() // a malformed one changes nothing
	switch e.kind {
	case kindLeaseRevoke:
		return e.credential, LeaseRevoked
	case kindExpire:
		return e.credential, LeaseExpired
	case kindWithdraw:
		return e.credential, LockAbandoned
	case kindMigrate, kindMirrorChanges, kindMirrorLeases, kindMirrorAccounts:
		return e.credential, CopiedFromEtcd
	default:
		return e.credential, ""
	}
}

// ChangesAccounts reports whether the command may change users, roles or rights.
func (c Command) ChangesAccounts() bool {
	return c.kind().editsAccounts() || c.kind() == kindMirrorAccounts
}

// editsAccounts reports whether the kind is an operator's request about users, roles or rights.
func (k kind) editsAccounts() bool {
	return k >= kindAuthEnable && k <= kindRoleRevokePermission || k == kindChangeRule
}
