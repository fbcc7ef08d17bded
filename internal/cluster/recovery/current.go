package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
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
		"no cluster has shown that this store is current. If the cluster has moved to another store, name that. " +
		"Otherwise start or mend the cluster, and run this again. For a `spur up` that was stopped, giving its --data is enough")
	// ErrUnstarted keeps a backup from a history that the next run of `spur recover` may replace.
	ErrUnstarted = errors.New("the cluster has yet to start since `spur recover` or `spur move`, so the backup stays as it was; start it, and run this again")
	errTwoCopies = errors.New("two copies of the cluster have written to this store, so a backup might be of either; " +
		"docs/recovery.md says how to end one")
)

// foldCurrent returns the history in the source, and whether that is proved to have every write that was answered before the backup began.
//
// Nothing that lies in a store can prove that, since it would still lie there after the cluster had gone on with a copy.
// The proof must come from the cluster: either its leader is seen to extend this archive, or its etcd ends where the archive does.
func (c *copier) foldCurrent(ctx context.Context) (h *history, proved bool, err error) {
	s := &source{store: c.From, work: c.Work}
	if err := s.list(ctx, c.cluster); err != nil {
		return nil, false, err
	}
	if s.listing.Newest().Kind != archive.Backup && !s.endsWithin(ctx, c.StoppedLog) {
		proved, err = s.listOnceCurrent(ctx, c.cluster)
		if err != nil {
			return nil, false, err
		}
	}
	if s.listing.Newest().Kind == archive.Seed && !c.Restore {
		return nil, false, ErrUnstarted
	}
	c.archive = s.listing
	h, err = s.foldForBackup(ctx)
	if err != nil {
		return nil, false, err
	}
	return h, proved || endsAt(c.StoppedLog, h.Position()), nil
}

// endsWithin reports whether the archive's last entry is one of a stopped etcd's, so that no leader will extend it. That etcd may be another cluster's.
func (s *source) endsWithin(ctx context.Context, stopped []log.Entry) bool {
	if len(stopped) == 0 {
		return false
	}
	tail, err := archive.ReadNewest(ctx, s.store, s.listing)
	if err != nil || len(tail.Payloads) == 0 {
		return false
	}
	last := archive.Entries(tail)[len(tail.Payloads)-1]
	return slices.ContainsFunc(stopped, func(entry log.Entry) bool { return entry.Position == last.Position })
}

// endsAt reports whether a stopped etcd has an entry, and was offered no write and no other store after it.
func endsAt(proposed []log.Entry, end log.Position) (found bool) {
	for _, entry := range proposed {
		found = found || entry.Position == end
		if entry.Epoch <= end.Epoch {
			continue
		}
		batch := &wire.Batch{}
		err := batch.UnmarshalVT(entry.Payload)
		if err != nil || len(batch.Commands) > 0 || batch.StoreMarker != nil {
			return false
		}
	}
	return found
}

func (s *source) list(ctx context.Context, cluster string) error {
	listing, err := archive.List(ctx, s.store)
	s.listing = listing.Of(cluster)
	return err
}

// listOnceCurrent lists the archive again until it holds every write that was answered before
// the last listing. It reports false if the archive stands still.
func (s *source) listOnceCurrent(ctx context.Context, cluster string) (proved bool, _ error) {
	first := s.listing.Newest().Last
	found, reached, grew := first, first, time.Now()
	for time.Since(grew) <= leaderWait {
		if !wait.Sleep(ctx, listEvery) {
			return false, ctx.Err()
		}
		if err := s.list(ctx, cluster); err != nil {
			return false, err
		}
		newest := s.listing.Newest()
		if newest.Last > reached {
			reached, grew = newest.Last, time.Now()
		}
		// The first growth proves nothing, since the listing before it may be of an endpoint with an empty or old bucket.
		if found == first {
			found = reached
		}
		fresh := s.listing.Where(func(o archive.Object) bool {
			return o.Last > found && o.Writer == newest.Writer && o.Kind == archive.Open
		})
		if countSuccessive(fresh) >= provingObjects {
			return true, nil
		}
	}
	return false, nil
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

func (s *source) checkOneHistory(v *state.View) error {
	for _, o := range s.listing {
		// A leader that is catching up may have yet to store an entry of its own.
		if o.Last <= v.Meta().Epoch && o.Kind != archive.Partial && v.Lineage.Contradicts(o) {
			return errTwoCopies
		}
	}
	return nil
}

func (s *source) checkFolded(v *state.View) error {
	if err := s.checkOneHistory(v); err != nil {
		return err
	}
	// Each increment of a backup ends a whole state. If one is lost, the state before it is the best that there is.
	listing := basesOf(s.listing)
	reached, newest := v.Meta().Epoch, listing.Newest()
	// The newest object has no overlap yet, so only the one before it must be reached.
	older := listing.Where(func(o archive.Object) bool { return o.Last < newest.Last })
	if reached < older.Newest().Last || reached < newest.Last && newest.Kind.Final() {
		return s.catalogDamage(fmt.Errorf("the store's copy of the log can't be followed past epoch %d", reached))
	}
	return nil
}
