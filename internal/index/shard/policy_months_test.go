package shard

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/tier"
)

// These tests run chooseSuffix over months of a full-size shard. Only sizes are modelled,
// and a merge takes no time. Sizes are in stored bytes unless they say otherwise.
const (
	day = 24 * time.Hour
	// modelText is a full-size shard's unique content. Segments and runs store these shares of it.
	modelText     = 10e9
	segmentsShare = 0.83
	runsShare     = 0.07
	// peakText is a shard's share of 500 pushes a second, of 7 new files of 10 KB each.
	peakText = 500 * 7 * 10e3 / 2000
	// eventsShare is the size of a new file's location and of the old one's tombstone, beside its text.
	eventsShare = 2 * 110 / 10e3
	// modelStep is how long new parts stay in memory.
	modelStep = maxInMemory
	// modelCheckpoint is the time between a full-size shard's checkpoints.
	modelCheckpoint = 30 * time.Minute
)

type modelPart struct {
	// dead is what the policy knows of, and hidden what only the runs' next sweep will show.
	size, dead, hidden float64
	made, deadSince    time.Duration
	phase              float64
	uploaded           bool
}

func (p *modelPart) live() float64 { return p.size - p.dead - p.hidden }

type modelShard struct {
	rng            *rand.Rand
	now, changed   time.Duration
	segments, runs []*modelPart
	// kept holds the parts of the two checkpoints, newest first.
	kept             [2][]*modelPart
	pushed, uploaded float64
}

func newModelShard(seed uint64) *modelShard {
	s := &modelShard{rng: rand.New(rand.NewPCG(seed, 1))}
	s.segments, s.runs = []*modelPart{s.part(modelText * segmentsShare)}, []*modelPart{s.part(modelText * runsShare)}
	s.checkpoint()
	s.uploaded = 0
	return s
}

func (s *modelShard) part(size float64) *modelPart {
	return &modelPart{size: size, made: s.now, phase: s.rng.Float64()}
}

func sumOf(parts []*modelPart, of func(*modelPart) float64) (sum float64) {
	for _, p := range parts {
		sum += of(p)
	}
	return sum
}

// push adds text, and ends the life of replaced bytes of text, evenly from all that is live.
func (s *modelShard) push(text, replaced float64) {
	live := sumOf(s.segments, (*modelPart).live)
	for _, p := range s.segments {
		p.hidden += replaced * segmentsShare * p.live() / live
	}
	s.bury(s.runs[0], replaced*eventsShare)
	s.segments, s.runs = append(s.segments, s.part(text*segmentsShare)), append(s.runs, s.part(text*eventsShare))
	s.pushed, s.changed = s.pushed+text, s.now
}

func (s *modelShard) bury(p *modelPart, bytes float64) {
	if p.dead == 0 {
		p.deadSince = s.now
	}
	p.dead += bytes
}

func (s *modelShard) weights(parts []*modelPart, areRuns bool) []weight {
	weights := make([]weight, len(parts))
	for i, p := range parts {
		weights[i] = weight{
			size: int64(p.size), dead: int64(p.dead), age: s.now - p.made, deadFor: s.now - p.deadSince, phase: p.phase, isRun: areRuns, onDisk: true,
		}
	}
	return weights
}

func (s *modelShard) merged(parts []*modelPart, from int) []*modelPart {
	if from == len(parts) {
		return parts
	}
	output := s.part(sumOf(parts[from:], func(p *modelPart) float64 { return p.size - p.dead }))
	output.hidden = sumOf(parts[from:], func(p *modelPart) float64 { return p.hidden })
	return append(parts[:from], output)
}

func (s *modelShard) mergeRuns(from int) {
	s.runs = s.merged(s.runs, from)
	for _, p := range s.segments {
		if from == 0 {
			s.bury(p, p.hidden)
			p.hidden = 0
		}
	}
}

// step follows Shard.nextJob.
func (s *modelShard) step() {
	s.now += modelStep
	quiet := s.now - s.changed
	s.mergeRuns(chooseSuffix(s.weights(s.runs, true), quiet))
	slices.SortStableFunc(s.segments, func(a, b *modelPart) int { return cmp.Compare(b.size, a.size) })
	weights := s.weights(s.segments, false)
	from := chooseSuffix(weights, quiet)
	if from < len(weights) && sweepRunsFirst(s.weights(s.runs, true), weights[from:]) {
		s.mergeRuns(0)
	} else {
		s.segments = s.merged(s.segments, from)
	}
	if s.now%modelCheckpoint == 0 {
		s.checkpoint()
	}
}

