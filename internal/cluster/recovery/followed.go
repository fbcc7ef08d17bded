package recovery

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// A follower keeps a notice in its destination, by which other runs and recoveries refuse early, and with a clear reason.
// No data rests on it: a follower that was only paused finds their marks or markers before it removes anything.

const (
	followerNotice archive.NoticeKind = "follower"
	followerEvery                     = 4 * time.Second
	// followerSilence is how long a notice must go unrenewed before its follower is taken for dead.
	followerSilence = 10 * time.Second
)

var (
	// ErrFollowed refuses to write to a backup while another process follows a cluster into it.
	ErrFollowed   = errors.New("`spur backup --follow` is running on this backup, and its cluster may be too; stop that first")
	errRecovering = errors.New("`spur recover` has begun to make the destination a cluster's store, so nothing is removed from it; " +
		"finish that recovery, and give an empty folder or bucket")
)

func newFollowerID() string { return rand.Text()[:10] }

func (c BackupConfig) announceFollower(ctx context.Context, cluster string) (withdraw func(), _ error) {
	return followerNotice.Keep(ctx, c.To, cluster, followerEvery, func() string { return c.follower })
}

// checkUnfollowed returns ErrFollowed if any follower but own renews its notice in a backup.
func checkUnfollowed(ctx context.Context, backup objstore.Store, cluster, own string) error {
	others := func() ([]archive.Notice, error) {
		notices, err := archive.ListNotices(ctx, backup, cluster)
		return slices.DeleteFunc(notices, func(n archive.Notice) bool {
			return n.Kind != followerNotice || n.Subject == own || !n.IsWithin(archive.PinLife)
		}), err
	}
	first, err := others()
	if err != nil || len(first) == 0 {
		return err
	}
	for began := time.Now(); time.Since(began) < followerSilence; {
		if !wait.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
		now, err := others()
		if err != nil {
			return err
		}
		if slices.ContainsFunc(now, func(n archive.Notice) bool { return !slices.Contains(first, n) }) {
			return ErrFollowed
		}
	}
	return nil
}

// checkNotRecovering comes between a run's mark and its deletes. A recovery stores its marker, and then looks for new marks. So one of them sees the other.
func (c *copier) checkNotRecovering(ctx context.Context) error {
	if c.Restore || c.moves {
		return nil // The markers are those of its own earlier attempt.
	}
	found, err := archive.ListMarkers(ctx, c.To, c.cluster, nil)
	if err == nil && len(found.Others) > 0 {
		return errRecovering
	}
	return err
}
