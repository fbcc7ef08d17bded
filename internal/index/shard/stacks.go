package shard

import (
	"slices"
)

// A version's runs form two stacks, each oldest first: those of default branches, and after them those of branches and tags.
// No run has events of both kinds, and no merge takes runs of both. So a search without ref: is given only the first.
// All that keeps, finds or repairs content reads them together, as one locations.Stack.

// stacksOf returns the two stacks of a version's runs. Either may be empty.
func stacksOf(runs []run) [2][]run {
	defaults := len(runs)
	for defaults > 0 && runs[defaults-1].HoldsRefs() {
		defaults--
	}
	return [2][]run{runs[:defaults:defaults], slices.Clip(runs[defaults:])}
}

// stacked returns a version's runs with newer ones, each on top of its own stack.
func stacked(runs, newer []run) []run {
	stacks := stacksOf(runs)
	for _, r := range newer {
		if r.HoldsRefs() {
			stacks[1] = append(stacks[1], r)
		} else {
			stacks[0] = append(stacks[0], r)
		}
	}
	return slices.Concat(stacks[:]...)
}

// isOldest reports whether a run is at the bottom of its stack, so that a merge from it on may drop tombstones.
func (v *version) isOldest(r run) bool {
	stacks := stacksOf(v.runs)
	return slices.ContainsFunc(stacks[:], func(stack []run) bool { return len(stack) > 0 && stack[0] == r })
}
