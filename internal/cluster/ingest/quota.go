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
	// tidyingBytes of content may come with deletions, such as the change to .gitignore that keeps the files away.
	tidyingBytes = 64 << 10
	// roomPoll is how often the leader works out the room anew.
	roomPoll = time.Second
)

// neededBytes returns what the push counts for against its owner's quota. Deleting is the way out of full disks, and healing brings back only what they had.
//
// A token that can only push pays for all that it sends, stored or not. Otherwise a refusal would tell a wrong guess at a file from a right one.
func (p *push) neededBytes(accept *wire.Accept) uint64 {
	isTidying := p.removes > p.adds && p.addedBytes <= tidyingBytes
	switch {
	case p.repeat, p.replaces, p.sender.refills:
		return 0
	case p.sender.Owners != nil:
		return p.sentBytes
	case p.adds == 0, isTidying:
		return 0
	}
	return max(1, accept.Bytes)
}

// noteSent counts a line that isn't a deletion, before anything that is stored has had a bearing on it.
func (p *push) noteSent(f *file) {
	if !f.onlyDate {
		p.sentBytes += uint64(len(f.Path) + len(f.content))
	}
}

// writeWithinQuota lands a command. If the leader can't tell whether it fits until earlier pushes are indexed, it waits for that.
func (p *push) writeWithinQuota(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	for began := time.Now(); ; {
		result, err := caller.Write(ctx, p.in.cfg.Catalog, cmd, p.confirm)
		if cmd.NeededBytes == 0 || !api.HasCode(err, api.CodeRateLimited) || time.Since(began) >= limits.PushQueueTime || !wait.Sleep(ctx, roomPoll) {
			return result, err
		}
	}
}
