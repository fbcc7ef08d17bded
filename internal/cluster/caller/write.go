package caller

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// Catalog is the part of catalogclient.Client that a write needs.
type Catalog interface {
	Begin(context.Context, *wire.BeginRequest) (*wire.BeginResponse, error)
	Submit(context.Context, *wire.Command) (*wire.Result, error)
}

// Write lands a command for the client of a request, unless that client leaves first.
//
// A client that gives up on a write may go on to make another, which the first must not undo,
// however long any process is paused. So Write reads the newest epoch, and then checks that
// the client is still there. Whatever the client does after leaving has a later epoch, and
// the catalog drops a command whose target was written after the epoch that it carries.
// If the client is still there by then, the command goes round again.
//
// A command may come with an UnchangedSince that was read during the request, which saves the first read.
// prepare is called between each read and its check. If it fails, nothing more is sent.
func Write(ctx context.Context, catalog Catalog, command *wire.Command, prepare func(context.Context) error) (*wire.Result, error) {
	since, history := command.UnchangedSince, command.History
	for {
		if since == 0 {
			begun, err := begin(ctx, catalog, command)
			if err != nil {
				return nil, err
			}
			since, history = begun.Head, cmp.Or(command.History, begun.Cluster.History())
		}
		if err := prepare(ctx); err != nil {
			return nil, err
		}
		if err := Check(ctx); err != nil {
			return nil, err
		}
		// Each attempt is a command of its own, as the last may still be on its way to a slow replica.
		attempt := proto.CloneOf(command)
		attempt.UnchangedSince, attempt.History = since, history
		result, err := catalog.Submit(ctx, attempt)
		if api.HasCode(err, api.CodeUnauthenticated) {
			// The log judges a token by its leader's clock alone.
			_, err := begin(ctx, catalog, command)
			return nil, cmp.Or[error](err, api.Errorf(api.CodeUnavailable, "Set the machines' clocks.", "the token has expired only by the leading catalog's clock"))
		}
		if !result.GetOvertaken() {
			return result, err
		}
		since = 0
	}
}

// begin reads the newest epoch, and checks the command's token, if it has one.
func begin(ctx context.Context, catalog Catalog, command *wire.Command) (*wire.BeginResponse, error) {
	req := &wire.BeginRequest{}
	// Empty credentials would be a stranger's, whom a catalog that starts keeps waiting.
	if len(command.ByToken) > 0 {
		req.Credentials = &wire.Credentials{TokenHash: command.ByToken, NowMs: time.Now().UnixMilli()}
	}
	return catalog.Begin(ctx, req)
}
