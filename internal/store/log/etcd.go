package log

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/spur-search/spur/internal/rpc"
)

// Etcd is the Log in an etcd cluster. It calls etcd's gRPC API on one connection
// for each member, because etcd's own client keeps sending to a paused member.
type Etcd struct {
	addrs   []string
	members []*memberConn
	// witnesses has the same members, if they are witnesses too.
	witnesses []witnessClient
	// witnessOrder has their indexes, beginning with the majority that last answered first.
	witnessOrder atomic.Pointer[[]int]
	identity     identity
	// preferred is the member that last answered first.
	preferred atomic.Int32
	// seen is a recent head's epoch. It tells Follow that its watch is late.
	seen atomic.Uint64
	// arriving is the entry that Follow is delivering.
	arriving atomic.Pointer[Entry]
	page     pageSize
}

// NewEtcd returns the log held by the members at addrs, of which there must be
// at least one. It doesn't wait for them.
func NewEtcd(pool *rpc.Pool, addrs []string) *Etcd {
	l := &Etcd{addrs: addrs}
	l.identity.said = newVotes(len(addrs))
	for i, addr := range addrs {
		l.members = append(l.members, &memberConn{ClientConn: pool.Conn(addr), index: i, address: addr, identity: &l.identity})
	}
	return l
}

// Head returns the newest position.
func (l *Etcd) Head(ctx context.Context) (Position, error) {
	empty := newVotes(len(l.members))
	head, err := askToRead(ctx, l, readHedge, func(ctx context.Context, member *memberConn) (Position, error) {
		response, err := pb.NewKVClient(member).Range(ctx, &pb.RangeRequest{Key: headKey, RangeEnd: headEnd})
		if err != nil {
			return Position{}, err
		}
		if len(response.Kvs) > 0 {
			l.identity.settled.CompareAndSwap(0, response.Header.GetClusterId())
		} else if !empty.add(member.index, fmt.Sprint(response.Header.GetClusterId())) {
			return Position{}, fmt.Errorf("only %s says that the log is empty", member.address)
		}
		return decodeHead(response.Kvs)
	})
	if err == nil {
		l.seen.Store(head.Epoch)
	}
	return head, err
}

