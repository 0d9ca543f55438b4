// Package snapshot moves a storage file from one replica, the donor, to another that is too far behind for the log.
// Those are the send and stage steps of a swap. Package backend has the rest, and README.md follows a whole swap.
//
// A file of gigabytes takes minutes, in which links break and leaders change. If the leader pushed it, as in raft, each
// such event would start the transfer again, and the leader's disk and link would carry it all.
//
// So the replica that needs a file pulls it, over a connection of its own:
//
//	Receiver                    Donor
//	request(least index,  ->
//	  newest record held)
//	                      <-    offer(index, term, size), or a refusal
//	                      <-    piece or outline, ...   in file order, each checked by the donor
//	                      <-    end
//
// An outline stands for an extent whose records the receiver holds. The file comes out the
// same either way, so the receiver can change its mind by resuming with another request.
//
// The donor gives a ticket with its offer. The receiver then says wait
// now and then while it reads, and end once it wants no more. If the connection
// breaks first, both keep what they have for a while, and a request with the ticket
// and an offset gets the rest. That relies only on an image's pieces coming in
// order. Two donors' files differ in layout, so another donor starts afresh.
//
// Invariants:
//
//  1. Fetch returns only a complete file, verified entry by entry, whose stored
//     index is the one offered and at least the one asked for.
//  2. A failed Fetch leaves no file behind, but for a while one that can be
//     resumed. Nothing live is ever touched.
//  3. Neither side waits without a limit for the other.
package snapshot
