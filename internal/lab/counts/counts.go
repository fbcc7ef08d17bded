// Package counts measures how near a cluster's estimated counts come to the truth, and how long they take.
package counts

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/load"
)

// near is the error that an estimate should stay within.
const near = 0.15

// Run is one measurement.
type Run struct {
	Server  *client.Client
	Queries []string
	// Request is sent Repeats times with each query.
	Request api.CountRequest
	Repeats int
	// ExportUpTo is the largest count that is checked against an export.
	ExportUpTo int64
}

// results is what the answers of one kind, exact or estimated, have shown.
type results struct {
	waits      []time.Duration
	errors     []float64
	boundsHeld int
}

// Print takes each query's exact count at the longest timeout as the truth, and compares the others with it.
// It fails if an exact count differs from that, or from the export's.
func (r Run) Print(ctx context.Context, out io.Writer) error {
	var exact, estimated results
	var unknown, exported int
	for _, query := range r.Queries {
		truth, err := r.Server.Count(ctx, api.CountRequest{Query: query, TimeoutMS: api.MaxTimeoutMS})
		if err != nil {
			return fmt.Errorf("%s: %w", query, err)
		}
		if !truth.Exact || truth.Partial {
			unknown++
			continue
		}
		if truth.Files <= r.ExportUpTo {
			exported++
			if err := r.checkExport(ctx, query, truth.Files); err != nil {
				return err
			}
		}
		for range r.Repeats {
			if err := r.measure(ctx, query, truth.Files, &exact, &estimated); err != nil {
				return fmt.Errorf("%s: %w", query, err)
			}
		}
	}
	fmt.Fprintf(out, "%d queries: %d equal their exports, and %d were left out for want of an exact count\n", len(r.Queries), exported, unknown)
	exact.printWaits(out, "exact")
	estimated.printWaits(out, "estimated")
	estimated.printErrors(out)
	return nil
}

func (r Run) checkExport(ctx context.Context, query string, counted int64) error {
	done, err := r.Server.Export(ctx, query, func(*api.ExportFile) error { return nil })
	if err == nil && int64(done.Files) != counted {
		return fmt.Errorf("%s is counted as %d files, and exported as %d", query, counted, done.Files)
	}
	return err
}

func (r Run) measure(ctx context.Context, query string, truth int64, exact, estimated *results) error {
	request := r.Request
	request.Query = query
	began := time.Now()
	got, err := r.Server.Count(ctx, request)
	wait := time.Since(began)
	switch {
	case err != nil:
		return err
	case got.Shards.Missing > 0:
		return errors.New("shards are missing")
	case got.Exact && got.Files != truth:
		return fmt.Errorf("it is counted as %d files, and as %d", truth, got.Files)
	case got.Exact:
		exact.waits = append(exact.waits, wait)
		return nil
	}
	estimated.waits = append(estimated.waits, wait)
	estimated.errors = append(estimated.errors, math.Abs(float64(got.Files-truth))/float64(max(1, truth)))
	if *got.Low <= truth && truth <= *got.High {
		estimated.boundsHeld++
	}
	return nil
}

func (r *results) printWaits(out io.Writer, kind string) {
	if len(r.waits) == 0 {
		fmt.Fprintf(out, "no count was %s\n", kind)
		return
	}
	slices.Sort(r.waits)
	at := func(quantile float64) float64 { return load.Milliseconds(load.Quantile(r.waits, quantile)) }
	fmt.Fprintf(out, "%d %s counts: p50 %.0f ms, p90 %.0f ms, p99 %.0f ms\n", len(r.waits), kind, at(0.5), at(0.9), at(0.99))
}

func (r *results) printErrors(out io.Writer) {
	n := len(r.errors)
	if n == 0 {
		return
	}
	slices.Sort(r.errors)
	within, _ := slices.BinarySearch(r.errors, near)
	percent := func(part int) float64 { return 100 * float64(part) / float64(n) }
	fmt.Fprintf(out, "estimates: %.1f%% within %.0f%% (median error %.1f%%); the bounds held for %.1f%%\n",
		percent(within), 100*near, 100*r.errors[n/2], percent(r.boundsHeld))
}
