// Package snapshot moves a state file from one replica to another: the send
// and stage steps of a swap. Package backend has the rest.
//
// The replica that needs a file pulls it, over a connection of its own:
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
