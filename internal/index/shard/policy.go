package shard

import (
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/internal/index/segment"
)

// A merge rewrites a part together with all smaller ones (for runs, all newer ones). Its gain is
// measured as the part's waste: the bytes of those other parts, plus the part's own bytes that are
// dead or in the wrong partition.
//
// Every rewrite is also uploaded with the next checkpoint. So each rule below, except the sweep,
// keeps the work in proportion to the bytes pushed.
const (
	// fanIn sets the write amplification of a bulk load: a byte is rewritten each time that the shard
	// grows by this factor.
	fanIn = 8
	// While a shard keeps changing, a part is merged once its waste is half its size. Such merges
	// average at most busyRate bytes a second, which is about a tenth of a core.
	busyShare = 2
	busyRate  = 4 << 20
	// A shard counts as quiet for a part once nothing has changed for about as long as merging that
	// part would take. The part is then merged if its waste is an eighth of its size. Any waste is
	// enough if the part is small, or was made during the load that has just ended.
	quietShare = 8
	quietRate  = 64 << 20
	smallPart  = 256 << 10
	// Those rules rewrite each byte about ten times. That is cheap only for parts that are replaced
	// before most checkpoints see them. So a segment over largePart waits until the smaller ones
	// together far outweigh it, or until largeWaste of it is dead.
	largePart  = 32 << 20
	largeWaste = 0.45
	// The more large segments a merge would end, the less they need outweigh the first: their number times their bytes must be
	// lastingGain times its size. That leaves a full shard 7 segments where fanIn alone leaves 11, for a sixth more uploads.
	// It is only for a segment that has lasted loadPause, since a load would soon rewrite it again.
	lastingGain = 12
	// largeSpread is the fraction by which those thresholds vary from one large part to another: see
	// phase.
	largeSpread = 0.4
	// On a disk that is nearly full, a part is merged once a sixteenth of it is dead, so that deleting makes room for pushes.
	crowdedShare = 16
	// A part counts as made during a load if it was made at most loadPause before the load ended.
	loadPause = time.Hour
	// freshRun is the age up to which the oldest run hides little that is dead.
	freshRun = 3 * time.Hour
	// The sweep removes dead bytes that no other rule would. It is paced at about sweepRate bytes a
	// second for the whole shard, so a shard of 30 MB takes two hours.
	//
	// A segment's docs are known to be dead only after the runs have been swept. So the limits for
	// runs and for segments add up, to the four weeks that the manual promises.
	//
	// A small, idle shard is swept sooner: after about 800 times as long as the merge takes.
	sweepRate       = 4 << 10
	idleSweepRate   = 64 << 10
	maxRunSweep     = 7 * 24 * time.Hour
	maxSegmentSweep = 21 * 24 * time.Hour

	// minWait is longer than the gaps in a bulk load.
	minWait = 2 * time.Second
	// searchedText may wait for an index in a shard that is being searched, and so copied often.
	searchedText = 1 << 20
	// A run is small beside its content, but costs a search as much as a segment. So its waste counts more.
	runGain = 4
	// Only searches pay for the number of parts. So a shard that keeps changing, and that nobody searches, merges by fanIn alone.
	// Staging looks in each run, so those have a smaller one.
	runFanIn = 4
	// Such a shard also indexes more text at once, which spares it the dearest merges, of small indexes. The
	// memory that this takes follows its size: a piece is one part in pieceShare of its content, up to largestPiece.
	pieceShare, largestPiece = 128, 4 * segment.BufferedText

	// A search may have to probe every promoted doc. The first freePromotions take 0.1 ms, and are
	// ignored. Each further one counts as this many docs of waste, so a busy shard is merged when 1
	// doc in 256 is in the wrong partition.
	freePromotions  = 1024
	promotionWeight = 128
)