// Anchor returns the newest anchor. Its reader gets the entries up to its checkpoint, so they are witnessed first.
// That takes a head that is read after the anchor: one that the caller has read before may be older than the checkpoint.
func (l *Etcd) Anchor(ctx context.Context) ([]byte, error) {
	anchor, err := l.readAgreed(ctx, anchorKey)
	if err != nil {
		return nil, err
	}
	head, err := l.Head(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := l.witness(ctx, head); err != nil {
		return nil, err
	}
	return valueOf(anchor[0]), nil
}

// readAgreed reads some keys at one revision, until a majority has given the same values. It is for those that have no checksum.
func (l *Etcd) readAgreed(ctx context.Context, keys ...[]byte) ([][]*mvccpb.KeyValue, error) {
	txn := &pb.TxnRequest{}
	for _, key := range keys {
		txn.Success = append(txn.Success, read(key, nil))
	}
	values := newVotes(len(l.members))
	return askToRead(ctx, l, readHedge, func(ctx context.Context, member *memberConn) (results [][]*mvccpb.KeyValue, _ error) {
		response, err := pb.NewKVClient(member).Txn(ctx, txn)
		if err != nil {
			return nil, err
		}
		var said []string
		for i := range keys {
			results = append(results, found(response, i))
			said = append(said, string(valueOf(results[i])))
		}
		if !values.add(member.index, fmt.Sprintf("%q", said)) {
			return nil, errors.New("no majority has given the same values")
		}
		return results, nil
	})
}

func valueOf(found []*mvccpb.KeyValue) []byte {
	if len(found) == 0 {
		return nil
	}
	return found[0].Value
}

// Read returns a page of entries.
func (l *Etcd) Read(ctx context.Context, from uint64) ([]Entry, error) {
	request := &pb.RangeRequest{Key: entryKey(from), RangeEnd: entryKey(math.MaxUint64), Limit: l.page.entries()}
	entries, err := askToRead(ctx, l, pageHedge, func(ctx context.Context, member *memberConn) ([]Entry, error) {
		response, err := pb.NewKVClient(member).Range(ctx, request)
		if err != nil {
			return nil, err
		}
		entries := make([]Entry, len(response.Kvs))
		for i, kv := range response.Kvs {
			entries[i], err = decodeEntry(kv)
			if err != nil {
				return nil, err
			}
		}
		return entries, nil
	})
	l.page.note(entries, err)
	return entries, err
}

// Append adds an entry if the head is still after.
func (l *Etcd) Append(ctx context.Context, after Position, payload, anchor []byte) (Entry, error) {
	return l.write(ctx, after, after.Next(payload), anchor)
}

// Start gives an empty log its first entry, at any epoch.
func (l *Etcd) Start(ctx context.Context, entry Entry, anchor []byte) error {
	_, err := l.write(ctx, Position{}, entry, anchor)
	return err
}

// write makes entry the head, if the head is still after.
func (l *Etcd) write(ctx context.Context, after Position, entry Entry, anchor []byte) (Entry, error) {
	if err := CheckAppend(entry.Payload, anchor); err != nil {
		return Entry{}, err
	}
	key, value := entryKey(entry.Epoch), encodeEntry(entry)
	txn := &pb.TxnRequest{
		Compare: []*pb.Compare{holdsPosition(headKey, after), isAbsent(sealKey)},
		Success: []*pb.RequestOp{put(headKey, encodeHead(entry.Position)), put(key, value)},
		Failure: []*pb.RequestOp{read(key, nil), read(sealKey, nil)},
	}
	if after == (Position{}) {
		txn.Compare = append(txn.Compare, isAbsent(claimKey))
	}
	if anchor != nil {
		txn.Success = append(txn.Success, put(anchorKey, anchor))
	}
	var attempts atomic.Int32
	response, err := askToWrite(ctx, l, hedgeOf(txn), func(ctx context.Context, member *memberConn) (*pb.TxnResponse, error) {
		attempts.Add(1)
		response, err := pb.NewKVClient(member).Txn(ctx, txn)
		if errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			return nil, fmt.Errorf("%w: %w", ErrFull, err)
		}
		return response, err
	})
	if err != nil {
		return Entry{}, err
	}
	if !response.Succeeded {
		stored := found(response, 0)
		if hasSeal(found(response, 1)) {
			return Entry{}, ErrMoved
		}
		if len(stored) == 0 && attempts.Load() > 1 {
			return Entry{}, errors.New("can't tell whether the entry was appended and then trimmed")
		}
		if len(stored) == 0 || !bytes.Equal(stored[0].Value, value) {
			return Entry{}, ErrConflict
		}
	}
	if _, err := l.witness(ctx, entry.Position); err != nil {
		return Entry{}, err
	}
	l.seen.Store(entry.Epoch)
	return entry, nil
}

// holdsPosition compares the value of a head. That the next entry is absent would be
// true again once it was trimmed.
func holdsPosition(key []byte, p Position) *pb.Compare {
	if p == (Position{}) {
		return isAbsent(key)
	}
	return hasValue(key, encodeHead(p))
}

func isAbsent(key []byte) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{}}
}

func hasValue(key, value []byte) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: value}}
}

// found returns the result of one of a transaction's reads.
func found(response *pb.TxnResponse, read int) []*mvccpb.KeyValue {
	return response.Responses[read].GetResponseRange().GetKvs()
}

func remove(key, end []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end}}}
}

func put(key, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
}

func read(key, end []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, RangeEnd: end}}}
}

// Trim drops the entries up to and including an epoch, and the last note. It compacts all of
// etcd's history, without which deleted keys keep their space.
func (l *Etcd) Trim(ctx context.Context, through uint64) error {
	entries := &pb.DeleteRangeRequest{Key: entryKey(0), RangeEnd: entryKey(min(through, math.MaxUint64-1) + 1)}
	_, err := askToWrite(ctx, l, writeHedge, func(ctx context.Context, member *memberConn) (struct{}, error) {
		client := pb.NewKVClient(member)
		if _, err := client.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: noteKey}); err != nil {
			return struct{}{}, err
		}
		deleted, err := client.DeleteRange(ctx, entries)
		if err != nil {
			return struct{}{}, err
		}
		_, err = client.Compact(ctx, &pb.CompactionRequest{Revision: deleted.Header.GetRevision()})
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			err = nil
		}
		return struct{}{}, err
	})
	return err
}
