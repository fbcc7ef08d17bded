package scan

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/wire"
)

// Count counts the matching locations in each shard: all of them, or those in a random sample.
// Each location enters the sample by itself, so a blob that has a million counts no less surely
// than a million blobs do. If the budget stops it, it has no counts. Otherwise it is like Search.
func Count[R Replica](ctx context.Context, shards []R, req *wire.CountRequest, budget time.Duration, run Run) (*wire.CountResponse, error) {
	if !(req.Rate > 0 && req.Rate <= 1) {
		return nil, errors.New("a count's rate must be above 0 and at most 1")
	}
	resp := new(wire.CountResponse)
	answered, err := serve(ctx, shards, req.View, run, func(j *job) error {
		c := counter{
			job: j, request: j.request, meter: &j.request.meter, budget: cmp.Or(budget, noLimit), rate: req.Rate, audited: roaring.New(),
			tally: tally{by: req.By, room: int(req.GroupsPerShard) * len(j.request.shards)},
		}
		if req.Rate < 1 {
			c.sample = locations.NewSample(req.Rate)
		}
		return c.serve(resp)
	})
	if err != nil {
		return nil, err
	}
	resp.Answered = answered
	return resp, nil
}

// counter is the state of one Count.
type counter struct {
	job     *job
	request *request
	meter   *meter.Meter
	budget  time.Duration
	rate    float64
	sample  *locations.Sample // nil if every location counts
	tally   tally
	// audited holds the blobs of this shard that a sample has met. Several runs may offer the same one.
	audited *roaring.Bitmap
	blob    blobCount
	// exactCost estimates, from the sample, what counting every location would be charged.
	exactCost float64
}

func (c *counter) serve(resp *wire.CountResponse) error {
	for _, shard := range c.request.shards {
		if !c.meter.Spend(meter.CostOfSeek) {
			break
		}
		shard.guard(func() { c.countShard(shard) })
		if counts := c.tally.take(shard.number); counts != nil {
			resp.Counts = append(resp.Counts, counts)
		}
	}
	if c.meter.StoppedEarly() {
		resp.Counts, resp.OutOfBudget = nil, true
		c.request.resume()
	} else if c.meter.Err() == nil && len(c.request.query.contentTerms) > 0 {
		c.noteUnsearched(resp)
	}
	if c.sample == nil {
		c.exactCost = float64(c.meter.Charged())
	}
	resp.ExactUs = uint64(c.exactCost / float64(time.Microsecond))
	resp.Work = c.meter.Finish()
	return c.meter.Err()
}

// noteUnsearched reports the files in scope whose text wasn't searched, as a search does.
func (c *counter) noteUnsearched(resp *wire.CountResponse) {
	c.meter.LiftDeadline()
	resp.Oversized = c.request.countOversized()
	if len(resp.Counts) == 0 {
		resp.Obstacles = uint32(c.request.findObstacles(true))
	}
}

// countShard starts from the query's candidates, or from the sample if that is smaller.
// Either way each location has the same chance, so the choice doesn't show in the answer.
func (c *counter) countShard(shard *shardView) {
	alone := []*shardView{shard}
	c.audited.Clear()
	switch {
	case c.sample == nil:
		c.job.eachByID(alone, c.countAll)
	case c.rate*float64(shard.parts.Stack.Len())*locationWeight < float64(shard.newCoverer().cover(c.request.query.Root).cost()):
		c.countPicks(shard)
	default:
		c.job.eachByID(alone, c.countPicksOfBlob)
	}
}

// countAll counts every location of the job's file.
func (c *counter) countAll() (stop bool) {
	f := &c.job.file
	if _, ok := c.job.ranker.bestCandidate(); !ok {
		return false
	}
	c.startBlob()
	c.job.costMeter.audit(c.budget)
	f.spans.Each(c.request.view.ContentEpoch, f.matchingFor(reader, true), c.add)
	c.finishBlob()
	return false
}