// policy chooses the parts that are worth merging, by their sizes and by how the shard has been used.
type policy struct {
	state *state
	clock *clock
	// largestMerge is the constant, unless a test lowers it.
	largestMerge int64

	// Under state.write.
	changed    time.Time // when content or locations last came
	copied     time.Time // when a merge of segments last began
	lastSearch time.Time // as of the last look at searched
	hugePushes int       // counts those that are staged

	searched  atomic.Bool
	crowded   atomic.Bool
	loadPiece atomic.Int64 // as of the last change; zero in a shard that is searched
	unsettled atomic.Bool  // Stats.Merging, as of the last change or call of Maintain
}

// touch notes that content or locations have come. The caller holds write.
func (pol *policy) touch() {
	pol.changed = pol.clock.now()
	pol.unsettled.Store(true)
	piece := min(int64(pol.state.current.stats.ContentBytes)/pieceShare, largestPiece)
	if pol.searchedLately() {
		piece = 0
	}
	pol.loadPiece.Store(piece)
}

// weight is what the policy knows of a part.
type weight struct {
	size, dead, misplaced int64
	// deadFor is how long it has been known to hold dead bytes.
	age, deadFor                 time.Duration
	isRun, onDisk, madeWhileBusy bool
	// needsIndex is as for a locations.Run.
	needsIndex bool
	// isCrowded says that its disk is nearly full.
	isCrowded bool
	// isUnsearched says that its shard hasn't been searched lately.
	isUnsearched bool
	// phase is in [0, 1), and differs from part to part. All shards fill and decay alike,
	// so without it they would all start their large merges together.
	phase float64
}

func (pol *policy) weigh(p *part) weight {
	w := weight{size: p.data.Size(), dead: p.dead, age: pol.clock.now().Sub(p.made), onDisk: p.onDisk}
	w.isCrowded, w.isUnsearched = pol.crowded.Load(), !pol.searchedLately()
	w.madeWhileBusy = p.madeWhileBusy && pol.changed.Sub(p.made) < loadPause
	w.phase = float64(xxhash.Sum64String(p.name)>>11) / (1 << 53)
	if !p.deadSince.IsZero() {
		w.deadFor = pol.clock.now().Sub(p.deadSince)
	}
	return w
}

// noteDead records how many of a part's bytes are dead. The caller holds write.
func (pol *policy) noteDead(p *part, bytes int64) {
	p.dead = bytes
	if bytes > 0 && p.deadSince.IsZero() {
		p.deadSince = pol.clock.now()
	}
}

func waitFor(size, rate int64) time.Duration {
	return minWait + time.Duration(float64(size)/float64(rate)*float64(time.Second))
}

// chooseSuffix returns the index from which parts should be merged now, or their count.
func chooseSuffix(parts []weight, quiet time.Duration) int {
	var total, rest, fresh int64
	large := 0
	for _, p := range parts {
		total += p.size
	}
	from := len(parts)
	for i, p := range slices.Backward(parts) {
		counted := rest
		if p.onDisk { // Another push would soon take the place of what is fresh, so that is no reason to rewrite a file.
			counted -= fresh
		}
		if p.worthMerging(counted, large, quiet) || p.dueForSweep(total, quiet) {
			from = i
		}
		rest += p.size
		if p.size > largePart {
			large++
		}
		if p.isFresh(quiet) {
			fresh += p.size
		}
	}
	return from
}

// worthMerging reports whether to merge a part with the later ones, which have rest bytes, and of which so many are large.
func (p weight) worthMerging(rest int64, large int, quiet time.Duration) bool {
	isQuiet := quiet >= waitFor(p.size, quietRate)
	isLoading := p.isUnsearched && !isQuiet
	waste := p.dead + p.misplaced
	switch {
	case isLoading:
	case p.isRun:
		waste += runGain * rest
	default:
		waste += rest
	}
	size := p.size
	if size > largePart {
		size = int64(float64(size) * (1 + largeSpread*(2*p.phase-1)))
	}
	rested := p.age >= waitFor(p.size, busyRate)
	switch {
	case rest >= (fanIn-1)*size, p.isRun && p.onDisk && isLoading && rest >= (runFanIn-1)*size, p.needsIndex:
		return true
	case !p.onDisk:
		return !p.isFresh(quiet)
	case rest+waste == 0:
		return false
	case p.isCrowded && rested && p.dead > size/crowdedShare, p.size > largePart && isQuiet && p.madeWhileBusy:
		return true
	case p.size > largePart && p.isRun:
		return isQuiet && p.dead >= size/quietShare || rested && waste >= size/busyShare
	case p.size > largePart:
		return p.age >= loadPause && int64(large)*rest >= lastingGain*size || rested && float64(p.dead+p.misplaced) >= largeWaste*float64(size)
	}
	return isQuiet && (waste >= size/quietShare || size <= smallPart || p.madeWhileBusy) || rested && waste >= size/busyShare
}

