package ingest

import (
	"context"

	"github.com/spur-search/spur/internal/cluster/storeproof"
	"github.com/spur-search/spur/internal/wire"
)

// proveStore refuses a push before any of it goes to a store that isn't the cluster's.
func (p *push) proveStore(ctx context.Context) error {
	if p.repeat {
		return nil
	}
	return p.in.prover.Prove(ctx, p.before.StoreMarker)
}

// provingCatalog lets a push land only if its objects are in the store that is the cluster's by then.
type provingCatalog struct {
	Catalog
	prover *storeproof.Prover
}

func (c provingCatalog) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	accept := cmd.GetAccept()
	if accept == nil {
		return c.Catalog.Submit(ctx, cmd)
	}
	marker := func(ctx context.Context) (*wire.StoreMarker, error) {
		now, err := c.GetRepo(ctx, &wire.GetRepoRequest{Credentials: admin, Name: accept.Name})
		return now.GetStoreMarker(), err
	}
	return c.prover.Submit(ctx, storeproof.Catalog{Marker: marker, Submit: c.Catalog.Submit}, cmd)
}
