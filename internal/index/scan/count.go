package scan

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/locations"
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
	answered, err := serve(ctx, shards, req.View, run, func(r *request) error {
		r.budget = budget
		c := counter{request: r, rate: req.Rate, seen: roaring.New(), tally: tally{by: req.By, room: int(req.GroupsPerShard) * len(r.shards)}}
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
	*request
	rate   float64
	sample *locations.Sample // nil if every location counts
	tally  tally
	// seen holds the blobs of this shard that are done. Several segments and runs may offer the same one.
	seen *roaring.Bitmap
	// exactCost estimates, from the sample, what counting every location would be charged.
	exactCost float64
}

func (c *counter) serve(resp *wire.CountResponse) error {
	for _, c.reading = range c.shards {
		if !c.spend(costOfSeek) {
			break
		}
		c.countShard()
		if counts := c.tally.take(c.reading.Shard); counts != nil {
			resp.Counts = append(resp.Counts, counts)
		}
	}
	if errors.Is(c.err, errBudget) {
		resp.Counts, resp.OutOfBudget, c.err = nil, true, nil
	} else if c.err == nil && len(c.contentTerms) > 0 {
		c.noteUnsearched(resp)
	}
	if c.sample == nil {
		c.exactCost = float64(c.charged())
	}
	resp.ExactUs = uint64(c.exactCost / float64(time.Microsecond))
	resp.Work = c.finishWork()
	return c.err
}

// noteUnsearched reports the files in scope whose text wasn't searched, as a search does.
func (c *counter) noteUnsearched(resp *wire.CountResponse) {
	c.budget, c.deadline = 0, time.Time{}
	s := scan{request: c.request, resp: new(wire.SearchResponse)}
	s.countOversized()
	resp.Oversized = s.resp.Oversized
	if len(resp.Counts) == 0 {
		resp.Obstacles = uint32(s.findObstacles())
	}
}

// countShard starts from the query's candidates, or from the sample if that is smaller.
// Either way each location has the same chance, so the choice doesn't show in the answer.
func (c *counter) countShard() {
	coverer := c.newCoverer(c.reading)
	cover := coverer.cover(c.Root)
	if cover.empty() {
		return
	}
	if picks := c.rate * float64(c.reading.Stack.Len()); c.sample != nil && picks*locationWeight < float64(cover.cost()) {
		c.countPicks()
		return
	}
	c.seen.Clear()
	private := c.mayReadPrivate()
	var readers readerSources
	if private && readers.cheaperThan(c.request, cover.cost()) {
		private = false
		c.countSources(readers.sources, true)
	}
	c.countSources(coverer.sources(cover), private)
}

func (c *counter) countSources(sources []source, private bool) {
	for _, src := range sources {
		all := c.whole(src, private)
		for all.advance() && c.spend(costOfSeek) {
			if all.candidate {
				c.countCandidate(src.id(all.at), all.pass.cursors(), all.at)
			}
		}
	}
}

func (c *counter) countCandidate(id blob.ID, from *cursors, doc uint32) {
	before := c.startBlob(id, from, doc)
	spans, epoch := c.file.spans, c.view.ContentEpoch
	if len(spans) == 0 || !c.seen.CheckedAdd(c.reading.Stack.Number(spans)) {
		return
	}
	if c.sample == nil {
		spans.Each(epoch, &c.file, c.add)
	} else {
		for at := range c.sample.OfBlob(spans, epoch) {
			if !c.addIfMatches(at) {
				break
			}
		}
	}
	c.finishBlob(before)
}

func (c *counter) countPicks() {
	var before blobStart
	started := false
	for at := range c.sample.OfStack(c.reading.Stack, c.view.ContentEpoch) {
		if !started || at.Blob() != c.file.id {
			if started {
				c.finishBlob(before)
			}
			before, started = c.startBlob(at.Blob(), nil, 0), true
		}
		if !c.spend(costOfSeek) || !c.addIfMatches(at) {
			return
		}
	}
	if started {
		c.finishBlob(before)
	}
}

// addIfMatches reports whether to go on.
func (c *counter) addIfMatches(at locations.Ref) bool {
	if c.file.Test(at) == locations.Accept {
		c.add(at)
	}
	return c.err == nil
}

func (c *counter) add(at locations.Ref) {
	if !c.tally.add(at) {
		return
	}
	c.work.AnswerBytes += uint64(cost.Group / cost.AnswerByte)
	if c.tally.room < 0 && c.err == nil {
		c.err = errBudget
	}
}

// blobStart is what had been done when the count turned to a blob.
type blobStart struct {
	files, verifiedBytes uint64
	charged              time.Duration
}

func (c *counter) startBlob(id blob.ID, from *cursors, doc uint32) blobStart {
	c.file.start(id, from, doc)
	c.file.audience, c.file.exact = reader, true
	return blobStart{c.tally.files, c.work.VerifiedBytes, c.charged()}
}

// copiesToWeigh is how many of a blob's locations are looked for, to tell how likely it was to be sampled.
const copiesToWeigh = 32

// finishBlob charges for a blob that matched or was read, and adds what it stands for to exactCost.
func (c *counter) finishBlob(before blobStart) {
	files := c.tally.files - before.files
	if files == 0 && c.work.VerifiedBytes == before.verifiedBytes {
		return
	}
	c.chargeCandidate()
	if c.sample == nil {
		return
	}
	// Each location costs something, but a blob is read once, however many it has.
	forLocations := float64(files) * float64(len(c.Terms)) * float64(cost.Test)
	forBlob := max(0, float64(c.charged()-before.charged)-forLocations)
	copies := max(1, float64(len(c.file.best(false, copiesToWeigh))))
	if copies == copiesToWeigh {
		copies = max(copies, float64(files)/c.rate)
	}
	sampled := -math.Expm1(copies * math.Log1p(-c.rate))
	c.exactCost += forLocations/c.rate + forBlob/sampled
}
