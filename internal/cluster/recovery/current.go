package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
)

const (
	// listEvery is how often the archive is listed while waiting for it to grow.
	listEvery = 500 * time.Millisecond
	// provingObjects is how many new objects of one leader show that the archive is current. The first may have been
	// begun before the wait, the second wasn't, and the third shows that the leader went on leading, and repeats the second.
	provingObjects = 3
	// leaderWait outlasts an election in etcd followed by one among catalogs.
	leaderWait = 15 * time.Second
)

var (
	// ErrUnproved means that a backup is whole, and may lack answered writes.
	ErrUnproved = errors.New("the backup has all that the store has, but may lack writes that were answered later, revocations included: " +
		"the cluster didn't stop cleanly, and no catalog is copying its log to the store. Start or mend the cluster, and run this again")
	errTwoCopies = errors.New("two copies of the cluster have written to this store, so a backup might be of either; " +
		"docs/recovery.md says how to end one")
)

// listOnceCurrent lists the archive once it holds every write that was answered before the call. It
// reports false if the archive stands still, with no mark that says that nothing followed.
func (s *source) listOnceCurrent(ctx context.Context, cluster string) (proved bool, _ error) {
	var found, reached uint64 // the archive's last epoch at the first listing, and at the latest
	var grew time.Time
	for {
		listing, err := archive.List(ctx, s.store)
		if err != nil {
			return false, err
		}
		s.listing = listing.Of(cluster)
		newest := s.listing.Newest()
		if grew.IsZero() {
			found = newest.Last
		}
		if grew.IsZero() || newest.Last > reached {
			reached, grew = newest.Last, time.Now()
		}
		fresh := s.listing.Where(func(o archive.Object) bool {
			return o.Last > found && o.Writer == newest.Writer && o.Kind == archive.Open
		})
		if newest.Kind.Final() || countSuccessive(fresh) >= provingObjects {
			return true, nil
		}
		if time.Since(grew) > leaderWait {
			return false, nil
		}
		if !wait.Sleep(ctx, listEvery) {
			return false, ctx.Err()
		}
	}
}

// countSuccessive counts those of one leader's objects that were each begun after the one before was stored. The
// attempts at one object, which may all land late, end further and further on. But they begin at the same epoch.
func countSuccessive(objects archive.Listing) (count int) {
	var before archive.Object
	for _, o := range objects {
		if count == 0 || o.After > before.After && o.Last > before.Last {
			before = o
			count++
		}
	}
	return count
}

// foldForBackup returns the history that the listing holds, if it holds only one and that can be followed to its end.
func (s *source) foldForBackup(ctx context.Context) (*history, error) {
	h, err := s.fromStore(ctx)
	if err != nil {
		return nil, err
	}
	if h == nil {
		return nil, s.catalogDamage(errors.Join(errors.New("no checkpoint of the catalog in the store is whole"), s.checkUnread(nil)))
	}
	if err := cmp.Or(s.checkUnreadForBackup(h), h.Read(s.checkFolded)); err != nil {
		h.close()
		return nil, err
	}
	return h, nil
}

func (s *source) checkUnreadForBackup(h *history) error {
	if err := s.checkUnread(h); err != nil {
		return s.catalogDamage(err)
	}
	return nil
}

func (s *source) checkFolded(v *state.View) error {
	reached, newest := v.Meta().Epoch, s.listing.Newest()
	for _, o := range s.listing {
		// A leader that is catching up may have yet to store an entry of its own.
		if o.Last <= reached && o.Kind != archive.Partial && v.Contradicts(o) {
			return errTwoCopies
		}
	}
	// The newest object has no overlap yet, so only the one before it must be reached.
	older := s.listing.Where(func(o archive.Object) bool { return o.Last < newest.Last })
	if reached < older.Newest().Last || reached < newest.Last && newest.Kind.Final() {
		return s.catalogDamage(fmt.Errorf("the store's copy of the log can't be followed past epoch %d", reached))
	}
	return nil
}
