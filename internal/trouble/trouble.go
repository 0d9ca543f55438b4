// Package trouble has the points at which a test can cause a fault that cannot be caused
// from outside one process. They work only in a build with the tag troubles, where an
// entry in the directory $TROUBLES turns each on. In any other build they compile to nothing.
package trouble

// A Name names a trouble, and its entry in $TROUBLES. The name of a disk step that syncs is one too, and hangs that step.
type Name string

// The troubles besides those of disk steps.
const (
	HungApplier    Name = "applier"
	HungRevision   Name = "revision"  // the applier, just before it shows a new revision
	HeldJob        Name = "job"       // a leader proposes only its first round of a job's steps
	HungDisk       Name = "disk"      // at every sync of a file
	FailingReads   Name = "reads"     // of any file
	ClockAhead     Name = "clock"     // the wall clock, by two hours
	ClockFast      Name = "fast"      // the wall clock, by 50 s
	SameBoot       Name = "same-boot" // all runs have one number, as on a machine that is reverted with its memory
	PackOnLoopback Name = "pack"      // entries are compressed as they are between machines
)
