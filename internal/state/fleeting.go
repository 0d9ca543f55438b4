package state

// Fleeting reports whether no acknowledged write would be lost with the command:
// it extends leases or sessions, or is a step before a job's last, which any leader takes again.
func (c Command) Fleeting() bool {
	if !c.IsStep() {
		return c.Renews() && c.kind() != kindOpenSession
	}
	e, _ := c.openBody() // a malformed one has no step
	s, err := decodeStep(e.body)
	return err == nil && s.until.before(endOfJob)
}
