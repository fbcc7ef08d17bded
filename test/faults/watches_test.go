//go:build linux && stress

package faults

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/watches"
	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// triesWatches returns checks for before and after an upgrade is finished. Until then no gateway logs a watch, which an old catalog couldn't fold.
func (r *rolling) triesWatches() (mustWait, mustWork func()) {
	if r.oldFormat >= watches.Format {
		return func() {}, func() {}
	}
	mustWait = func() {
		for range 6 { // The balancer takes the gateways in turn.
			_, err := r.admin.AddWatch(r.Context(), "needle")
			require.Error(r, err)
		}
	}
	return mustWait, func() {
		var watch *contract.Watch
		r.Await("a watch", func(ctx context.Context) (err error) {
			watch, err = r.admin.AddWatch(ctx, "needle")
			return err
		})
		r.Await("its events", func(ctx context.Context) error {
			_, err := r.admin.Events(ctx, watch.ID, "", 1)
			return err
		})
	}
}
