// Package crashtest breaks the disks of real server processes at every named
// step, and checks that no promise is broken. It holds only tests:
//
//	go test -tags crashpoints ./internal/lab/crashtest
//
// With -short, each step meets one kind of fault and not all of them.
package crashtest
