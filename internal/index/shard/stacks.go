package shard

import (
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
)

// A version's runs form a stack for each locations.Holding, oldest first: those of default branches, then those of branches and
// tags, and then those of histories. No merge takes runs of two kinds. So a search without ref: or type:diff is given only the first.
// All that keeps, finds or repairs content reads them together, as one locations.Stack.

// stacksOf returns the stacks of a version's runs. Any may be empty.
func stacksOf(runs []run) [locations.Holdings][]run { return locations.SplitBy(runs, run.Holding) }

// stacked returns a version's runs with newer ones, each on top of its own stack.
func stacked(runs, newer []run) []run {
	stacks := stacksOf(slices.Concat(runs, newer))
	return slices.Concat(stacks[:]...)
}

// isOldest reports whether a run is at the bottom of its stack, so that a merge from it on may drop tombstones.
func (v *version) isOldest(r run) bool {
	stacks := stacksOf(v.runs)
	return slices.ContainsFunc(stacks[:], func(stack []run) bool { return len(stack) > 0 && stack[0] == r })
}
