package apply

// These stay off until the leader proposes steps, and the write path finishes its results.
const (
	overrunsBecomeJobs   = false
	callersFinishResults = false
)
