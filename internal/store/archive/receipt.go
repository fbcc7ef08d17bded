package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/store/objstore"
)

// Receipt is what a backup leaves in the cluster's own store, so that the cluster can tell how old its newest is.
// Its name says all. It lies among the archive's objects, but List leaves it out.
type Receipt struct {
	Name string
	// AsOf is the time of the backup's last entry.
	AsOf time.Time
	// OfFollower says that the backup follows the cluster, so the next receipt is due within seconds.
	OfFollower bool
}

func receiptLabel(cluster string) string  { return cluster + "_receipt" }
func followedLabel(cluster string) string { return cluster + "_followed" }

// WriteReceipt records that a backup has the cluster as of some time.
func WriteReceipt(ctx context.Context, store objstore.Store, cluster string, asOf time.Time) error {
	return writeReceipt(ctx, store, receiptLabel(cluster), asOf, magic)
}

// WriteFollowerReceipt is WriteReceipt for a backup that follows the cluster.
func WriteFollowerReceipt(ctx context.Context, store objstore.Store, cluster string, asOf time.Time, destination objstore.Store) error {
	return writeReceipt(ctx, store, followedLabel(cluster), asOf, bodyFor(destination))
}

func bodyFor(destination objstore.Store) string {
	return fmt.Sprint(magic, objstore.Fingerprint(destination))
}

// orphanBody is that of a receipt that WriteOrphanReceipt has stored.
const orphanBody = magic + "orphan"

// WriteOrphanReceipt is the receipt of a follower whose source or destination is gone. So any later backup ends it.
func WriteOrphanReceipt(ctx context.Context, store objstore.Store, cluster string, asOf time.Time) error {
	return writeReceipt(ctx, store, followedLabel(cluster), asOf, orphanBody)
}

func writeReceipt(ctx context.Context, store objstore.Store, label string, asOf time.Time, body string) error {
	_, err := store.Put(ctx, objstore.Archive, label, uint64(max(0, asOf.Unix())), []byte(body))
	return err
}

// RetireFollower tells a cluster that no backup is meant to follow it any more. What the follower had copied counts as a single run's.
func RetireFollower(ctx context.Context, store objstore.Store, cluster string) error {
	receipts, err := ListReceipts(ctx, store, cluster)
	receipts = slices.DeleteFunc(receipts, func(r Receipt) bool { return !r.OfFollower })
	if err != nil || len(receipts) == 0 {
		return err
	}
	if err := WriteReceipt(ctx, store, cluster, receipts[len(receipts)-1].AsOf); err != nil {
		return err
	}
	for _, receipt := range receipts {
		err = errors.Join(err, store.Delete(ctx, receipt.Name))
	}
	return err
}

// EndFollowerReceipts comes after a single run has succeeded. It drops those of its destination, and those that have none.
func EndFollowerReceipts(ctx context.Context, store objstore.Store, cluster string, destination objstore.Store) error {
	names, err := listNotes(ctx, store, followedLabel(cluster))
	for _, name := range names {
		if body, _ := store.Get(ctx, name, 0, -1); string(body) == orphanBody || string(body) == bodyFor(destination) { // A live follower's may just have gone.
			err = errors.Join(err, store.Delete(ctx, name))
		}
	}
	return err
}

// ListReceipts returns a cluster's receipts, oldest first.
func ListReceipts(ctx context.Context, store objstore.Store, cluster string) (receipts []Receipt, _ error) {
	err := store.ListArchive(ctx, func(name string) error {
		_, label, seconds, ok := objstore.ParseName(name)
		if ok && (label == receiptLabel(cluster) || label == followedLabel(cluster)) {
			receipts = append(receipts, Receipt{Name: name, AsOf: time.Unix(int64(seconds), 0), OfFollower: label == followedLabel(cluster)})
		}
		return nil
	})
	slices.SortFunc(receipts, func(a, b Receipt) int { return a.AsOf.Compare(b.AsOf) })
	return receipts, err
}
