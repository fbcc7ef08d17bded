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
	return p.in.prover.Prove(ctx, p.before.StoreMarker, markerOf(p.in.cfg.Catalog))
}

// markerOf asks for a repository that can't exist, since every such answer has the log's marker.
func markerOf(catalog Catalog) storeproof.CurrentMarker {
	return func(ctx context.Context) (*wire.StoreMarker, error) {
		now, err := catalog.GetRepo(ctx, &wire.GetRepoRequest{Credentials: admin})
		return now.GetStoreMarker(), err
	}
}

// provingCatalog lets a push land only if its objects are in the store that is the cluster's by then.
type provingCatalog struct {
	Catalog
	prover *storeproof.Prover
}

func (c provingCatalog) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	if cmd.GetAccept() == nil {
		return c.Catalog.Submit(ctx, cmd)
	}
	return c.prover.Submit(ctx, storeproof.Catalog{Marker: markerOf(c.Catalog), Submit: c.Catalog.Submit}, cmd)
}
