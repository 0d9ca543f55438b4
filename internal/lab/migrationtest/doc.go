// Package migrationtest has the tests of `swapline migrate`, from real etcd clusters of each version.
// They need the build tag external.
package migrationtest
