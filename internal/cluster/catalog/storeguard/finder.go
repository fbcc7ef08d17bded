package storeguard

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// FindsAtOnce lets the largest push or checkpoint pass in a second or two.
	FindsAtOnce = 32
	// StoreSilence is how long the leader waits for any one answer of its store. It outlasts an attempt on S3, and the relief of a leader that is cut off.
	StoreSilence = 14 * time.Second
)

var errSlowStore = api.Errorf(wire.CodeSlowStore, "Try again later.", "the object store is too slow: the catalogs' leader has waited %v for it", StoreSilence)

// errReadingCopy has the code of the error that it replaces, which tells the caller whether to go on.
func errReadingCopy(code string) error {
	return api.Errorf(code, "Try again later.", "the object store has been moved, and the catalogs' leader takes no pushes until it has read all of the copy")
}

// Finder looks for each object in the leader's own store before the log names it, and makes sure that this store is still
// the cluster's. A marker can't show that an upload reached the cluster's store, since a fresh copy has the marker too.
// It is safe for concurrent use.
type Finder struct {
	guard          *Guard
	checks         checks
	identityChecks *rate.Limiter
}

// NewFinder returns the Finder of a Guard's store.
func NewFinder(guard *Guard) *Finder {
	return &Finder{guard: guard, checks: checks{byID: map[string]*check{}}, identityChecks: rate.NewLimiter(rate.Every(identityCheckPace), identityCheckBurst)}
}

// CheckOwn fails unless the store has the objects that the leader itself has uploaded for a command.
func (f *Finder) CheckOwn(ctx context.Context, cmd *wire.Command) error {
	return f.findNewObjects(ctx, cmd, f.Find)
}

// CheckUploaded fails unless the store has the objects that another process has uploaded for a command.
func (f *Finder) CheckUploaded(ctx context.Context, cmd *wire.Command) error {
	if cmd.Store == nil {
		return nil
	}
	err := f.findNewObjects(ctx, cmd, func(ctx context.Context, objects []string) error {
		// The pushes of a group name the same objects, and so share one check.
		return f.checks.await(ctx, f.guard.Follower.Context(), strings.Join(objects, " "), func(ctx context.Context) error { return f.keepFinding(ctx, objects) })
	})
	// A leader that can't write the log would renew its caller's time for ever, with one check after another.
	if errors.Is(err, errStillChecking) && f.guard.LogIsStill() {
		return follower.ErrNotLeader
	}
	if errors.Is(err, errStillChecking) && f.guard.readsCopy.Load() {
		return errReadingCopy(wire.CodeStillChecking)
	}
	return err
}

func (f *Finder) findNewObjects(ctx context.Context, cmd *wire.Command, find func(context.Context, []string) error) error {
	var objects []string
	if err := f.guard.Follower.Read(func(v *state.View) error {
		objects = v.Objects.NewObjects(cmd)
		return nil
	}); err != nil || len(objects) == 0 {
		return err
	}
	if err := find(ctx, objects); err != nil {
		return err
	}
	if last := lastObjects(cmd.GetAccept(), objects); len(last) > 0 {
		f.guard.seen.pushed.Store(&last)
	}
	return nil
}

// keepFinding gives a store that fails as long as one that is silent. The caller would try for ever, since each slow attempt renews its time.
func (f *Finder) keepFinding(ctx context.Context, objects []string) error {
	retrying, cancel := context.WithTimeout(ctx, StoreSilence)
	defer cancel()
	err := f.Find(ctx, objects)
	for !rpc.IsFinal(err) && f.guard.Leads() && ctx.Err() == nil {
		if retrying.Err() != nil {
			return api.Errorf(wire.CodeSlowStore, "Try again later.", "%v", err)
		}
		if !wait.Sleep(retrying, retryPause) {
			continue
		}
		// An attempt that was cut short says less than the one before.
		if again := f.Find(retrying, objects); again == nil || retrying.Err() == nil {
			err = again
		}
	}
	return err
}

// Find fails unless this replica leads, and the cluster's store has all of some objects.
func (f *Finder) Find(ctx context.Context, objects []string) error {
	if err := f.awaitOwnStore(ctx); err != nil {
		return err
	}
	err := f.findInOwnStore(ctx, objects)
	switch {
	case err == nil, errors.Is(err, errSlowStore):
		return err
	case errors.Is(err, objstore.ErrNotFound):
		return api.Errorf(wire.CodeNotStored, "Give every process the same --store.", "the store of the catalogs' leader lacks what was just stored: %v", err)
	}
	return rpc.Unavailable("the catalogs' leader can't read the object store: %v", err)
}

// awaitOwnStore waits until the leader has checked its own store in this term, and no longer holds commands back for the archive.
func (f *Finder) awaitOwnStore(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, StoreSilence, errSlowStore)
	defer cancel()
	err := f.guard.Follower.Until(ctx, func() bool {
		return !f.guard.Leads() || f.guard.current.Load() == f.guard.TermStart() && !f.guard.AwaitsArchive()
	})
	if err != nil && f.guard.readsCopy.Load() {
		return errReadingCopy(wire.CodeSlowStore)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if !f.guard.Leads() {
		return follower.ErrNotLeader
	}
	return nil
}
