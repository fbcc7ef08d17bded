//go:build linux && stress

package faults

import (
	"context"
	"net/http"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// triesFormat8 returns two checks of requests that only a cluster of format 8 may take, since an older process would misread them.
func (r *rolling) triesFormat8() (mustWait, mustWork func()) {
	if r.oldFormat >= api.HoldFormat {
		return func() {}, func() {}
	}
	requests := map[string]func(context.Context) error{
		"a hold of moves": func(ctx context.Context) error {
			_, err := r.admin.JSON(ctx, http.MethodPut, "/api/v1/cluster/hold", api.HoldRequest{})
			return err
		},
		"a search with is:oversized": func(ctx context.Context) error {
			_, err := r.admin.Search(ctx, contract.Search{Query: "needle -is:oversized"})
			return err
		},
	}
	mustWait = func() {
		for name, request := range requests {
			for range 6 { // The balancer takes the gateways in turn.
				require.Error(r, request(r.Context()), name)
			}
		}
	}
	return mustWait, func() {
		for name, request := range requests {
			r.Await(name, request)
		}
	}
}
