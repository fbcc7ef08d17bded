package mirror

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/spur-search/spur/api"
)

// confirmPusherEnded fails if another sync pushed a repository, and may still mirror it. Its token may see more than this one's.
func (m *Mirror) confirmPusherEnded(ctx context.Context, origin api.Origin) error {
	if origin.Sync == "" || slices.Contains(m.sourceIDs, origin.Sync) {
		return nil
	}
	for other, err := range m.config.Client.Syncs(ctx) {
		if err != nil {
			return err
		}
		isFresh := time.Since(other.LastReport).Seconds() < other.StaleAfterSeconds
		if other.Name == origin.Sync+origin.Runner && isFresh && !m.hasReplaced(other.Source) {
			return fmt.Errorf("it stays, since the sync of %s pushed it; if that has ended, run 'spur mirror retire %s'", other.Source, other.Name)
		}
	}
	return nil
}

// hasReplaced reports a source that was once mirrored with this data folder, and isn't now.
func (m *Mirror) hasReplaced(label string) bool {
	lock := flock.New(m.config.dirOf(label)+lockSuffix, flock.SetFlag(os.O_RDONLY))
	isFree, err := lock.TryRLock()
	_ = lock.Close() // The lock goes with the process anyway.
	return isFree && err == nil
}
