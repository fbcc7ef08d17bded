package archive

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/store/objstore"
)

const (
	pinNotice NoticeKind = "pin"
	pinEvery             = 10 * time.Second
	// PinLife is how long a pin outlasts its holder. It also allows for clocks that differ.
	PinLife = 5 * time.Minute
	// PinLimit is the age of a state at which its pin lapses, however often that is renewed. So no holder can make a store keep more than a day's garbage.
	PinLimit = 24 * time.Hour
	// Unpinned is what PinnedFrom returns if nothing is pinned.
	Unpinned = math.MaxUint64
)

// Pin asks whoever collects a store to keep all that the state of some epoch needs, and all that later states do.
//
// A collector first reads its own state, and then looks for pins. A holder first posts its pin, and then picks a state that
// has every entry from before. So if the collector misses the pin, the holder's state is past all that the collector takes.
//
// A pin only delays deletes that the log has allowed. If clocks or a slow store make one lapse early, its holder fails, and no data is lost.
type Pin struct {
	subject atomic.Pointer[string]
	// Release ends the pin.
	Release func()
}

// NewPin pins the states from an epoch on, and renews that until Release.
func NewPin(ctx context.Context, store objstore.Store, cluster string, epoch uint64) (_ *Pin, err error) {
	p := &Pin{}
	p.Advance(epoch, time.Now())
	p.Release, err = pinNotice.Keep(ctx, store, cluster, pinEvery, func() string { return *p.subject.Load() })
	if err != nil {
		return nil, err
	}
	return p, nil
}

// Advance gives up the states before an epoch, whose entry was written at the given time.
func (p *Pin) Advance(epoch uint64, at time.Time) {
	p.subject.Store(new(fmt.Sprintf("%d-%d", epoch, at.Unix())))
}

// PinnedFrom returns the earliest epoch that is pinned in a store, or Unpinned. It removes the pins whose holders have gone.
func PinnedFrom(ctx context.Context, store objstore.Store, cluster string) (uint64, error) {
	notices, err := ListNotices(ctx, store, cluster)
	if err != nil {
		return 0, err
	}
	earliest := uint64(Unpinned)
	for _, notice := range notices {
		if notice.Kind != pinNotice {
			continue
		}
		if !notice.IsWithin(PinLife) {
			_ = store.Delete(ctx, notice.Name) // The next look tries again.
			continue
		}
		var epoch uint64
		var seconds int64
		_, err := fmt.Sscanf(notice.Subject, "%d-%d", &epoch, &seconds)
		if err == nil && time.Since(time.Unix(seconds, 0)).Abs() < PinLimit {
			earliest = min(earliest, epoch)
		}
	}
	return earliest, nil
}
