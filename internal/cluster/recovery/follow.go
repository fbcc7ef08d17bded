package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/lineage"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// roundEvery is the least time between increments. A backup is behind by about that, and twice the time of a round's work.
	roundEvery = 5 * time.Second
	// mostRoundBytes of entries is a minute of the peak. A follower that is further behind catches up in such steps.
	mostRoundBytes = 32 << 20
	// mostIncrementBytes fits one object. If rounds fail for longer than that lasts, the next to succeed stores a base.
	mostIncrementBytes = 96 << 20
	// mostStuckRounds outlasts a listing that was incomplete, and a bad minute of the store.
	mostStuckRounds = 12
	// complainEvery spaces the warnings of a failure that lasts, and the cluster's notes of it.
	complainEvery = time.Minute
)

// errLostTrack means that a follower can't go on from what it knows of the two stores.
var errLostTrack = errors.New("the follower must compare the two stores again")

// follower keeps a backup current. It folds the source's archive as that grows, and works in rounds. Each round copies the objects that the
// new entries need, and then stores those entries in the target as an increment: a mark that continues the one before.
// So the target's newest state is always whole, and a round costs as much as the cluster has changed.
//
// The target may lose what it was given, so each round and each base looks again. See intact.go.
//
// Beside the rounds, it now and then stores a base, which is a backup like any other, and so prunes the target. See base.go.
type follower struct {
	*copier
	h *history
	// unmarked holds the entries that h has and the target lacks. It is dropped, and needsBase set, if it outgrows an increment.
	unmarked      []log.Entry
	unmarkedBytes int
	needsBase     bool
	// marked is the epoch of the last state that it has given the target, and probed the last object that it has looked for there.
	marked uint64
	probed string
	// stuckRounds counts those in a row in which the archive went on, and h couldn't.
	stuckRounds int
	bases       bases
}

// Follow makes a backup, passes that to whole, and then keeps it current until ctx ends. It outlasts failures of either store once the first
// backup is whole, and returns an error if it can't go on without an operator.
func Follow(ctx context.Context, config BackupConfig, whole func(*BackupResult)) error {
	config.follower = newFollowerID()
	for {
		err := followFromBackup(ctx, &config, whole)
		if ctx.Err() != nil {
			return nil //nolint:nilerr // It was told to stop.
		}
		if errors.Is(err, ErrUnstarted) {
			slog.Warn("waiting for the cluster to start after its recovery")
			continue // Each attempt has waited for a leader.
		}
		if !errors.Is(err, errLostTrack) {
			return err
		}
		slog.Warn("making a whole backup, to follow on from that", "reason", err)
		config.Verify = false
	}
}

func followFromBackup(ctx context.Context, config *BackupConfig, whole func(*BackupResult)) error {
	c, earlier, err := config.begin(ctx)
	if err != nil {
		return err
	}
	defer c.pin.release()
	withdraw, err := config.announceFollower(ctx, c.cluster)
	if err != nil {
		return err
	}
	defer withdraw()
	h, _, err := c.backUp(ctx, earlier)
	if err != nil {
		return err
	}
	defer h.close()
	whole(c.result())
	config.hasFilledTarget, c.hasFilledTarget = true, true
	f := &follower{copier: c, h: h, marked: h.epoch()}
	c.changes, c.Verify, c.progress.isOff, h.applied = newChanges(), false, true, f.noteEntry
	ctx, stop := context.WithCancel(ctx)
	defer f.bases.wait()
	defer stop()
	return f.run(ctx)
}

func (f *follower) run(ctx context.Context) error {
	complaints := rate.Sometimes{Interval: complainEvery}
	for pause := roundEvery; wait.Sleep(ctx, pause); {
		f.began = time.Now()
		isBehind, err := f.round(ctx)
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, errListingOutdated), errors.Is(err, ErrOvertaken):
			return fmt.Errorf("%w: %w", errLostTrack, err)
		case errors.Is(err, errLostTrack), errors.Is(err, errTaken), errors.Is(err, errRecovering), errors.Is(err, errTwoCopies):
			return err
		case err != nil:
			complaints.Do(func() {
				slog.Warn("the backup is falling behind", "error", ReportDamage(ctx, f.From, err))
				if len(f.unmarked) > 0 || f.needsBase { // Otherwise it is the source that stands still.
					f.dropLeftovers(ctx, f.h, err)
				}
			})
		}
		pause = roundEvery - time.Since(f.began)
		if isBehind && err == nil {
			pause = 0
		}
	}
	return ctx.Err()
}

