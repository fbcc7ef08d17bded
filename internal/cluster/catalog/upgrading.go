package catalog

import (
	"context"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// gatewayReleases remembers which release each gateway said that it runs. It is safe for concurrent use.
type gatewayReleases struct {
	mu        sync.Mutex
	byAddress map[string]*wire.Release
}

// note takes a gateway's report, and the addresses of all those that the leader still hears.
func (g *gatewayReleases) note(report *wire.Reports, heard []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.byAddress) != len(heard) {
		g.byAddress = g.of(heard)
	}
	if report.Feeder != "" {
		g.byAddress[report.Feeder] = report.Release
	}
}

// list returns the releases of some gateways.
func (g *gatewayReleases) list(addresses []string) map[string]*wire.Release {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.of(addresses)
}

func (g *gatewayReleases) of(addresses []string) map[string]*wire.Release {
	releases := map[string]*wire.Release{}
	for _, address := range addresses {
		releases[address] = g.byAddress[address]
	}
	return releases
}

func finishesUpgrade(cmd *wire.Command) bool { return cmd.GetFinishUpgrade() != nil }

func raisesFormat(batch *wire.Batch) bool {
	return slices.ContainsFunc(batch.Commands, finishesUpgrade)
}

// checkKnowsFormat keeps a leader that has just gone back to an earlier release from answering that an upgrade is finished.
func checkKnowsFormat(cmd *wire.Command) error {
	if cmd.GetFinishUpgrade().GetFormat() > release.Format {
		return rpc.Unavailable("the catalog's leader runs an earlier release")
	}
	return nil
}

// resign lets another catalog take the lead at once, where it would wait for electionAfter. The replica's loops must have ended.
func (r *replica) resign(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lastCallTimeout)
	defer cancel()
	batch := &wire.Batch{Closed: r.state.Meta().Closed, Resigns: true}
	_ = r.tryAppend(ctx, r.state.Position(), batch, nil) // If it fails, there is an election as after a crash.
	r.finishApplying()
}
