package archive

import (
	"context"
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
}

func receiptLabel(cluster string) string { return cluster + "_receipt" }

// WriteReceipt records that a backup has the cluster as of some time.
func WriteReceipt(ctx context.Context, store objstore.Store, cluster string, asOf time.Time) error {
	_, err := store.Put(ctx, objstore.Archive, receiptLabel(cluster), uint64(max(0, asOf.Unix())), []byte(magic))
	return err
}

// ListReceipts returns a cluster's receipts, oldest first.
func ListReceipts(ctx context.Context, store objstore.Store, cluster string) (receipts []Receipt, _ error) {
	err := store.ListArchive(ctx, func(name string) error {
		_, label, seconds, ok := objstore.ParseName(name)
		if ok && label == receiptLabel(cluster) {
			receipts = append(receipts, Receipt{Name: name, AsOf: time.Unix(int64(seconds), 0)})
		}
		return nil
	})
	slices.SortFunc(receipts, func(a, b Receipt) int { return a.AsOf.Compare(b.AsOf) })
	return receipts, err
}
