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
// worth a group of their own. If another group has nearly the same lists, the new one gets only those that they have in common.
// So a group soon has just what a team's members share, whatever else each may read. It is built from the caller's own files and
// never from the other group, since the time to take a colleague's files out would tell how many those are.
//
// What is kept may be of any epoch. A request compares it with what is live at its own, changes the few positions and
// docs that differ, and keeps the result. So no push ends a group, and no group decides what a request sees.
// Only a merge of the run or the segment, or very many changes, start anew, at about the cost of keeping nothing.

const (
	// keptGroupBytes holds about fifty groups that are spread over a full shard, of which one run may have half.
	keptGroupBytes  = 64 << 20
	mostBytesOfRun  = keptGroupBytes/2 - 1<<20
	mostGroupsOfRun = 64
	// A caller with over mostParts groups in a run gets a new one.
	mostParts = 4
	// A group counts as nearly the caller's if it has at most mostOtherLists others.
	mostOtherLists = 256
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
		_, others, isOwn := known.lists.Compare(rest, 0)
		if !isOwn {
			continue
		}
		own := lives.OwnAt(run, r.view.ContentEpoch, known.lists, known.own, r.scratch)
		if own == nil {
			return nil, nil
		}
		if own != known.own {
			known = &group{known.lists, own, known.bytes, known.lineage}
			keepGroup(run, known, known.lineage)
		}
		known.lastUse.Store(uses.Add(1))
		groups, rest = append(groups, known), others
		if !lives.HasManyOwn(run, rest) {
			return groups, rest
		}
	}
	// Joining groups takes work in every request, so a caller gets one for all lists if that at most doubles the work now.
	if len(groups) >= mostParts || 2*lives.PositionsOf(rest) > lives.PositionsOf(lists) {
		groups, rest = nil, lists
	}
	shared, rest, replaced := v.commonLists(index, kept, rest)
	own := lives.NewOwn(run, r.view.ContentEpoch, shared, r.scratch)
	if own == nil {
		return nil, nil
	}
	added := &group{slices.Clone(shared), own, own.Bytes() + 4*len(shared), new(lineage)}
	added.lastUse.Store(uses.Add(1))
	keepGroup(run, added, replaced)
	return append(groups, added), rest
}

// commonLists divides some lists into those for a new group, and a few others. The new group may serve the callers of an old one too, and so replace it.
func (v *View) commonLists(index int, kept []*group, lists locations.List) (shared, others locations.List, replaced *lineage) {
	run, lives := v.parts.Stack[index], v.parts.Masks.lives[index]
	for _, known := range kept {
		lacked, others, isNear := known.lists.Compare(lists, min(mostOtherLists, len(known.lists)-1))
		if !isNear || len(lacked) == 0 || lives.HasManyOwn(run, others) {
			continue
		}
		if _, shared, _ := lacked.Compare(known.lists, 0); lives.HasManyOwn(run, shared) {
			if !lives.HasManyOwn(run, lacked) {
				replaced = known.lineage
			}
			return shared, others, replaced
		}
	}
	return lists, nil, nil
}

// keepGroup replaces the group of a lineage, if any, or those that were used longest ago. Requests try the groups with most positions first.
func keepGroup(run *locations.Run, added *group, replaced *lineage) {
	keeping.Lock()
	defer keeping.Unlock()
	old, _ := keptGroups.Get(run.Key())
	kept := append(slices.DeleteFunc(slices.Clone(old), func(g *group) bool { return g.lineage == replaced }), added)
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
