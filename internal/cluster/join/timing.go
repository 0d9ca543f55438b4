package join

import (
	"slices"
	"time"
)

// For claim.go.
const (
	// claimPause lies between two rounds of asking silent read replicas, of which askedAtOnce are dialled at a time.
	claimPause  = time.Second
	askedAtOnce = 256
)

// For complaint.go.
const (
	// The log says why a start waits after firstComplaint, which an ordinary start does not take, and then every complaintInterval.
	firstComplaint    = time.Second
	complaintInterval = 5 * time.Second
)

// For outpost.go.
const (
	// outpostRest is the pause while it has no cause to call, and meetingPause that after a meeting that failed.
	outpostRest  = 100 * time.Millisecond
	meetingPause = 5 * time.Second
)

// For reader.go.
const (
	// claimLifetime outlasts an election in the cluster that calls.
	claimLifetime = 10 * time.Second
)

// For rejoin.go.
const (
	// An admission takes a read round, a call back to the applicant and a change of members.
	admissionTimeout = 2 * time.Second
	admissionTrips   = 12
)

// For starter.go.
const (
	// surveyPause lies between two surveys of a start that has to wait for its peers.
	surveyPause = 50 * time.Millisecond
)

// For survey.go.
const (
	statusTimeout = 500 * time.Millisecond
)

// For startupcheck.go.
const (
	// startupCheckGrace is how long a starting replica that a majority has passed
	// waits for the others, in case one of them knows better.
	startupCheckGrace = 300 * time.Millisecond
	startupCheckPoll  = 10 * time.Millisecond
	// inquiryInterval is how often one that lacks a majority looks for the reason.
	inquiryInterval = 500 * time.Millisecond
)

// For reminder.go.
const (
	// reminderRest is how often a member looks whether it has anybody to call.
	reminderRest = time.Second
)

// listeningPeriod is how long a surviving member may take to reach a replica that
// has just started. Between machines, its dial may be waiting to resend a lost SYN.
func listeningPeriod(peerURLs []string) time.Duration {
	if slices.ContainsFunc(peerURLs, onNetwork) {
		return 2 * time.Second
	}
	return 500 * time.Millisecond
}
