package catalogclient

import (
	"context"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// trustFormat is the first format in which every catalog knows Origin.Trusted, SetWait, SpreadBlob, topics, histories and shares.
const trustFormat = 7

// checkIsUnderstood refuses a command that a catalog of the last release would fold differently.
func (c *Client) checkIsUnderstood(ctx context.Context, cmd *wire.Command) error {
	var what string
	switch {
	case cmd.GetAccept().GetOrigin().GetTrusted(), cmd.GetSetRepo().GetOrigin().GetTrusted():
		what = "a source is trusted"
	case cmd.GetSetRepo().GetUnconfirmed():
		what = "a repository is unconfirmed"
	case cmd.GetSetWait() != nil:
		what = "a push waits"
	case len(cmd.GetSetRepo().GetTopics().GetNames()) > 0:
		what = "a repository has topics"
	case cmd.GetSetRepo().GetHistory() != wire.HistorySetting_HISTORY_OFF, cmd.GetAccept().GetSettings().GetHistory() != wire.HistorySetting_HISTORY_OFF:
		what = "a repository has a history"
	case cmd.GetSpreadBlob() != nil:
		what = "a blob is spread"
	case cmd.GetBeginPass().GetShare() != "", cmd.GetResetPermissions().GetShare() != "":
		what = "permissions are copied in shares"
	default:
		return nil
	}
	status, err := c.Status(ctx, &wire.Empty{})
	if err != nil || status.Format >= trustFormat {
		return err
	}
	return api.Errorf(api.CodeInvalidRequest, "Run 'spur upgrade finish'.", "until its upgrade is finished, this cluster can't record that %s", what)
}