// sweepRunsFirst reports whether the oldest run should be rewritten before these segments are. Content
// is known to be dead only once the runs have let go of it, and a large merge would copy it all again.
func sweepRunsFirst(runs, segments []weight) bool {
	return len(runs) > 0 && runs[0].dead > 0 && runs[0].age >= freshRun && segments[0].size > max(largePart, 2*runs[0].size)
}

// dueForSweep reports whether a part's dead bytes have waited long enough, given the size of all parts of its kind.
func (p weight) dueForSweep(total int64, quiet time.Duration) bool {
	if p.dead == 0 {
		return false
	}
	if total <= largePart && min(quiet, p.age) >= waitFor(p.size, idleSweepRate) {
		return true
	}
	longest := min(waitFor(total, sweepRate), maxSegmentSweep)
	if p.isRun {
		longest = min(waitFor(total, sweepRate/runGain), maxRunSweep)
	}
	return p.deadFor >= time.Duration(float64(longest)*(1-p.phase/2))
}

// tieredSuffix returns the first of n parts that the later ones dwarf, or n.
func tieredSuffix(n int, size func(int) int64) int {
	from := n
	var rest int64
	for i := n - 1; i >= 0; i-- {
		if rest >= (fanIn-1)*size(i) {
			from = i
		}
		rest += size(i)
	}
	return from
}

// freeContents returns the segments that Maintain may merge with each other, largest first. The caller holds write.
func (pol *policy) freeContents(ofPatches bool) ([]content, []weight) {
	return pol.weighed(slices.DeleteFunc(pol.unclaimed(false, ofPatches), pol.isFull))
}

// contentGroups yields freeContents, and then each full segment alone. The caller holds write.
func (pol *policy) contentGroups() iter.Seq2[[]content, []weight] {
	return func(yield func([]content, []weight) bool) {
		for _, ofPatches := range filesAndPatches {
			if !yield(pol.freeContents(ofPatches)) {
				return
			}
			for _, c := range pol.unclaimed(false, ofPatches) {
				if pol.isFull(c) && !yield(pol.weighed([]content{c})) {
					return
				}
			}
		}
	}
}

func (pol *policy) weighed(free []content) ([]content, []weight) {
	weights := make([]weight, len(free))
	for i, c := range free {
		weights[i] = pol.weigh(c.part)
		weights[i].misplaced = promotionWeight * int64(max(0, c.promoted.Count()-freePromotions)) * (c.Size() / int64(c.Len()))
	}
	return free, weights
}

// searchedLately reports whether searches are likely to see what waits in memory. The caller holds write.
func (pol *policy) searchedLately() bool {
	if pol.searched.Swap(false) {
		pol.lastSearch = pol.clock.now()
	}
	return pol.clock.now().Sub(pol.lastSearch) < maxInMemory
}

// isWorthKeepingSlots reports whether a new segment of so much text should be made by segment.BuildSearched.
// It isn't while merges are behind, so the memory that this takes stays within a few times searchedText.
func (pol *policy) isWorthKeepingSlots(text int) bool {
	pol.state.write.Lock()
	defer pol.state.write.Unlock()
	waiting := int64(text)
	for _, c := range pol.state.current.contents {
		if !c.Indexed() && !c.ofHugePush {
			waiting += c.TextBytes()
		}
	}
	return pol.searchedLately() && waiting <= 2*searchedText
}

