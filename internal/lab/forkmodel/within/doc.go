// Package within models rules 1 to 4, which hold within one cluster. See package forkmodel.
//
// It has raft, with up to five replicas of which one may be a read replica. They crash, reboot and are reverted, and
// an operator chooses between their histories. Each step involves only some of them, so every partition and pause
// is among the runs.
//
// Read state.go first, then rules.go for the rules, raft.go for the rest of a replica, and checks.go.
//
// It simplifies these things:
//   - An election, an append with its answer, and a meeting are each one step. An acknowledgement can outlast its
//     sender's crash or revert, but no other message is delayed.
//   - A change of voters counts once it is in a log. The server counts it once it is applied, so it must also
//     allow for a change that may have committed.
//   - A replacement is any two changes of voters, and a spare any replica that does not vote. It may act at any time.
//   - A revert gives a replica any log that has ever existed, with all of its commits known or none.
//   - A disk that is set aside never votes again, and shows no conflict.
//   - Digests never collide and are never dropped. States are told apart by 64-bit hashes.
//   - There are no strangers, moved volumes, compactions, clocks or leases, and no peer remembers another's counter.
package within
