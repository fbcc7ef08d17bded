package oneshard

import (
	"context"
	"encoding/hex"
	"errors"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// ClusterShards and clusterCores are those of the cluster that the replica is taken to be part of.
	ClusterShards, clusterCores = 2000, 4000
	// sampleShards are asked first, for most regexes.
	sampleShards = 36
	// inlineHits is what a gateway asks of a large cluster.
	inlineHits = 2
	timeout    = api.DefaultTimeoutMS * time.Millisecond
)

// pageLimit is the most work that the cluster does for one page.
var pageLimit = cost.Limit(clusterCores, ClusterShards, timeout)

// Answer is what became of a query.
type Answer struct {
	Query
	// Due is its place in the run. Wait runs from then, and leaves out the catalog's part.
	Due, Wait time.Duration
	// Failure says why there is no answer.
	Failure string
	// Blobs are the hits. Whole says that the shard has no others.
	Blobs []string
	Whole bool
	// CutOff is a key by which a sample of shards like this one would expect the page to be full. It needs a hit.
	CutOff []byte
	// Rounds counts the requests for hits.
	Rounds int
	// VerifiedBytes is the text that was read to find them.
	VerifiedBytes uint64
}

// Replica is a shard process, the catalog that knows its epochs, and what it holds.
type Replica struct {
	Catalog *catalogclient.Client
	Shard   wire.ShardsClient
	// Shards counts the cluster's shards, all of which the process holds. They are asked in one request, as a gateway asks a machine's.
	Shards int
	// Apart gives each shard a request of its own instead, one after another, as if each had its own process.
	Apart bool
	Truth Truth
	// CutOffs has the CutOff of each query that is to be sent with one.
	CutOffs map[string][]byte
}

// ask runs the number-th query, and returns how long the catalog took.
func (r Replica) ask(ctx context.Context, number int, answer *Answer) (aside time.Duration, err error) {
	began := time.Now()
	begun, err := r.Catalog.Begin(ctx, &wire.BeginRequest{Credentials: &wire.Credentials{User: answer.User}, Query: answer.String()})
	if err != nil {
		return 0, err
	}
	aside = time.Since(began)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	req := firstRound(begun.View, r.Shards)
	req.BudgetMs = uint32(timeout.Milliseconds() * 2 / 3)
	if inSample := number%(ClusterShards/sampleShards) == 0; !inSample {
		req.Until = r.CutOffs[answer.key()]
	}
	hits, err := r.search(ctx, req, answer)
	if err != nil {
		return aside, err
	}
	answer.CutOff = cutOff(hits, r.Shards)
	for _, hit := range hits {
		answer.Blobs = append(answer.Blobs, hex.EncodeToString(hit.Blob()))
	}
	// The process holds one of the page's files this often.
	if len(hits) > 0 && hits[0].File == nil && number%max(1, ClusterShards/api.DefaultLimit/r.Shards) == 0 {
		_, err = r.Shard.Fetch(ctx, &wire.FetchRequest{View: req.View, Detail: req.Detail, Wants: []*wire.Want{{Blob: hits[0].Blob()}}})
	}
	return aside, err
}

// firstRound returns what a gateway first asks of a process that holds so many shards of a large cluster.
func firstRound(view *wire.View, shards int) *wire.SearchRequest {
	return &wire.SearchRequest{
		View: view, Shards: firstShards(shards), Limit: quota(shards), Inline: inlineHits,
		Detail:   &wire.Detail{MaxLines: api.DefaultMaxLines, MaxLocations: api.DefaultMaxLocations},
		BudgetUs: uint64(cost.Allowance.Microseconds()), CountOversized: true, OfShards: ClusterShards,
	}
}

func firstShards(count int) (shards []uint32) {
	for shard := range uint32(count) {
		shards = append(shards, shard)
	}
	return shards
}

// quota returns the hits that a gateway asks of so many shards.
func quota(shards int) uint32 { return fanout.Quota(api.DefaultLimit+1, shards, ClusterShards) }

// search sends the rounds that a gateway would, if all other shards were like this one. If it has a
// match anywhere, 2,000 shards fill the page within their allowances. If not, none has, and all go on.
func (r Replica) search(ctx context.Context, req *wire.SearchRequest, answer *Answer) ([]*wire.Hit, error) {
	var work wire.Work
	processes := time.Duration(ClusterShards / r.Shards)
	for {
		resp, err := r.scan(ctx, req)
		if err != nil {
			return nil, err
		}
		answer.Rounds++
		work.Add(resp.Work)
		answer.VerifiedBytes = work.VerifiedBytes
		reached, stopped := resp.Covered, resp.OutOfBudget
		if !stopped || len(resp.Hits) > 0 || len(r.Truth[answer.key()]) > 0 {
			answer.Whole = !stopped && len(resp.Covered) == 0 && len(req.Until) == 0
			return resp.Hits, nil
		}
		progress := cost.Progress{
			Spent: cost.Charged(&work) * processes, Remaining: time.Duration(resp.Work.GetRemainingUs()) * time.Microsecond * processes,
			Asked: ClusterShards, Shards: ClusterShards, Wanted: api.DefaultLimit + 1,
		}
		budget, tooBroad := progress.Decide(pageLimit)
		if tooBroad {
			return nil, errors.New("too broad")
		}
		req.After, req.BudgetUs, req.FurtherUs = reached, 0, uint64(budget.Microseconds())/ClusterShards+1
	}
}
