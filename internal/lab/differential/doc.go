// Package differential holds the test that sends the same seeded requests to
// Swapline and to real etcd, and compares replies, errors and watch events.
// It needs etcd on PATH, so it runs only with the build tag "external".
package differential
