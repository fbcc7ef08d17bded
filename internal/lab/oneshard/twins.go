package oneshard

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// Twins times the replicas of a few dozen full shards as a part of 2,000.
//
// Their own gateways can't do that. They take no sample of so few shards, so they send no cut-off, and they ask each for a larger part of the page.
// But so many shards are about the sample that a gateway of 2,000 takes. So one replica of each plays that sample, and gives each search its
// true cut-off. Its twin, whose cache has seen nothing of that, then gets the call that all other shards would get.
type Twins struct {
	Catalog *catalogclient.Client
	// Sample and Others have one replica each of every shard, by its number.
	Sample, Others []wire.ShardsClient
}

// Steps says what each step of one search took.
type Steps struct {
	Class string
	// Sample has the calls of the round that gave the cut-off, if a gateway would take one. Calls has those of the round on all shards.
	// A call that failed took the search's whole timeout.
	Sample, Calls []time.Duration
	// Begin runs from when the search was due until the catalog's answer.
	Begin time.Duration
	// Further is the round for shards that stopped at their allowance short of the page's end, if there were any.
	Further time.Duration
	// CutOff says that the sample gave one, and OutOfBudget that a shard stopped short in the further round too.
	CutOff, OutOfBudget bool
}

// Play sends the searches to the sample, and then to the others, each open loop at its rate.
func (t Twins) Play(ctx context.Context, searches []load.Search, sampleRate, rate float64) ([]Steps, error) {
	timings, cutOffs := make([]Steps, len(searches)), make([][]byte, len(searches))
	err := atRate(ctx, len(searches), sampleRate, func(i int, _ time.Time) (err error) {
		cutOffs[i], err = t.askSample(ctx, searches[i], &timings[i])
		return err
	})
	if err != nil {
		return nil, err
	}
	return timings, atRate(ctx, len(searches), rate, func(i int, due time.Time) error {
		return t.askOthers(ctx, searches[i], i, cutOffs[i], due, &timings[i])
	})
}

// atRate starts each of count tasks at a random time, whatever became of the earlier ones. It returns the earliest task's failure.
func atRate(ctx context.Context, count int, rate float64, task func(i int, due time.Time) error) error {
	var running sync.WaitGroup
	failures, next := make([]error, count), time.Now()
	for i := range count {
		due := next
		if !wait.Sleep(ctx, time.Until(due)) {
			break
		}
		running.Go(func() { failures[i] = task(i, due) })
		next = next.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
	}
	running.Wait()
	return cmp.Or(ctx.Err(), cmp.Or(failures...))
}

func (t Twins) askSample(ctx context.Context, s load.Search, timing *Steps) (cutOff []byte, err error) {
	parsed, err := query.Parse(s.Request().Query)
	if err != nil || s.Org != "" && searcher.LooksSelective(parsed) {
		return nil, err
	}
	view, err := begin(ctx, t.Catalog, s)
	if err != nil {
		return nil, err
	}
	calls := callAll(ctx, t.Sample, func(shard int) *wire.SearchRequest { return firstRoundOf(view, shard) })
	timing.Sample = timesOf(calls)
	keys, wanted := keysOf(calls), int(quota(len(t.Sample)))
	if len(keys) < wanted {
		return nil, nil
	}
	return keys[wanted-1], nil
}

func (t Twins) askOthers(ctx context.Context, s load.Search, number int, cutOff []byte, due time.Time, timing *Steps) error {
	view, err := begin(ctx, t.Catalog, s)
	if err != nil {
		return err
	}
	timing.Class, timing.Begin, timing.CutOff = s.Class, time.Since(due), cutOff != nil
	calls := callAll(ctx, t.Others, func(shard int) *wire.SearchRequest {
		req := firstRoundOf(view, shard)
		if inSample := (number+shard)%(ClusterShards/sampleShards) == 0; !inSample {
			req.Until = cutOff
		}
		return req
	})
	timing.Calls = timesOf(calls)

	// So few shards hold about one hit of the page, so their best is about its end.
	end := cutOff
	if keys := keysOf(calls); len(keys) > 0 && (end == nil || bytes.Compare(keys[0], end) < 0) {
		end = keys[0]
	}
	further := callAll(ctx, t.Others, func(shard int) *wire.SearchRequest {
		if !calls[shard].stoppedBefore(end) {
			return nil
		}
		req := firstRoundOf(view, shard)
		req.After, req.Until, req.Brief = calls[shard].scan.Covered, end, false
		req.BudgetUs, req.FurtherUs = 0, uint64(pageLimit.Microseconds())/ClusterShards
		req.BudgetMs = uint32(timeout.Milliseconds() * 2 / 3)
		return req
	})
	timing.Further = slices.Max(timesOf(further))
	timing.OutOfBudget = slices.ContainsFunc(further, func(c shardCall) bool { return c.stoppedBefore(end) })
	return nil
}

func firstRoundOf(view *wire.View, shard int) *wire.SearchRequest {
	req := firstRound(view, 1)
	req.Shards, req.Brief = []uint32{uint32(shard)}, true
	return req
}

// shardCall has no scan if it failed, or wasn't made.
type shardCall struct {
	scan *wire.SearchResponse
	took time.Duration
}

// stoppedBefore takes nil for the end of the shard.
func (c shardCall) stoppedBefore(key []byte) bool {
	return c.scan.GetOutOfBudget() && (key == nil || bytes.Compare(c.scan.Covered, key) < 0)
}

// callAll calls at once each replica for which there is a request.
func callAll(ctx context.Context, replicas []wire.ShardsClient, requestFor func(shard int) *wire.SearchRequest) []shardCall {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	calls := make([]shardCall, len(replicas))
	var running sync.WaitGroup
	for shard, replica := range replicas {
		req := requestFor(shard)
		if req == nil {
			continue
		}
		running.Go(func() {
			began := time.Now()
			scan, err := Replica{Shard: replica}.scan(ctx, req)
			calls[shard] = shardCall{scan, time.Since(began)}
			if err != nil {
				calls[shard].took = timeout
			}
		})
	}
	running.Wait()
	return calls
}

func timesOf(calls []shardCall) (times []time.Duration) {
	for _, c := range calls {
		times = append(times, c.took)
	}
	return times
}

// keysOf returns the keys of all hits, in order.
func keysOf(calls []shardCall) (keys [][]byte) {
	for _, c := range calls {
		for _, hit := range c.scan.GetHits() {
			keys = append(keys, hit.Key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}
