package visibility

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/index/locations"
)

// A caller who reads many of a run's private files would spend milliseconds of each search on adding them to the masks.
// So the process keeps those parts of their masks, as bitmaps, for groups of reader lists.
//
// A request takes each group of which its caller has all lists, and adds the files of the remaining lists one by one, unless they are
// worth a group of their own. A caller who lacks only a few files of a group takes those lists out of it. So a group soon
// has just what a team's members have in common, whatever else each may read, and it outlasts their changes of access.
//
// What is kept may be of any epoch. A request compares it with what is live at its own, changes the few positions and
// docs that differ, and keeps the result. So no push ends a group, and no group decides what a request sees.
// Only a merge of the run or the segment starts anew, at about the cost of keeping nothing.

const (
	// keptGroupBytes holds about fifty groups that are spread over a full shard, of which one run may have half.
	keptGroupBytes  = 64 << 20
	mostBytesOfRun  = keptGroupBytes/2 - 1<<20
	mostGroupsOfRun = 64
	// A caller with over mostParts groups in a run gets a new one.
	mostParts = 4
	// A group loses at most mostLostLists at once.
	mostLostLists = 256
)

var (
	// keptGroups has immutable slices. keeping is held to replace one.
	keptGroups = lru.New[weak.Pointer[locations.Run], []*group](keptGroupBytes)
	keeping    sync.Mutex
	// uses is a clock for groups.
	uses atomic.Int64
)

// group is some of a run's reader lists, and their positions at some epoch. It is immutable.
type group struct {
	lists locations.List
	own   *locations.Own
	bytes int
	*lineage
}

// lineage is what a group shares with those that were made from it. A run keeps only the last of them.
type lineage struct{ lastUse atomic.Int64 }

// keptPart is some of a caller's reader lists in one of the Stack, whose part of the masks is kept.
type keptPart struct {
	run int
	*group
	// docs is by content. It has nil for a segment whose docs aren't kept.
	docs []*keptDocs
}

// findKept divides the caller's lists in one of the Stack into groups, and the rest. It leaves some out if the request must stop.
func (v *View) findKept(index int, lists locations.List) (groups []*group, rest locations.List) {
	r, run, lives := v.request, v.parts.Stack[index], v.parts.Masks.lives[index]
	// What is kept must depend on nothing but the lists and what is live.
	if !lives.HasManyOwn(run, lists) || run.LastEpoch() > r.view.ContentEpoch || v.hidesRepos() {
		return nil, lists
	}
	kept, _ := keptGroups.Get(run.Key())
	rest = lists
	for _, known := range kept {
		fitted, others, ok := v.fit(index, known, rest)
		if !ok {
			continue
		}
		own := lives.OwnAt(run, r.view.ContentEpoch, fitted.own, r.scratch)
		if own == nil {
			return nil, nil
		}
		if own != known.own {
			fitted = &group{fitted.lists, own, known.bytes, known.lineage}
			keepGroup(run, fitted)
		}
		fitted.lastUse.Store(uses.Add(1))
		groups, rest = append(groups, fitted), others
		if !lives.HasManyOwn(run, rest) {
			return groups, rest
		}
	}
	// Joining groups takes work in every request, so a caller gets one for all lists if that at most doubles the work now.
	if len(groups) >= mostParts || 2*lives.PositionsOf(rest) > lives.PositionsOf(lists) {
		groups, rest = nil, lists
	}
	own := lives.NewOwn(run, r.view.ContentEpoch, rest, r.scratch)
	if own == nil {
		return nil, nil
	}
	added := &group{slices.Clone(rest), own, own.Bytes() + 4*len(rest), new(lineage)}
	added.lastUse.Store(uses.Add(1))
	keepGroup(run, added)
	return append(groups, added), nil
}

// fit returns a group less the lists that a caller lacks, and the caller's other lists. It is not ok if the group would lose much.
func (v *View) fit(index int, known *group, lists locations.List) (fitted *group, others locations.List, ok bool) {
	run, lives := v.parts.Stack[index], v.parts.Masks.lives[index]
	lacked, others, ok := known.lists.Compare(lists, min(mostLostLists, len(known.lists)-1))
	if !ok || len(lacked) == 0 {
		return known, others, ok
	}
	if lives.HasManyOwn(run, lacked) {
		return nil, nil, false
	}
	_, shared, _ := lacked.Compare(known.lists, 0)
	if !lives.HasManyOwn(run, shared) {
		return nil, nil, false
	}
	return &group{shared, lives.OwnWithout(run, known.own, lacked), known.bytes, known.lineage}, others, true
}

// keepGroup replaces the group's forerunner, or those that were used longest ago. Requests try the groups with most positions first.
func keepGroup(run *locations.Run, added *group) {
	keeping.Lock()
	defer keeping.Unlock()
	old, _ := keptGroups.Get(run.Key())
	kept := append(slices.DeleteFunc(slices.Clone(old), func(g *group) bool { return g.lineage == added.lineage }), added)
	bytes := 0
	for _, g := range kept {
		bytes += g.bytes
	}
	for len(kept) > 1 && (len(kept) > mostGroupsOfRun || bytes > mostBytesOfRun) {
		oldest := slices.MinFunc(kept, func(a, b *group) int { return cmp.Compare(a.lastUse.Load(), b.lastUse.Load()) })
		kept, bytes = slices.DeleteFunc(kept, func(g *group) bool { return g == oldest }), bytes-oldest.bytes
	}
	slices.SortFunc(kept, func(a, b *group) int { return cmp.Compare(b.own.Len(), a.own.Len()) })
	keptGroups.Add(run.Key(), kept, bytes)
}
