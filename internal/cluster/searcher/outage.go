package searcher

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/rpc"
)

const (
	// catalogRetry spaces the attempts at a call while no catalog leads.
	catalogRetry = 500 * time.Millisecond
	// exportCatalogTime is how long an outage of the catalogs an export waits out.
	exportCatalogTime = time.Minute
)

// askThroughOutage repeats a call to the catalog until that is answered or refused, or there is no more time.
func askThroughOutage(ctx context.Context, ask func() error, hasTime func() bool) error {
	for {
		err := ask()
		if err == nil || rpc.IsFinal(err) || !hasTime() || !wait.Sleep(ctx, catalogRetry) {
			return err
		}
	}
}

// patiently waits out an outage, since a failure would cost the export all that it has done.
func patiently[Answer any](ctx context.Context, e *export, ask func() (Answer, error)) (answer Answer, _ error) {
	began := time.Now()
	hasTime := func() bool { return time.Since(began) < exportCatalogTime && !e.exportsEnd.Load() }
	err := askThroughOutage(ctx, func() (err error) {
		answer, err = ask()
		return err
	}, hasTime)
	return answer, err
}
