package shard

import (
	"cmp"
	"context"
	"slices"

	"github.com/spur-search/spur/internal/index/segment"
)

// A huge push comes in many bundles, and may take minutes to stage. Until it is published its segments are kept apart.
//
// Searches skip a segment in which no doc has a location. One small push merged into it would end that, so Maintain leaves
// these segments alone. The push merges them itself, as it goes and in its own lane. So it can't
// outrun its merges however busy the cores are, and small pushes never wait for them.

// isKeptApart reports whether one of the current segments is still only a huge push's. The caller holds write.
func (pol *policy) isKeptApart(index int) bool {
	c := &pol.state.current.contents[index]
	// Only Maintain collects what a push that was given up has left, or frees memory by writing files.
	needsMaintain := pol.hugePushes == 0 || c.dead > 0 || pol.state.current.unwritten > pol.maxUnwritten()/2
	return c.ofHugePush && !needsMaintain && !pol.state.current.masks.IsPlaced(index)
}

// filesAndPatches are the values of part.ofPatches, each of which has merges of its own.
var filesAndPatches = [...]bool{false, true}

// unclaimed returns the segments that no merge has, and that are kept apart or not, and of patches or not, largest first.
// Outdated ones have merges of their own. The caller holds write.
func (pol *policy) unclaimed(keptApart, ofPatches bool) []content {
	free := make([]content, 0, len(pol.state.current.contents))
	for i, c := range pol.state.current.contents {
		if !c.claimed && !c.Outdated() && c.ofPatches == ofPatches && pol.isKeptApart(i) == keptApart {
			free = append(free, c)
		}
	}
	slices.SortFunc(free, func(a, b content) int { return cmp.Compare(b.Size(), a.Size()) })
	return free
}

// mergeKeptApart keeps those segments few. No search pays for them, so it rewrites a byte only each time that they grow by fanIn.
func (m *merger) mergeKeptApart(ctx context.Context, ofPatches bool) error {
	m.state.write.Lock()
	all := slices.DeleteFunc(m.policy.unclaimed(true, ofPatches), m.policy.isFull)
	inputs := all[tieredSuffix(len(all), func(i int) int64 { return all[i].Size() }):]
	if unindexed := slices.DeleteFunc(slices.Clone(all), content.Indexed); len(inputs) == 0 && textBytes(unindexed) > segment.BufferedText {
		inputs = unindexed
	}
	var merge job
	if len(inputs) > 0 {
		merge = m.mergeContents(m.policy.fitting(inputs), mergeOutput{unindexedLimit: segment.BufferedText, ofHugePush: true})
	}
	m.state.write.Unlock()
	if merge == nil {
		return nil
	}
	return merge(ctx)
}
