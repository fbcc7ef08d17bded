package log

import (
	"context"
	"fmt"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// CheckHead returns a member's own head, and ErrDamaged unless that names its last entry, and it has that whole. Each member
// compares the head by itself, so one whose head has gone bad stores no later entry, and doesn't know.
func CheckHead(ctx context.Context, member Ranger) (Position, error) {
	found, err := member.Range(ctx, &pb.RangeRequest{Key: headKey, Serializable: true})
	if err != nil {
		return Position{}, err
	}
	revision := found.Header.GetRevision()
	if len(found.Kvs) == 0 { // The log may be moving here.
		if found, err = member.Range(ctx, &pb.RangeRequest{Key: copiedKey, Revision: revision, Serializable: true}); err != nil {
			return Position{}, err
		}
	}
	head, err := decodeHead(found.Kvs)
	if err != nil {
		return Position{}, err
	}
	fromHead := &pb.RangeRequest{
		Key: entryKey(head.Epoch), RangeEnd: entryKey(math.MaxUint64), Limit: 2, Revision: revision, Serializable: true,
	}
	if found, err = member.Range(ctx, fromHead); err != nil {
		return Position{}, err
	}
	var last Entry
	if len(found.Kvs) > 0 {
		last, err = decodeEntry(found.Kvs[len(found.Kvs)-1])
	}
	if err == nil && last.Position != head {
		err = fmt.Errorf("%w: its head doesn't name its last entry", ErrDamaged)
	}
	return head, err
}