func (s *modelShard) checkpoint() {
	s.kept = [2][]*modelPart{slices.Concat(s.segments, s.runs), s.kept[0]}
	for _, p := range s.kept[0] {
		if !p.uploaded {
			p.uploaded, s.uploaded = true, s.uploaded+p.size
		}
	}
}

// stored is the size of what the two checkpoints hold.
func (s *modelShard) stored() float64 {
	size := sumOf(s.kept[0], func(p *modelPart) float64 { return p.size })
	for _, p := range s.kept[1] {
		if !slices.Contains(s.kept[0], p) {
			size += p.size
		}
	}
	return size
}

// modelFigures describe a cluster whose shards were loaded together, and get the same pushes.
type modelFigures struct {
	// uploads is over the bytes pushed, and store is its greatest size over the unique content.
	uploads, store float64
	// busiest is the upload of the worst hour over that of the mean one.
	busiest        float64
	segments, runs float64
}

// simulate pushes at a share of the peak rate. Each byte replaces some bytes of older text.
func simulate(shards int, length time.Duration, ofPeak, replaces float64) (f modelFigures) {
	hours := int(length / time.Hour)
	stored, unique, uploaded := make([]float64, hours), make([]float64, hours), make([]float64, hours)
	var pushed, total float64
	text := peakText * ofPeak * modelStep.Seconds()
	for seed := range shards {
		s := newModelShard(uint64(seed))
		for hour := range hours {
			before := s.uploaded
			for range time.Hour / modelStep {
				s.push(text, text*replaces)
				s.step()
			}
			stored[hour] += s.stored()
			unique[hour] += sumOf(s.segments, (*modelPart).live) / segmentsShare
			uploaded[hour] += s.uploaded - before
			f.segments += float64(len(s.segments)) / float64(hours*shards)
			f.runs += float64(len(s.runs)) / float64(hours*shards)
		}
		pushed, total = pushed+s.pushed, total+s.uploaded
	}
	for hour := range hours {
		f.store = max(f.store, stored[hour]/unique[hour])
	}
	f.uploads, f.busiest = total/pushed, slices.Max(uploaded)/(total/float64(hours))
	return f
}

func TestUploadsFollowPushesAtFullSize(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	f := simulate(60, 30*day, 1, 1)
	t.Logf("at peak: %+.2f", f)
	require.LessOrEqual(t, f.uploads, 5.0)
	require.Less(t, f.store, 1.4, "bundles, trees and young objects take up to 0.1 more")
	require.Less(t, f.busiest, 4.0)
	require.Less(t, f.segments, 8.0)
	t.Logf("at a fifth of the peak: %+.2f", simulate(10, 60*day, 0.2, 1))
	t.Logf("growing by half of what is pushed: %+.2f", simulate(10, 14*day, 1, 0.5))
}

func TestOneDeletionIsSweptWithinFourWeeksAndNotByAllShardsAtOnce(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	const shards = 100
	sweptOn := map[time.Duration]int{}
	for seed := range uint64(shards) {
		s := newModelShard(seed)
		s.now = 365 * day
		s.push(1e3, 1e3)
		deleted := s.now
		for s.segments[0].dead+s.segments[0].hidden > 0 {
			s.step()
			require.LessOrEqual(t, s.now-deleted, 28*day)
		}
		sweptOn[s.now/day]++
		s.checkpoint()
		require.Less(t, s.uploaded, modelText, "the shard was rewritten more than once")
		s.uploaded = 0
		for until := s.now + 30*day; s.now < until; {
			s.step()
		}
		require.Zero(t, s.uploaded, "a quiet shard has nothing to upload")
	}
	for _, swept := range sweptOn {
		require.Less(t, swept, shards/5)
	}
}

func TestRestartsDoNotPutOffASweep(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, numbered(400, "filler\n"))
	w.settle(s)
	s.state.write.Lock()
	s.policy.noteDead(s.state.current.contents[0].part, 1)
	s.state.write.Unlock()
	reopened, err := Open(w.checkpoint(s), w.table)
	require.NoError(t, err)
	defer reopened.Close()
	require.WithinDuration(t, s.clock.now(), reopened.state.current.contents[0].deadSince, 0)
}
