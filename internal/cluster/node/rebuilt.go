package node

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/wire"
)

// twinsAge is how long a replica remembers its twins. Thousands may be waiting for theirs, and a wide cluster's map is large.
const twinsAge = 5 * time.Minute

// SendRebuilt implements wire.ReplicasServer. Like Lend, it asks for no history or epoch.
func (n *Node) SendRebuilt(req *wire.RebuiltRequest, stream grpc.ServerStreamingServer[wire.RebuiltPiece]) error {
	r, err := n.openReplica(req.Shard)
	if err != nil {
		return err
	}
	err = r.engine.Upgrade.SendRebuilt(stream.Context(), req, stream.Send)
	r.life.retire(err)
	return err
}

// twinList finds the other replicas of a shard, for shard.Upgrader.
type twinList struct {
	feed   *feed
	number uint32
	twins  []shard.Twin
	found  time.Time
}

func (l *twinList) get(ctx context.Context) []shard.Twin {
	if len(l.twins) > 0 && time.Since(l.found) < twinsAge {
		return l.twins
	}
	ctx, cancel := context.WithTimeout(ctx, lendTimeout)
	defer cancel()
	layout, err := l.feed.Catalog.GetMap(ctx, &wire.GetMapRequest{})
	if err != nil {
		return l.twins
	}
	l.twins, l.found = nil, time.Now()
	for _, process := range layout.UpWith(l.number) {
		if process.Name != l.feed.Self.Name {
			l.twins = append(l.twins, l.twinAt(process.Address))
		}
	}
	return l.twins
}

// twinAt gives up on a twin that sends nothing for lendTimeout.
func (l *twinList) twinAt(address string) shard.Twin {
	return func(ctx context.Context, req *wire.RebuiltRequest, take func(*wire.RebuiltPiece) error) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		silence := time.AfterFunc(lendTimeout, cancel)
		defer silence.Stop()
		req.Shard = l.number
		stream, err := wire.NewReplicasClient(l.feed.Pool.Conn(address)).SendRebuilt(ctx, req)
		for err == nil {
			var piece *wire.RebuiltPiece
			piece, err = stream.Recv()
			if errors.Is(err, io.EOF) {
				return nil
			}
			if err == nil {
				err = take(piece)
			}
			silence.Reset(lendTimeout)
		}
		return err
	}
}
