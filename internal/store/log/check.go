package log

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// CheckHead returns ErrDamaged unless a member's own head names an entry that it has whole. Each member
// compares the head by itself, so one whose head has gone bad stores no later entry, and doesn't know.
func CheckHead(ctx context.Context, member Ranger) error {
	found, err := member.Range(ctx, &pb.RangeRequest{Key: headKey, Serializable: true})
	if err != nil || len(found.Kvs) == 0 {
		return err
	}
	head, err := decodeHead(found.Kvs)
	if err != nil {
		return err
	}
	found, err = member.Range(ctx, &pb.RangeRequest{Key: entryKey(head.Epoch), Revision: found.Header.GetRevision(), Serializable: true})
	if err != nil {
		return err
	}
	var entry Entry
	if len(found.Kvs) > 0 {
		entry, err = decodeEntry(found.Kvs[0])
	}
	if err == nil && entry.Position != head {
		err = fmt.Errorf("%w: its head names no entry", ErrDamaged)
	}
	return err
}
