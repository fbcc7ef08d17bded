package visibility

import (
	"fmt"
	"sync"
	"weak"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
)

// A huge repository that stops being public stays filed as public for a moment, and so stays in the shard's public masks.
// A request of its former readers takes it out of its own with exclusion masks: bitmaps of what only that repository has in a run or a segment.
//
// Making them takes work for each of its files, which neither the change nor each search can afford.
// So they are the same for all those callers, who make them together and keep them.

// exclusionKey names a run's exclusion mask for some repositories, and with a segment, the exclusion mask for the blobs at those positions.
type exclusionKey struct {
	repos   string
	run     weak.Pointer[locations.Run]
	segment weak.Pointer[segment.Segment]
	// withRefs says that a copy on a public branch keeps a doc visible.
	withRefs bool
}

// keptExclusionBytes holds the positions of about seven million files.
const keptExclusionBytes = 32 << 20

var (
	runExclusions     = lru.New[exclusionKey, *locations.Exclusion](keptExclusionBytes)
	contentExclusions = lru.New[exclusionKey, *contentExclusion](keptExclusionBytes)
)

// excludedRepos returns, in order, those that are filed as public and withheld from the caller.
func (r *Request) excludedRepos() (repos []uint32) {
	for _, repo := range r.view.Filed {
		if access.Word(repo.Word).IsPublic() && r.view.Withholds(repo.Id) {
			repos = append(repos, repo.Id)
		}
	}
	return repos
}

// excludedRun is a run that has positions of some such repositories.
type excludedRun struct {
	*locations.Exclusion
	run   *locations.Run
	repos []uint32
	key   exclusionKey
}

// excludeFromRuns takes those repositories out of the masks of the shard's runs.
func (v *View) excludeFromRuns() (excluded []excludedRun) {
	repos := v.request.excludedRepos()
	for i, run := range v.parts.Stack {
		positions := 0
		for _, repo := range repos {
			positions += run.Lists.With(locations.ByRepo, repo).Len()
		}
		if positions == 0 {
			continue
		}
		key := exclusionKey{repos: fmt.Sprint(repos), run: run.Key()}
		exclusion, ok := runExclusions.Get(key)
		if !ok {
			exclusion = locations.NewExclusion(run, repos)
			runExclusions.Add(key, exclusion, 4*cap(exclusion.List)+int(run.Positions())/4+len(key.repos)+bytesPerExclusion)
		}
		v.request.meter.Spend(positions * costOfExcluded)
		v.runMasks[i].Hide(exclusion)
		excluded = append(excluded, excludedRun{exclusion, run, repos, key})
	}
	return excluded
}

const (
	// bytesPerExclusion is about the least that its bitmaps take.
	bytesPerExclusion = 2048
	// costOfExcluded is that of taking one position or doc out of a mask.
	costOfExcluded = 1
	// lookupsPerStep take a few tens of microseconds.
	lookupsPerStep = 256
)

// contentExclusion has a segment's docs that are public only at an excludedRun's positions.
//
// It starts with all of their docs. Then, for each run that any request has, it drops the docs that this run makes public elsewhere.
// A request uses it only once that is done for all of its own runs. So it may hide too little, but never a doc that the caller can find.
// Each request that needs it does short steps of that work, from where the last one stopped.
type contentExclusion struct {
	// since is the first epoch that it is right for.
	since uint64

	mu   sync.Mutex
	docs segment.Mask
	// added counts the blobs whose docs it has taken in.
	added  int
	checks map[weak.Pointer[locations.Run]]*runCheck
}

// runCheck is how far a contentExclusion has got with one run.
type runCheck struct {
	blobs int
	// asked has the docs so far, since one blob may have a million paths.
	asked segment.Subset
}

// blobList is some blobs, which may repeat.
type blobList struct {
	count int
	at    func(int) blob.ID
}

func (l blobList) orShorter(other blobList) blobList {
	if other.count < l.count {
		return other
	}
	return l
}

// excludeFromContent takes a run's excluded docs out of a mask that nothing else has yet. It doesn't if the request must stop.
func (v *View) excludeFromContent(mask *segment.Mask, seg *segment.Segment, excluded excludedRun) {
	key := excluded.key
	key.segment, key.withRefs = weak.Make(seg), v.withRefs
	exclusion, ok := contentExclusions.Get(key)
	if !ok || exclusion.since > v.request.view.ContentEpoch {
		exclusion = &contentExclusion{since: v.request.view.ContentEpoch, docs: seg.NewMask(), checks: map[weak.Pointer[locations.Run]]*runCheck{}}
		contentExclusions.Add(key, exclusion, int(seg.Len())/2+len(key.repos)+bytesPerExclusion)
	}
	for v.request.meter.Err() == nil {
		lookups := exclusion.step(seg, excluded, v.parts.Stack)
		if lookups == 0 {
			v.request.meter.Spend(exclusion.hideFrom(mask) * costOfExcluded)
			return
		}
		v.request.meter.Spend(lookups * meter.CostOfTest)
	}
}

// step does some of what is left to do for a stack. It returns 0 if nothing is.
func (e *contentExclusion) step(seg *segment.Segment, excluded excludedRun, stack locations.Stack) (lookups int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	// Taking in other docs does no harm: those that are public are dropped again.
	ofSegment := blobList{int(seg.Len()), func(i int) blob.ID { return seg.Key(uint32(i)).ID }}
	all := ofSegment.orShorter(blobList{len(excluded.List), func(i int) blob.ID { return excluded.run.At(excluded.List[i]).Blob() }})
	for e.added < all.count && lookups < lookupsPerStep {
		for doc := range seg.Copies(all.at(e.added)) {
			e.docs.Add(seg.Extent(doc))
		}
		e.added++
		lookups++
	}
	for i, run := range stack {
		blobs := all.orShorter(blobList{int(run.Positions()), func(i int) blob.ID { return run.At(uint32(i)).Blob() }})
		check := e.checkOf(run, seg)
		for check.blobs < blobs.count && lookups < lookupsPerStep {
			lookups += e.dropIfPublic(seg, blobs.at(check.blobs), stack[i:], excluded.repos, &check.asked)
			check.blobs++
		}
		if check.blobs == blobs.count {
			check.asked = segment.Subset{}
		}
	}
	return lookups
}

func (e *contentExclusion) checkOf(run *locations.Run, seg *segment.Segment) *runCheck {
	name := run.Key()
	if e.checks[name] == nil {
		e.checks[name] = &runCheck{asked: segment.NewSubset(seg.Len())}
	}
	return e.checks[name]
}

// dropIfPublic asks the first run of a stack about a blob.
func (e *contentExclusion) dropIfPublic(seg *segment.Segment, id blob.ID, stack locations.Stack, repos []uint32, asked *segment.Subset) (lookups int) {
	for doc := range seg.Copies(id) {
		if !e.docs.Has(doc) || asked.Has(doc) {
			continue
		}
		asked.Add(doc)
		isPublic, events := stack.IsPublicElsewhere(id, repos, e.since)
		if isPublic {
			e.docs.Remove(seg.Extent(doc))
		}
		lookups += events
	}
	return 1 + lookups
}

func (e *contentExclusion) hideFrom(mask *segment.Mask) (docs int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	mask.RemoveMask(&e.docs)
	return e.docs.Len()
}
