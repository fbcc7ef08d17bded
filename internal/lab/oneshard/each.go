package oneshard

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/wire"
)

// AskEach sends queries one at a time, and prints what became of each. Metrics is the URL of the shard process's metrics.
//
// It counts refusals in two ways. The first supposes that all shards are copies of this one, so that
// none has a hit within its allowance unless this one does. The second takes this one as a sample of them.
func (r Replica) AskEach(ctx context.Context, metrics string, list []Query, w io.Writer) error {
	before, err := scrape(ctx, metrics)
	if err != nil {
		return err
	}
	var failed []Query
	fmt.Fprintln(w, "ms\tverified KB\thits\tfailure\tquery")
	for i, q := range list {
		answer, began := Answer{Query: q}, time.Now()
		aside, err := r.ask(ctx, i, &answer)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil {
			answer.Failure = err.Error()
			failed = append(failed, q)
		}
		fmt.Fprintf(w, "%.3f\t%d\t%d\t%s\t%s\n", load.Milliseconds(time.Since(began)-aside), answer.VerifiedBytes>>10, len(answer.Blobs), answer.Failure, q)
	}
	after, err := scrape(ctx, metrics)
	if err != nil {
		return err
	}
	const cpu = "process_cpu_seconds_total"
	fmt.Fprintf(w, "%d of %d failed if every shard is a copy of this one; %.3f ms of CPU each\n", len(failed), len(list), 1e3*(after[cpu]-before[cpu])/float64(len(list)))

	refused := 0
	for _, q := range failed {
		progress, err := r.askAsSample(ctx, q)
		if err != nil {
			return err
		}
		verdict := "answered"
		if progress.Likely() > pageLimit {
			verdict = "refused"
			refused++
		}
		fmt.Fprintf(w, "%s: %d hits for %.2f s of work, so %.1f s more for a page\t%s\n", verdict, progress.Hits, progress.Spent.Seconds(), progress.Likely().Seconds(), q)
	}
	_, err = fmt.Fprintf(w, "%d of %d failed if this shard is a sample of them\n", refused, len(list))
	return err
}

// askAsSample has the shard do the work that a gateway would spread over its sample, until
// the page is known to be within the limit or beyond it, or the shard has no more candidates.
func (r Replica) askAsSample(ctx context.Context, q Query) (cost.Progress, error) {
	progress := cost.Progress{Asked: r.Shards, Shards: ClusterShards, Wanted: api.DefaultLimit + 1}
	begin, err := r.Catalog.Begin(ctx, &wire.BeginRequest{Credentials: &wire.Credentials{User: q.User}, Query: q.String()})
	if err != nil {
		return progress, err
	}
	req := &wire.SearchRequest{View: begin.View, Shards: firstShards(r.Shards), Detail: &wire.Detail{}}
	for budget := cost.Allowance; ; {
		req.Limit, req.FurtherUs = uint32(progress.Wanted-progress.Hits), uint64(budget.Microseconds())/uint64(r.Shards)+1
		resp, err := r.scan(ctx, req)
		if err != nil {
			return progress, err
		}
		progress.Hits += len(resp.Hits)
		progress.Spent += cost.Charged(resp.Work)
		progress.Remaining = time.Duration(resp.Work.GetRemainingUs()) * time.Microsecond
		var tooBroad bool
		budget, tooBroad = progress.Decide(pageLimit)
		if tooBroad || !resp.OutOfBudget {
			return progress, nil
		}
		req.After = resp.Covered
	}
}
