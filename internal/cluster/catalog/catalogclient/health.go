package catalogclient

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

// healthTimeout outlasts a catalog's wait for a silent member of etcd.
const healthTimeout = 1500 * time.Millisecond

// Health asks every catalog about itself and etcd, and returns what those that answer say.
func (c *Client) Health(ctx context.Context) []*wire.CatalogHealth {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	replicas := c.replicas()
	answers := make([]*wire.CatalogHealth, len(replicas))
	var calls sync.WaitGroup
	for i, replica := range replicas {
		calls.Go(func() {
			answer, err := replica.Health(ctx, &wire.Empty{})
			if err == nil {
				answers[i] = answer
			}
		})
	}
	calls.Wait()
	answers = slices.DeleteFunc(answers, func(answer *wire.CatalogHealth) bool { return answer == nil })
	// One that was listed under another name has answered twice.
	slices.SortFunc(answers, func(a, b *wire.CatalogHealth) int { return cmp.Compare(a.Address, b.Address) })
	return slices.CompactFunc(answers, func(a, b *wire.CatalogHealth) bool { return a.Address == b.Address })
}
