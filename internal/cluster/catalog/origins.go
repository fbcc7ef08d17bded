package catalog

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

// checkKeepsOrigin is origins.View.CheckKeepsOrigin, which an ordinary push is spared.
func (r *replica) checkKeepsOrigin(cmd *wire.Command) error {
	if cmd.GetSetRepo() == nil && !cmd.GetAccept().GetTakeOver() {
		return nil
	}
	return r.follower.Read(func(v *state.View) error {
		if refusal := v.Origins.CheckKeepsOrigin(cmd); refusal != nil && v.ResultOf(cmd.Id) == nil {
			return refusal
		}
		return nil
	})
}
