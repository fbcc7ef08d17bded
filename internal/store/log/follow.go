package log

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// lateCheck is how often a watch is compared with the heads that this client
	// has seen. One that stays behind for a whole period is dropped.
	lateCheck = 50 * time.Millisecond
	// silenceLimit drops a watch on a member that is paused or cut off. The
	// catalog's leader appends at least every 300 ms.
	silenceLimit = 450 * time.Millisecond
	// watchPause follows a watch that has failed, as when its member stops. Searches wait meanwhile, so it only keeps the loop from spinning.
	watchPause = 2 * time.Millisecond
)

// Follow passes on each entry later than after. Only linearizable reads decide
// anything. A watch is a shortcut between them, and is dropped at the first
// doubt, since etcd's watches have been known to lose events.
func (l *Etcd) Follow(ctx context.Context, after Position, each func(Entry) error) error {
	f := &follower{log: l, at: after, each: each}
	for ctx.Err() == nil {
		page, err := f.readPage(ctx)
		l.page.note(page.entries, err)
		if isFinal(err) {
			return err
		}
		if err != nil {
			continue // The read has already waited callLimit.
		}
		err = f.deliverAll(ctx, page.entries)
		if err == nil && f.at == page.head {
			err = f.watch(ctx, page.revision)
		}
		if errors.Is(err, errUnwitnessed) {
			wait.Sleep(ctx, retryPause)
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// Arriving implements Log.
func (l *Etcd) Arriving() *Entry { return l.arriving.Load() }

type follower struct {
	log  *Etcd
	at   Position
	each func(Entry) error
	// witnessed is an epoch that a majority is known to have been told of.
	witnessed uint64
}

// page is the next entries, with the head and etcd's revision as they were read.
type page struct {
	entries  []Entry
	head     Position
	revision int64
}

func (f *follower) readPage(ctx context.Context) (page, error) {
	after := f.at
	first, count := after.Epoch+1, uint64(f.log.page.entries())
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{read(headKey, headEnd), read(entryKey(first), entryKey(first+count))}}
	return askToRead(ctx, f.log, pageHedge, func(ctx context.Context, member *memberConn) (page, error) {
		response, err := pb.NewKVClient(member).Txn(ctx, txn)
		if err != nil {
			return page{}, err
		}
		return decodePage(response, after)
	})
}

// decodePage keeps the entries that continue after. It fails only if the first doesn't, since another member may have the rest whole.
func decodePage(response *pb.TxnResponse, after Position) (p page, err error) {
	p.revision = response.Header.GetRevision()
	if p.head, err = decodeHead(found(response, 0)); err != nil {
		return p, err
	}
	stored := found(response, 1)
	if len(stored) == 0 {
		return p, CheckNext(after, p.head, nil)
	}
	for _, kv := range stored {
		var entry Entry
		entry, err = decodeNext(kv, after, p.head)
		if err != nil {
			break
		}
		p.entries, after = append(p.entries, entry), entry.Position
	}
	if len(p.entries) > 0 {
		err = nil
	}
	return p, err
}

func decodeNext(kv *mvccpb.KeyValue, after, head Position) (Entry, error) {
	entry, err := decodeEntry(kv)
	switch {
	case err != nil:
		return entry, err
	case head == after:
		return entry, fmt.Errorf("%w: %s lies past the head", ErrDamaged, kv.Key)
	case entry.Epoch != after.Epoch+1:
		return entry, CheckNext(after, head, nil)
	}
	return entry, CheckNext(after, head, &entry)
}

func (f *follower) deliverAll(ctx context.Context, entries []Entry) error {
	for _, entry := range entries {
		if err := f.deliver(ctx, entry); err != nil {
			return err
		}
	}
	return nil
}

func (f *follower) deliver(ctx context.Context, entry Entry) error {
	f.log.arriving.Store(&entry)
	defer f.log.arriving.Store(nil)
	if entry.Epoch > f.witnessed {
		through, err := f.log.witness(ctx, entry.Position)
		if err != nil {
			return err
		}
		f.witnessed = through
	}
	f.at = entry.Position
	return f.each(entry)
}

// watch passes on the entries written after a revision for as long as they come
// promptly and continue the chain. Its only errors are deliver's.
func (f *follower) watch(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events := make(chan *mvccpb.Event)
	entries := &pb.WatchCreateRequest{Key: entryKey(0), RangeEnd: entryKey(math.MaxUint64), StartRevision: revision + 1}
	go receive(ctx, f.log.members[f.log.preferred.Load()], entries, events)
	check := time.NewTicker(lateCheck)
	defer check.Stop()
	heard, due := time.Now(), uint64(0)
	for {
		select {
		case event, open := <-events:
			if !open {
				wait.Sleep(ctx, watchPause)
				return nil
			}
			entry, ok := f.continues(event)
			if !ok {
				return nil
			}
			if err := f.deliver(ctx, entry); err != nil {
				return err
			}
			heard, due = time.Now(), 0
		case <-check.C:
			if f.at.Epoch < due || time.Since(heard) > silenceLimit {
				return nil
			}
			due = f.log.seen.Load()
		case <-ctx.Done():
			return nil
		}
	}
}

func (f *follower) continues(event *mvccpb.Event) (Entry, bool) {
	entry, err := decodeEntry(event.Kv)
	return entry, err == nil && entry.Epoch == f.at.Epoch+1 && entry.Parent == f.at.Hash
}

// receive sends a watch's events, but for deletions, until it fails, and then closes the channel.
func receive(ctx context.Context, member *memberConn, watch *pb.WatchCreateRequest, events chan<- *mvccpb.Event) {
	defer close(events)
	stream, err := pb.NewWatchClient(member).Watch(ctx)
	if err != nil {
		return
	}
	watch.Filters = []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NODELETE}
	err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watch}})
	for err == nil {
		var response *pb.WatchResponse
		response, err = stream.Recv()
		for _, event := range response.GetEvents() {
			select {
			case events <- event:
			case <-ctx.Done():
				return
			}
		}
	}
}
