// Package forkmodel checks the rules for rolled-back disks in every run of some small scenarios.
//
// Raft is safe only if no voter forgets. A disk that is reverted to a snapshot does forget, and voters can then
// commit a second history. Tests on real processes try the faults that someone has thought of. These models try
// every order of faults within a budget, against the rules of cluster/join/README.md:
//
//  1. An election takes a majority of proven voters, or all voters.
//  2. One test says whether two replicas conflict.
//  3. Whoever learns of a conflict stops, and tells the others.
//  4. Only an operator gives up a history.
//  5. The same holds between the clusters of one store.
//
// Package within has rules 1 to 4, package between has rule 5, and package search tries the runs. Each model has
// checks that read the truth, which its rules cannot see. It also has planted bugs: wrong rules that the checks
// must catch, so that a check which can never fail is noticed. Several of them were once the server's behaviour.
//
// The models share no code with the server. Change a rule here first, and see whether the checks still hold.
//
//	go test ./internal/lab/forkmodel/...                 # small scenarios and all planted bugs, in seconds
//	go test ./internal/lab/forkmodel/within -v -run Bug  # prints the run that exposes each bug
//	go test ./internal/lab/forkmodel/{within,between} -run EveryRun -v -parallel 1 -timeout 1h -full
//
// The full search takes about 20 minutes of one core, and some gigabytes.
// One more step in a budget can take ten times as long.
package forkmodel
