package backend

import "time"

// supplySteps are judged together, so that a stall or two count for nothing.
const supplySteps = 16

// A pageSupply notices that memory for a staged file is hard to come by. The kernel then has to take it from other files,
// or a virtual machine has to get it from its host, which can make writing ten times slower: journal/decisions/swap/a-large-swap.md.
type pageSupply struct {
	short       bool // which stays set, since the remedy hides the signs
	steps, slow int
	writing     time.Duration
}

// step is told, after each, how long all writing has taken.
func (p *pageSupply) step(writing time.Duration) {
	if writing-p.writing > slowStep {
		p.slow++
	}
	p.writing, p.short = writing, p.short || p.slow > supplySteps/2
	if p.steps++; p.steps == supplySteps {
		p.steps, p.slow = 0, 0
	}
}
