package oneshard

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spur-search/spur/internal/lab/load"
)

// AskEach sends queries one at a time, and prints what became of each. Metrics is the URL of the shard process's metrics.
func (r Replica) AskEach(ctx context.Context, metrics string, list []string, w io.Writer) error {
	before, err := scrape(ctx, metrics)
	if err != nil {
		return err
	}
	failed := 0
	fmt.Fprintln(w, "ms\tverified KB\thits\tfailure\tquery")
	for i, text := range list {
		answer, began := Answer{Query: Query{Text: text}}, time.Now()
		aside, err := r.ask(ctx, i, &answer)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil {
			answer.Failure = err.Error()
			failed++
		}
		fmt.Fprintf(w, "%.3f\t%d\t%d\t%s\t%s\n", load.Milliseconds(time.Since(began)-aside), answer.VerifiedBytes>>10, len(answer.Blobs), answer.Failure, text)
	}
	after, err := scrape(ctx, metrics)
	if err != nil {
		return err
	}
	const cpu = "process_cpu_seconds_total"
	_, err = fmt.Fprintf(w, "%d of %d failed; %.3f ms of CPU each\n", failed, len(list), 1e3*(after[cpu]-before[cpu])/float64(len(list)))
	return err
}
