package scan

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

// SearchSlowDisk searches as if reads had been slow, and reports whether it read ahead.
func SearchSlowDisk(ctx context.Context, shard Replica, req *wire.SearchRequest, run Run) (resp *wire.SearchResponse, readAhead bool, err error) {
	resp = new(wire.SearchResponse)
	_, err = serve(ctx, []Replica{shard}, req.View, run, func(j *job) error {
		s := j.newSearch(req, resp)
		j.request.run.Disk.Slow = manySlowReads
		s.scan.each(j.request.shards, func(e entry) bool {
			readAhead = readAhead || e.isReadAhead
			return s.visit(e)
		})
		resp.Work = s.meter.Finish()
		return s.meter.Err()
	})
	return resp, readAhead, err
}

// Stages are the names of what TimeStages times, in order.
var Stages = [...]string{"candidates", "bounds", "verifying", "ranking", "lines"}

// TimeStages takes each candidate through all stages, and adds up how long each took. It returns how many were hits.
func TimeStages(ctx context.Context, shard Replica, req *wire.SearchRequest, run Run, took *[len(Stages)]time.Duration) (hits int, err error) {
	_, err = serve(ctx, []Replica{shard}, req.View, run, func(j *job) error {
		j.describer.room = roomFor(0)
		began := time.Now()
		end := func(stage int) {
			took[stage] += time.Since(began)
			began = time.Now()
		}
		j.eachByID(j.request.shards, func() (stop bool) {
			end(0)
			hit, ok := j.ranker.bestCandidate()
			if !ok {
				return false
			}
			j.ranker.rankFrom(0, hit, false)
			end(1)
			j.costMeter.audit(noLimit)
			hit, ok = j.ranker.bestHit(true)
			end(2)
			if !ok {
				return false
			}
			j.ranker.rankFrom(0, hit, true)
			end(3)
			j.describer.describe(nil, req.Detail)
			end(4)
			hits++
			return false
		})
		return j.request.meter.Err()
	})
	return hits, err
}