// unindexedLimit is how much text may wait for an index. A load indexes more cheaply in large
// pieces, but what waits takes heap, and is copied to keep the segments few. The caller holds write.
func (pol *policy) unindexedLimit() int64 {
	isSearched := pol.searchedLately()
	switch {
	case pol.clock.now().Sub(pol.changed) >= idleAfter:
		return segment.SmallText
	case isSearched:
		return searchedText
	default:
		return pol.piece()
	}
}

// piece is how much text a load indexes at once.
func (pol *policy) piece() int64 { return max(segment.BufferedText, pol.loadPiece.Load()) }

// withoutComingPiece leaves a load's fresh text to chooseUnindexed, which writes it a whole piece at a time. Any other merge
// would give it a smaller index, or keep it in memory for as long as a large merge takes. The caller holds write.
func (pol *policy) withoutComingPiece(contents []content, weights []weight, quiet time.Duration) (rest []content, restWeights []weight) {
	if pol.piece() == segment.BufferedText {
		return contents, weights
	}
	for i, w := range weights {
		if !w.isFresh(quiet) {
			rest, restWeights = append(rest, contents[i]), append(restWeights, w)
		}
	}
	return rest, restWeights
}

// maxUnwritten is four times what waits in memory while the disk keeps up.
func (pol *policy) maxUnwritten() int64 { return 8 * pol.piece() }

// withNextMerge adds, to segments that are about to get an index, the indexed ones that the result
// would at once be merged with. That saves writing their lists and reading them again. The caller holds write.
func (pol *policy) withNextMerge(unindexed []content, quiet time.Duration) []content {
	text := textBytes(unindexed)
	if text <= pol.unindexedLimit() {
		return unindexed
	}
	var indexed []content
	var weights []weight
	free, freeWeights := pol.freeContents(unindexed[0].ofPatches)
	for i, c := range free {
		if c.Indexed() && c.Size() <= largePart { // The text mustn't wait long for its index.
			indexed, weights = append(indexed, c), append(weights, freeWeights[i])
		}
	}
	from := chooseSuffix(append(weights, weight{size: text, onDisk: true}), quiet)
	return slices.Concat(indexed[min(from, len(indexed)):], unindexed)
}

func docCount(contents []content) (n int) {
	for _, c := range contents {
		n += int(c.Len())
	}
	return n
}

func textBytes(contents []content) (n int64) {
	for _, c := range contents {
		n += c.TextBytes()
	}
	return n
}

// freeRuns returns the runs of a stack that are newer than any that a merge has claimed. The caller holds write.
func (pol *policy) freeRuns(all []run) ([]run, []weight) {
	first := len(all)
	for first > 0 && !all[first-1].claimed {
		first--
	}
	free := all[first:]
	if first == 0 && len(all) > 0 { // Tombstones go only with the oldest run.
		eventSize := all[0].Size() / int64(max(1, all[0].Len()))
		pol.noteDead(all[0].part, int64(expired(all, pol.state.progress.Horizon))*eventSize)
	}
	weights := make([]weight, len(free))
	for i, r := range free {
		weights[i] = pol.weigh(r.part)
		weights[i].isRun, weights[i].needsIndex = true, r.Paths.NeedsIndex()
	}
	return free, weights
}

func expired(runs []run, horizon uint64) (events int) {
	for _, r := range runs {
		events += r.Expired(horizon)
	}
	return events
}

// wouldMerge reports whether a merge is running, or would be if the shard stayed quiet. The caller holds write.
func (pol *policy) wouldMerge() bool {
	const forever = time.Duration(math.MaxInt64)
	for _, stack := range stacksOf(pol.state.current.runs) {
		runs, weights := pol.freeRuns(stack)
		if chooseSuffix(weights, forever) < len(runs) || len(runs) < len(stack) {
			return true
		}
	}
	free := 0
	for contents, weights := range pol.contentGroups() {
		if chooseSuffix(weights, forever) < len(contents) {
			return true
		}
		free += len(contents)
	}
	return free < len(pol.state.current.contents) || len(pol.chooseUnindexed(segment.SmallText)) > 0
}
