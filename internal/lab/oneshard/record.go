package oneshard

import (
	"context"
	"fmt"

	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/wire"
)

// Record returns searches with the views that a catalog gives them, so that an Engine can ask them of a replica's folder.
func Record(ctx context.Context, catalog *catalogclient.Client, searches []load.Search) ([]Query, error) {
	const manyListBytes = 1000
	list := make([]Query, len(searches))
	for i, s := range searches {
		view, err := begin(ctx, catalog, s)
		if err != nil {
			return nil, err
		}
		q := Query{Class: s.Class, User: s.User, Text: view.Query, IsScoped: s.Org != ""}
		if q.IsScoped {
			q.Class = "with org:"
		} else if len(view.Reader.GetLists()) >= manyListBytes {
			q.Class = "large reader"
		}
		q.View, err = view.MarshalVT()
		if err != nil {
			return nil, err
		}
		list[i] = q
	}
	return list, nil
}

func begin(ctx context.Context, catalog *catalogclient.Client, s load.Search) (*wire.View, error) {
	answer, err := catalog.Begin(ctx, &wire.BeginRequest{Credentials: &wire.Credentials{User: s.User}, Query: s.Request().Query})
	return answer.GetView(), err
}

// recorded is what an Engine takes from a Query's View.
type recorded struct {
	names  []uint32
	reader access.Reader
}

// Learn decodes the views of queries that Record gave. As in a shard process, callers who have the same lists share them.
func (e *Engine) Learn(list []Query) error {
	readers := map[string]access.Reader{"": {}}
	for _, q := range list {
		var view wire.View
		if err := view.UnmarshalVT(q.View); err != nil {
			return fmt.Errorf("the view of %q: %w", q, err)
		}
		encoded := view.Reader.GetLists()
		if _, isKnown := readers[string(encoded)]; !isKnown {
			lists, err := wire.DecodeBitmap(encoded)
			if err != nil {
				return fmt.Errorf("the caller of %q: %w", q, err)
			}
			readers[string(encoded)] = access.Reader{Lists: lists}
		}
		e.recorded[q.key()] = recorded{view.Names, readers[string(encoded)]}
	}
	return nil
}
