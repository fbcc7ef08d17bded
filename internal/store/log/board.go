package log

import (
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// MaxNote holds any command, and fits in etcd's request limit.
	MaxNote = MaxPayload + MaxAnchor
	// listenCheck is how often a listener makes sure that it watches the member that answers other calls.
	listenCheck = 250 * time.Millisecond
)

// Board carries notes between a log's clients, for when they reach etcd and not each other. A note is no part of the log.
// It may be lost or come twice, but never comes damaged.
type Board interface {
	// Post gives a note to all who listen just now, this client too.
	Post(ctx context.Context, note []byte) error
	// Listen passes on each note that is posted, until ctx ends.
	Listen(ctx context.Context, each func(note []byte))
}

// Post implements Board. Each note replaces the last, and a watch sees them all.
func (l *Etcd) Post(ctx context.Context, note []byte) error {
	if len(note) > MaxNote {
		return fmt.Errorf("a note of %d bytes is over the limit of %d", len(note), MaxNote)
	}
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{put(noteKey, encodeEntry(Position{}.Next(note)))}}
	_, err := ask(ctx, l, hedge.Policy{Delay: hedgeOf(txn)}, func(ctx context.Context, member *memberConn) (*pb.TxnResponse, error) {
		return pb.NewKVClient(member).Txn(ctx, txn)
	})
	return err
}

// Listen implements Board.
func (l *Etcd) Listen(ctx context.Context, each func(note []byte)) {
	for ctx.Err() == nil {
		l.listenTo(ctx, l.preferred.Load(), each)
	}
}

// listenTo returns when a member's watch fails, or another member is preferred.
func (l *Etcd) listenTo(ctx context.Context, member int32, each func(note []byte)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events := make(chan *mvccpb.Event)
	go receive(ctx, l.members[member], &pb.WatchCreateRequest{Key: noteKey}, events)
	check := time.NewTicker(listenCheck)
	defer check.Stop()
	for {
		select {
		case event, open := <-events:
			if !open {
				wait.Sleep(ctx, listenCheck)
				return
			}
			if note, err := decodeEntry(event.Kv); err == nil {
				each(note.Payload)
			}
		case <-check.C:
			if l.preferred.Load() != member {
				return
			}
		}
	}
}

// Post implements Board.
func (m *Moving) Post(ctx context.Context, note []byte) error { return m.current().Post(ctx, note) }

// Listen implements Board.
func (m *Moving) Listen(ctx context.Context, each func(note []byte)) {
	untilArrival, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.arrived, cancel)()
	m.from.Listen(untilArrival, each)
	m.to.Listen(ctx, each)
}
