package schema

import (
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Rules lists every way in which the cluster's version changes how a log entry applies.
//
// A cluster that serves clients has all the rules up to [compat.Oldest]. The older ones stay because old logs
// and archives are still replayed, and an entry must come out exactly as it did on the release that committed it.
// So never change what a flag means, or the version that sets it.
type Rules struct {
	// From version 2.

	// Sessions: a token needs a session in the file. Before, a signed claim was enough.
	Sessions bool
	// KnownCertificates: a certificate must name a user who exists.
	KnownCertificates bool

	// From version 3.

	// HiddenTokens: the log holds a digest of each token, and not the token.
	HiddenTokens bool
	// OutageHearings: the token clock makes up for an outage only after a hearing.
	OutageHearings bool
	// MemberChangeRecords: the file records the last change of members, and when each member moved.
	MemberChangeRecords bool

	// From version 4.

	// Jobs: a long command is applied in steps. Before, it was applied whole.
	Jobs bool
	// Epochs: the file records epochs, former members and a digest of the log.
	Epochs bool
	// UnstampedLeases: a keep-alive takes its lease's stamp away. Before, each one wrote a new stamp.
	UnstampedLeases bool
	// LeaseOwners: a lease counts against its user's cap.
	LeaseOwners bool
	// ShortHearings: only a vote that is well ahead of the token clock prolongs a hearing.
	ShortHearings bool

	// From version 5.

	// FrozenAccounts: a CORRUPT alarm also stops changes of users and roles.
	FrozenAccounts bool
	// EmptyTxnNeedsLogin: a transaction that names no key still needs a login.
	EmptyTxnNeedsLogin bool
	// LimitsWaitForJobs: an alarm or a change of quota waits for a running job.
	LimitsWaitForJobs bool
	// SteppedQuotaChecks: a job checks quotas in steps of their own.
	SteppedQuotaChecks bool
	// SkipEmptiedRanges: a transaction does not walk again a range that it has deleted.
	SkipEmptiedRanges bool
	// ContenderLists: the file lists the calls that share a lock's key.
	ContenderLists bool
	// SpareHoldTime: a lease hold can end early, and keep the rest of its time.
	SpareHoldTime bool
	// OldEpochs: the file keeps the epochs that have dropped out of its history.
	OldEpochs bool

	// From version 6.

	// FreeDeletedKeys: a deleted key in a range counts as no work, so a walk may pass over it.
	FreeDeletedKeys bool
	// SafeSecrets: the file notes that a new secret for tokens has keyed no proof of a password.
	SafeSecrets bool
	// OutsideNames: a caller may be named by a URI or a JWT. Before, that was an invalid token.
	OutsideNames bool
	// Differences: a value may be stored as a difference from a base.
	Differences bool
	// Replacements: a member has a zone, and can be the heir of another.
	Replacements bool

	// From version 7.

	// BoundedDifferences: a difference from a base holds a share of its value, however little has changed.
	BoundedDifferences bool
	// Guests: a caller that a proxy has marked is refused while authentication is off.
	Guests bool
}

// RulesOf returns the rules by which the entry after r's last applies.
func RulesOf(r backend.Reader) (Rules, error) {
	version, err := ClusterVersion(r)
	if err != nil {
		return Rules{}, err
	}
	return Rules{
		Sessions:          version >= compat.Second,
		KnownCertificates: version >= compat.Second,

		HiddenTokens:        version >= compat.Third,
		OutageHearings:      version >= compat.Third,
		MemberChangeRecords: version >= compat.Third,

		Jobs:            version >= compat.Fourth,
		Epochs:          version >= compat.Fourth,
		UnstampedLeases: version >= compat.Fourth,
		LeaseOwners:     version >= compat.Fourth,
		ShortHearings:   version >= compat.Fourth,

		FrozenAccounts:     version >= compat.Fifth,
		EmptyTxnNeedsLogin: version >= compat.Fifth,
		LimitsWaitForJobs:  version >= compat.Fifth,
		SteppedQuotaChecks: version >= compat.Fifth,
		SkipEmptiedRanges:  version >= compat.Fifth,
		ContenderLists:     version >= compat.Fifth,
		SpareHoldTime:      version >= compat.Fifth,
		OldEpochs:          version >= compat.Fifth,

		SafeSecrets:     version >= compat.Sixth,
		OutsideNames:    version >= compat.Sixth,
		FreeDeletedKeys: version >= compat.Sixth,
		Differences:     version >= compat.Sixth,
		Replacements:    version >= compat.Sixth,

		BoundedDifferences: version >= compat.Seventh,
		Guests:             version >= compat.Seventh,
	}, nil
}
