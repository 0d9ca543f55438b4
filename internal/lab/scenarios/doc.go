// Package scenarios holds scripted fault tests. Each runs real processes
// through one story and judges them from outside, through etcd's API, metrics
// and logs. They need the build tag faults, or external for those with an
// earlier release or an outside program.
package scenarios
