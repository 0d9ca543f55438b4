// Package snapshot moves a state file from one replica to another: the send
// and stage steps of a swap. Package backend has the rest.
//
// The replica that needs a file pulls it, over a connection of its own:
//
//	Receiver                    Donor
//	request(least index)  ->
//	                      <-    offer(index, term, size), or a refusal
//	                      <-    piece, piece, ...   in file order, without free pages
//	                      <-    end, once the donor's own check of the file has passed
//
// Invariants:
//
//  1. Fetch returns only a complete file, verified entry by entry, whose stored
//     index is the one offered and at least the one asked for.
//  2. A failed Fetch leaves no file behind, and nothing live is ever touched.
//  3. Neither side waits without a limit for the other.
package snapshot
