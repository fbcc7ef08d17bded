package ingest

import (
	"context"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/caller"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/wire"
)

// roomPoll is how often the leader works out the room anew.
const roomPoll = time.Second

// neededBytes returns what the push counts for against its owner's quota: its content, and a row for each file that it adds or dates.
// Deleting is the way out of full disks, and healing brings back only what they had.
//
// A token that can only push pays for all that it sends, stored or not. Otherwise a refusal would tell a wrong guess at a file from a right one.
// Only the repeat of its own push, whose files it knows, is free if it changes no date.
func (p *push) neededBytes(accept *wire.Accept) uint64 {
	rows := p.adds + p.redates
	isTidying := p.removes > rows && p.addedBytes <= limits.TidyingBytes
	switch {
	case p.replaces, p.sender.refills, accept.Repeat && (p.sender.Owners == nil || !p.changesNothing()):
		return 0
	case p.sender.Owners != nil:
		return p.sentBytes
	case rows == 0, isTidying:
		return 0
	}
	return accept.Bytes // It has as much for each row.
}

// noteSent counts a line that wasn't sent as a deletion. A date for a path that has no file has become one, and counts all the same.
func (p *push) noteSent(f *file) {
	if !f.Deleted || f.onlyDate {
		p.sentBytes += uint64(room.RowBytes + len(f.Path) + len(f.content))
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
