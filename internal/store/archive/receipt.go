package archive

import (
	"context"
	"errors"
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
	return writeReceipt(ctx, store, receiptLabel(cluster), asOf)
}

// WriteFollowerReceipt is WriteReceipt for a backup that follows the cluster.
func WriteFollowerReceipt(ctx context.Context, store objstore.Store, cluster string, asOf time.Time) error {
	return writeReceipt(ctx, store, followedLabel(cluster), asOf)
}

func writeReceipt(ctx context.Context, store objstore.Store, label string, asOf time.Time) error {
	_, err := store.Put(ctx, objstore.Archive, label, uint64(max(0, asOf.Unix())), []byte(magic))
	return err
}

// DropFollowerReceipts tells a cluster that no backup is meant to follow it any more.
func DropFollowerReceipts(ctx context.Context, store objstore.Store, cluster string) error {
	names, err := listNotes(ctx, store, followedLabel(cluster))
	for _, name := range names {
		err = errors.Join(err, store.Delete(ctx, name))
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
