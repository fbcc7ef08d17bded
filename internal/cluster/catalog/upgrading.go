package catalog

import (
	"context"
	"slices"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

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
	_ = r.appender.tryAppend(ctx, r.state.Position(), batch, nil) // If it fails, there is an election as after a crash.
	r.appender.finishApplying()
}
