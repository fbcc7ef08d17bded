package catalogclient

import (
	"context"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

// checkIsUnderstood refuses a command of which a leader of an earlier release would carry out only a part.
func (c *Client) checkIsUnderstood(ctx context.Context, cmd *wire.Command) error {
	saysRefFate := cmd.GetAccept().GetDropRefs() || cmd.GetAccept().GetKeepRefs() || cmd.GetSetRepo().GetDropRefs()
	notesDoubt := cmd.GetAccept().GetOrigin().GetDoubted() != "" || cmd.GetSetRepo().GetOrigin().GetDoubted() != ""
	if !saysRefFate && !notesDoubt {
		return nil
	}
	status, err := c.Status(ctx, &wire.Empty{})
	if err != nil {
		return err
	}
	if notesDoubt {
		return state.CheckKnowsDoubts(status.Format)
	}
	return state.CheckKnowsRefFate(status.Format)
}
