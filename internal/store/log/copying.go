package log

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/spur-search/spur/internal/base/hedge"
)

// These are the transactions of a move: see Moving. Each may be repeated, and each that changes the
// copy does nothing unless that is as its caller last read it. So its entries are always consecutive.

// target is an etcd that a log may move to.
type target struct {
	// id is empty until it has been claimed.
	id string
	// copied is the last entry of the copy, or zero.
	copied  Position
	hasHead bool
}

// sealedEnd is how a log ends in an etcd that it is leaving.
type sealedEnd struct {
	// id is the target's.
	id     string
	head   Position
	anchor []byte
}

// transact runs a transaction that writes.
func (l *Etcd) transact(ctx context.Context, txn *pb.TxnRequest) (*pb.TxnResponse, error) {
	return askToWrite(ctx, l, hedgeOf(txn), func(ctx context.Context, member *memberConn) (*pb.TxnResponse, error) {
		return pb.NewKVClient(member).Txn(ctx, txn)
	})
}

// claim gives an etcd an id, unless it has one or holds a log.
func (l *Etcd) claim(ctx context.Context) error {
	_, err := l.transact(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{isAbsent(claimKey), isAbsent(headKey)}, Success: []*pb.RequestOp{put(claimKey, []byte(rand.Text()))},
	})
	return err
}

func (l *Etcd) readTarget(ctx context.Context) (target, error) {
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{read(claimKey, nil), read(copiedKey, nil), read(headKey, nil)}}
	return askToRead(ctx, l, readHedge, func(ctx context.Context, member *memberConn) (target, error) {
		response, err := pb.NewKVClient(member).Txn(ctx, txn)
		if err != nil {
			return target{}, err
		}
		copied, err := decodeHead(found(response, 1))
		return target{id: string(valueOf(found(response, 0))), copied: copied, hasHead: len(found(response, 2)) > 0}, err
	})
}

// changeCopy reports whether the target was still as given.
func (l *Etcd) changeCopy(ctx context.Context, was target, changes ...*pb.RequestOp) (bool, error) {
	unchanged := []*pb.Compare{hasValue(claimKey, []byte(was.id)), holdsPosition(copiedKey, was.copied), isAbsent(headKey)}
	response, err := l.transact(ctx, &pb.TxnRequest{Compare: unchanged, Success: changes})
	return response.GetSucceeded(), err
}

// extendCopy adds as many of the first entries as fit in one request. It returns the last, or zero if another caller came first.
func (l *Etcd) extendCopy(ctx context.Context, was target, entries []Entry) (Position, error) {
	var puts []*pb.RequestOp
	var last Position
	size := 0
	for i, entry := range entries {
		size += len(entry.Payload)
		if i > 0 && (size > MaxPayload || entry.Parent != last.Hash) {
			break
		}
		puts, last = append(puts, put(entryKey(entry.Epoch), encodeEntry(entry))), entry.Position
	}
	if done, err := l.changeCopy(ctx, was, append(puts, put(copiedKey, encodeHead(last)))...); !done {
		return Position{}, err
	}
	return last, nil
}

func (l *Etcd) clearCopy(ctx context.Context, was target) error {
	if was.copied == (Position{}) {
		return fmt.Errorf("%w: it has a head and no entry", ErrDamaged)
	}
	_, err := l.changeCopy(ctx, was, remove(entryKey(0), entryKey(math.MaxUint64)), remove(copiedKey, nil))
	return err
}

// createHead is the point at which the log goes on in the new etcd.
func (l *Etcd) createHead(ctx context.Context, was target, anchor []byte) error {
	changes := []*pb.RequestOp{put(headKey, encodeHead(was.copied)), remove(copiedKey, nil)}
	if anchor != nil {
		changes = append(changes, put(anchorKey, anchor))
	}
	_, err := l.changeCopy(ctx, was, changes...)
	return err
}

// seal is the point at which the log ends in the old etcd. The first seal stands.
func (l *Etcd) seal(ctx context.Context, id string) error {
	_, err := l.transact(ctx, &pb.TxnRequest{Compare: []*pb.Compare{isAbsent(sealKey)}, Success: []*pb.RequestOp{put(sealKey, []byte(id))}})
	return err
}

func (l *Etcd) readEnd(ctx context.Context) (sealedEnd, error) {
	values, err := l.readAgreed(ctx, sealKey, headKey, anchorKey)
	if err != nil {
		return sealedEnd{}, err
	}
	if len(values[0]) == 0 {
		return sealedEnd{}, fmt.Errorf("%w: it was sealed, and no longer is", ErrForked)
	}
	head, err := decodeHead(values[1])
	return sealedEnd{id: string(valueOf(values[0])), head: head, anchor: valueOf(values[2])}, err
}

// readOnceSet reads some keys from any member that has the first. That needs no leader, so none of them may change once the first is set.
func (l *Etcd) readOnceSet(ctx context.Context, keys ...[]byte) ([][]*mvccpb.KeyValue, error) {
	txn := &pb.TxnRequest{}
	for _, key := range keys {
		local := read(key, nil)
		local.GetRequestRange().Serializable = true
		txn.Success = append(txn.Success, local)
	}
	return ask(ctx, l, hedge.Policy{Delay: readHedge, Once: true}, func(ctx context.Context, member *memberConn) (results [][]*mvccpb.KeyValue, _ error) {
		response, err := pb.NewKVClient(member).Txn(ctx, txn)
		if err != nil {
			return nil, err
		}
		for i := range keys {
			results = append(results, found(response, i))
		}
		if len(results[0]) == 0 {
			return nil, fmt.Errorf("a member lacks %s", keys[0])
		}
		return results, nil
	})
}
