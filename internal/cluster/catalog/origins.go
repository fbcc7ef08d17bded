package catalog

import (
	"context"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

// checkKeepsOrigin is state.View.CheckKeepsOrigin, which an ordinary push is spared.
func (r *replica) checkKeepsOrigin(cmd *wire.Command) error {
	if cmd.GetSetRepo() == nil && !cmd.GetAccept().GetTakeOver() {
		return nil
	}
	return r.read(func(v *state.View) error {
		if refusal := v.Origins.CheckKeepsOrigin(cmd); refusal != nil && v.ResultOf(cmd.Id) == nil {
			return refusal
		}
		return nil
	})
}

// submitUnlessForged queues a command, unless its token may not give a repository that origin.
func (r *replica) submitUnlessForged(ctx context.Context, cmd *wire.Command) (refused *wire.Result, _ error) {
	if len(cmd.ByToken) == 0 {
		return r.submitWithinTables(ctx, cmd)
	}
	err := r.read(func(v *state.View) error {
		// The retry of a command that has landed gets that result.
		if why := v.Origins.CheckTokenOrigin(cmd); why != nil && v.ResultOf(cmd.Id) == nil {
			refused = &wire.Result{Refusal: &wire.Refusal{Code: why.Code, Message: why.Message, Hint: why.Hint}}
		}
		return nil
	})
	if err != nil || refused != nil {
		return refused, err
	}
	return r.submitWithinTables(ctx, cmd)
}
