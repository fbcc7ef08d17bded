package state

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// spreadFormat is the first format in which every gateway knows aliases.
const spreadFormat = 7

// spreadKey has no row until a shard has found a popular blob.
var spreadKey = rows.In(rows.TableSpread)

func loadSpread(r *rows.Reader) sharding.Spread {
	if stored, found := r.Bytes(spreadKey); found {
		return stored
	}
	return sharding.OnlyEmpty
}

// spreadAt returns the blobs that gateways are to take as spread.
func (m *moment) spreadAt(meta *wire.Meta) sharding.Spread {
	if !meta.HasFormat(spreadFormat) {
		return nil
	}
	return m.spread
}

func (t *txn) spreadBlob(c *wire.SpreadBlob) *api.Error {
	if !t.meta.HasFormat(spreadFormat) || len(c.Blob) != len(blob.ID{}) {
		return fold.ErrUnknownCommand()
	}
	t.spread = t.spread.With(blob.ID(c.Blob))
	t.rows.Set(spreadKey, t.spread)
	return nil
}
