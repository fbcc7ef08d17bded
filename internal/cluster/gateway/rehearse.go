package gateway

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

// openingWait is how long a huge repository that is to be made public waits for a moment with no pending push. It is many times a small push's lag.
const openingWait = 2 * time.Second

// sendRehearsed calls send until the catalog doesn't put the command off.
//
// A huge repository's change of access would hold up all others while shards apply it. So the catalog first only says what the change would
// be, and shards rehearse it. After limits.RehearsalTime the command is sent whether they are ready or not.
func (s *Server) sendRehearsed(ctx context.Context, command *wire.Command, send func() (*wire.Result, error)) (*wire.Result, error) {
	if command.GetSetRepo() == nil && command.GetDeleteRepo() == nil {
		return send()
	}
	rehearsing, cancel := context.WithTimeout(ctx, limits.RehearsalTime)
	defer cancel()
	command.Rehearsal = &wire.Rehearsal{Request: wire.NewCommandID()}
	var readyAt time.Time
	for {
		result, err := send()
		if result.GetToRehearse() == nil {
			return result, err
		}
		s.cfg.Rehearse(rehearsing, result.ToRehearse, result.Epoch)
		command.Rehearsal.Done = result.ToRehearse
		if readyAt.IsZero() {
			readyAt = time.Now()
		}
		command.Rehearsal.IsOver = rehearsing.Err() != nil || s.awaitPushUntil(rehearsing, readyAt.Add(openingWait), result) != nil
	}
}

// awaitPushUntil waits for the push that a result names, if it names one.
func (s *Server) awaitPushUntil(ctx context.Context, deadline time.Time, result *wire.Result) error {
	if result.PushNumber == 0 {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	_, err := s.cfg.Catalog.AwaitPush(ctx, &wire.AwaitPushRequest{Repo: result.Repo, PushNumber: result.PushNumber, Accepted: result.Epoch})
	return err
}
