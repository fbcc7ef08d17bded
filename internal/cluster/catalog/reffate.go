package catalog

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

// checkRefFate is state.View.CheckRefFate, which a push is spared.
func (r *replica) checkRefFate(cmd *wire.Command) error {
	if cmd.GetSetRepo() == nil {
		return nil
	}
	return r.read(func(v *state.View) error {
		if refusal := v.Origins.CheckRefFate(cmd); refusal != nil && v.ResultOf(cmd.Id) == nil {
			return refusal
		}
		return nil
	})
}