func (c *counter) countPicksOfBlob() (stop bool) {
	c.startBlob()
	for at := range c.sample.OfBlob(c.job.file.spans, c.request.view.ContentEpoch) {
		if !c.countPick(at) {
			break
		}
	}
	c.finishBlob()
	return false
}

func (c *counter) countPicks(shard *shardView) {
	started := false
	for at := range c.sample.OfStack(shard.parts.Stack, c.request.view.ContentEpoch) {
		if !started || at.Blob() != c.job.file.id {
			if started {
				c.finishBlob()
			}
			c.job.file.start(shard, at.Blob(), found{})
			c.startBlob()
			started = true
		}
		if !c.meter.Spend(meter.CostOfSeek) || !c.countPick(at) {
			break
		}
	}
	if started {
		c.finishBlob()
	}
}

// countPick counts a location of the job's file if it matches, and reports whether to go on.
func (c *counter) countPick(at locations.Ref) bool {
	f := &c.job.file
	byIndex := f.matchingFor(reader, false)
	if byIndex.Test(at) != locations.Accept || f.probe() && byIndex.Test(at) != locations.Accept {
		return c.meter.Err() == nil
	}
	if c.audited.CheckedAdd(f.shard.parts.Stack.Number(f.spans)) {
		c.job.costMeter.audit(c.budget)
	}
	if f.matchingFor(reader, true).Test(at) == locations.Accept {
		c.add(at)
	}
	return c.meter.Err() == nil
}

// blobCount is the count of one blob.
type blobCount struct {
	// before is the charge when the count turned to the blob.
	before time.Duration
	// The budget has room for mostFiles.
	files, mostFiles, groups int
	// lines are set in a count by month, once a location matches.
	lines changedLines
}

func (c *counter) perFile() time.Duration {
	return time.Duration(len(c.request.query.Terms)) * cost.Test
}

func (c *counter) startBlob() { c.blob = blobCount{before: c.meter.Charged()} }

func (c *counter) add(at locations.Ref) {
	if c.blob.files == 0 && c.tally.by == wire.CountRequest_MONTH {
		c.blob.lines = c.job.costMeter.countChanges()
	}
	if c.blob.files == 0 {
		c.blob.mostFiles = int((c.budget - c.meter.Charged()) / c.perFile())
	}
	c.blob.files++
	if _, owner := c.request.tester.settingsOf(at); c.tally.add(at, owner, c.blob.lines) {
		c.blob.groups++
	}
	if c.meter.Err() == nil && (c.blob.files > c.blob.mostFiles || c.tally.room < 0) {
		// Locations come in no fixed order, so the charge must not say how many there had been.
		c.meter.Stop(meter.ErrBudget)
		c.blob.files, c.blob.groups = max(0, min(c.blob.mostFiles, int(cost.Allowance/c.perFile()))), 0
	}
}

// copiesToWeigh is how many of a blob's locations are looked for, to tell how likely it was to be sampled.
const copiesToWeigh = 32

// finishBlob charges for a blob that matched or was read, and adds what it stands for to exactCost.
func (c *counter) finishBlob() {
	files := c.blob.files
	if files == 0 && c.meter.Charged() == c.blob.before {
		return
	}
	c.meter.ChargeCandidate()
	c.meter.Work().AnswerBytes += uint64(c.blob.groups) * uint64(cost.Group/cost.AnswerByte)
	// Each location costs something, but a blob is read once, however many it has.
	forBlob, forLocations := c.meter.Charged()-c.blob.before, time.Duration(files)*c.perFile()
	c.meter.Work().Tests += uint64(files * len(c.request.query.Terms))
	if c.sample == nil {
		return
	}
	copies := max(1, float64(len(c.job.file.best(false, copiesToWeigh))))
	if copies == copiesToWeigh {
		copies = max(copies, float64(files)/c.rate)
	}
	sampled := -math.Expm1(copies * math.Log1p(-c.rate))
	c.exactCost += float64(forLocations)/c.rate + float64(forBlob)/sampled
}
