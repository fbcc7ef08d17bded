package ingest

import (
	"context"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/caller"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// quotasFormat is the first format in which every leader knows Command.needs_room.
	quotasFormat = 7
	// tidyingBytes of content may come with deletions, such as the change to .gitignore that keeps the files away.
	tidyingBytes = 64 << 10
	// roomPoll is how often the leader works out the room anew.
	roomPoll = time.Second
)

// needsRoom reports whether the push counts against its owner's quota. Deleting is the way out of full disks, and healing brings back only what they had.
func (p *push) needsRoom() bool {
	isTidying := p.removes > p.adds && p.addedBytes <= tidyingBytes
	return p.adds > 0 && !isTidying && !p.repeat && !p.replaces && !p.sender.refills
}

// writeWithinQuota lands a command. If the leader can't tell whether it fits until earlier pushes are indexed, it waits for that.
func (p *push) writeWithinQuota(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	for began := time.Now(); ; {
		result, err := caller.Write(ctx, p.in.cfg.Catalog, cmd, p.confirm)
		if !cmd.NeedsRoom || !api.HasCode(err, api.CodeRateLimited) || time.Since(began) >= limits.PushQueueTime || !wait.Sleep(ctx, roomPoll) {
			return result, err
		}
	}
}
