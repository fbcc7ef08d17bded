package checker

import (
	"cmp"
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// A ref has a repoWriter of its own, which takes its steps among its repository's. A stray write to either stops the changes to both.

// newRef pushes a ref's first commit.
func (w *repoWriter) newRef(name string) *repoWriter {
	ref := w.newRepoWriter(w.slot)
	ref.parent, ref.steps, w.refs[name] = w, longestLife, ref
	w.nameRefs()
	ref.push()
	return ref
}

// nameRefs gives the refs their repository's present name.
func (w *repoWriter) nameRefs() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for name, ref := range w.refs {
		ref.name = w.name + ":" + name
		w.live[ref.id] = ref.name
	}
}

// repository returns the writer of the settings that hold for this one's pushes.
func (w *repoWriter) repository() *repoWriter {
	if w.parent != nil {
		return w.parent
	}
	return w
}

// stepOnRef makes a ref, or works on one.
func (w *repoWriter) stepOnRef() {
	name := w.Ref()
	if len(w.refs) > 0 && !w.OneIn(3) {
		name = oracle.Pick(w.Generator, slices.Sorted(maps.Keys(w.refs))...)
	}
	ref := w.refs[name]
	switch choice := w.IntN(12); {
	case ref == nil:
		ref = w.newRef(name)
	case choice == 0:
		ref.race()
	case choice == 1:
		w.openUp(ref)
	case choice == 2:
		w.shutOut(ref)
	case choice < 5:
		ref.steps = 0
	case choice < 7 && w.mayAbandon() && len(ref.trees) == 1 && ref.head != "":
		ref.changeMindOnRef()
	default:
		ref.push()
	}
	if ref.steps == 0 {
		isGone := ref.retire()
		if isGone {
			delete(w.refs, name)
		}
	}
	w.shareFate(ref)
}

func (w *repoWriter) shareFate(ref *repoWriter) {
	w.haunted = w.haunted || ref.haunted
	if ref.frozen || ref.haunted {
		w.freeze()
	}
}

// changeMindOnRef abandons a push or a deletion, and makes another write that it would undo by landing late.
func (w *repoWriter) changeMindOnRef() {
	if w.OneIn(2) {
		w.pushAgain()
		return
	}
	w.walkAway(write{Kind: writeDelete})
	if w.frozen || !w.repeatHead() {
		w.steps = 0
	}
}

// amongRefs has some of a load's searches choose refs, if it has any.
func (c client) amongRefs(scope oracle.Node) oracle.Node {
	if !c.config.Refs || c.OneIn(2) {
		return scope
	}
	return oracle.And(scope, c.RefTerms())
}

// branchName returns the default branch's name for a push, which now and then renames it.
func (w *repoWriter) branchName() string {
	if w.header.TellsOfLosses && w.OneIn(4) {
		w.branch = oracle.Pick(w.Generator, oracle.DefaultBranch, oracle.OtherBranch)
	}
	return cmp.Or(w.branch, oracle.DefaultBranch)
}
