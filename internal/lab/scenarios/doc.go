// Package scenarios holds scripted fault tests. Each runs real processes
// through one story and judges them from outside, through etcd's API, metrics
// and logs. The long stories need the build tag faults.
package scenarios