// round reports whether it has left some of the archive to the next.
func (f *follower) round(ctx context.Context) (isBehind bool, err error) {
	if err := f.endBase(ctx); err != nil {
		return false, err
	}
	isBehind, err = f.readOn(ctx)
	if err != nil {
		return false, err
	}
	if len(f.unmarked) == 0 && !f.needsBase {
		return false, errors.New("the store's copy of the log stands still: the cluster has stopped, or has moved to another store")
	}
	if err := f.copyChanges(ctx); err != nil {
		return false, err
	}
	if err := f.mark(ctx); err != nil {
		return false, err
	}
	if _, err := f.storeStandIns(ctx, f.h); err != nil {
		return false, err
	}
	f.changes = newChanges()
	f.reportFlawed(ctx)
	if err := f.beginBaseIfDue(ctx); err != nil {
		return false, err
	}
	// A follower with no pin has said that its keys can't write there.
	if err := archive.WriteFollowerReceipt(ctx, f.From, f.cluster, f.h.asOf, f.To); err != nil && f.pin.isHeld() {
		return false, fmt.Errorf("the backup is current, but the cluster can't be told: %w", err)
	}
	return isBehind, nil
}

// readOn folds what the source's archive has gained.
func (f *follower) readOn(ctx context.Context) (isBehind bool, _ error) {
	s := &source{store: f.From}
	if err := s.list(ctx, f.cluster); err != nil {
		return false, err
	}
	if s.listing.Newest().Kind == archive.Seed {
		return false, ErrUnstarted
	}
	f.objectIfRolledBack(ctx, s.listing)
	from, limit := f.h.epoch(), f.unmarkedBytes+mostRoundBytes
	for _, o := range s.listing.Where(func(o archive.Object) bool { return o.Last > from }) {
		if f.unmarkedBytes >= limit {
			isBehind = true
			break
		}
		err := s.replayObject(ctx, f.h, o)
		if errors.Is(err, objstore.ErrUnread) {
			return false, err
		}
		if err != nil {
			return false, fmt.Errorf("%w: %w", errLostTrack, err)
		}
	}
	if f.needsBase || f.unmarkedBytes > mostIncrementBytes {
		f.unmarked, f.unmarkedBytes, f.needsBase = nil, 0, true
	}
	if f.h.epoch() == from && s.listing.Newest().Last > from {
		f.stuckRounds++
		return false, f.errStuck(s.listing.Newest())
	}
	f.stuckRounds = 0
	f.pin.advance(ctx, f.h)
	return isBehind, f.h.Read(s.checkOneHistory)
}

// objectIfRolledBack tells the cluster if its archive doesn't show the follower's last entry. The catalogs judge whether their log does too.
func (f *follower) objectIfRolledBack(ctx context.Context, listing archive.Listing) {
	meta := f.h.Meta()
	objection := archive.Objection{History: meta.Cluster.History(), Writer: archive.WriterOf(meta.Leader), Epoch: meta.Epoch}
	if len(listing) == 0 || listing.Ends()[objection.Writer] >= meta.Epoch {
		return
	}
	if err := archive.WriteObjection(ctx, f.From, f.cluster, objection); err != nil {
		slog.Warn("the store's copy of the log lacks entries that it once had, and the cluster can't be told", "error", err)
	}
}

// errStuck is for an archive whose next entries are lost or trimmed, or that a recovery has continued.
func (f *follower) errStuck(newest archive.Object) error {
	err := fmt.Errorf("the store's copy of the log can't be followed past epoch %d", f.h.epoch())
	if f.stuckRounds >= mostStuckRounds || newest.Last >= f.h.epoch()+wire.GenerationGap {
		return fmt.Errorf("%w: %w", errLostTrack, err)
	}
	return err
}

// noteEntry takes each entry that h has applied.
func (f *follower) noteEntry(entry log.Entry) error {
	f.unmarked, f.unmarkedBytes = append(f.unmarked, entry), f.unmarkedBytes+len(entry.Payload)
	batch := &wire.Batch{}
	if err := batch.UnmarshalVT(entry.Payload); err != nil {
		return err
	}
	return f.h.Read(func(v *state.View) error {
		for _, cmd := range batch.Commands {
			f.changes.note(v, cmd)
		}
		return nil
	})
}

// copyChanges gives the target all that h needs. What the source lacks stays among the changes, until the cluster has repaired it or does without it.
func (f *follower) copyChanges(ctx context.Context) error {
	f.reliedOn = nameSet{}
	_, err := f.copyState(ctx, f.h)
	if err := cmp.Or(err, f.held.spoilt.save(ctx)); err != nil {
		return err
	}
	if len(f.lacks.causes) > 0 {
		return f.errLacking()
	}
	_, err = f.storeStandIns(ctx, f.h) // As in copyAndGuard.
	return err
}

// mark makes h the target's newest state. From here on a restore has it.
func (f *follower) mark(ctx context.Context) error {
	if err := f.checkIntact(ctx); err != nil {
		return err
	}
	if f.needsBase {
		if err := f.storeBaseNow(ctx); err != nil {
			return err
		}
		f.needsBase, f.marked = false, f.h.epoch()
		return nil
	}
	increment := archive.NewTail(f.h.Meta().Cluster, f.unmarked)
	increment.TimeMs, increment.Leader = f.h.asOf.UnixMilli(), lineage.RecordedLeader(f.h.Meta())
	if err := f.storeMark(ctx, increment); err != nil {
		return err
	}
	f.unmarked, f.unmarkedBytes, f.marked = nil, 0, f.h.epoch()
	return nil
}
