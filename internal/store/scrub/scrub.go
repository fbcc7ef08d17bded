// Package scrub spreads the checking of stored bytes over time, and tells a bad
// object from a store that is down.
package scrub

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/objstore"
)

const (
	// attempts and retryPause outlast a failover in the store.
	attempts   = 3
	retryPause = time.Second
	// leastSleep saves a timer for each of a million small objects.
	leastSleep = 10 * time.Millisecond
)

var (
	checked = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "spur_store_scrubbed_total", Help: "Objects and checkpoints' files that the scrub has read.",
	}, []string{"kind"})
	found = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "spur_store_damage_found_total", Help: "Objects and checkpoints' files found absent or corrupt, by the scrub or a reader.",
	}, []string{"kind"})
)

// Kind is what was read: a label of the metrics.
type Kind string

// The kinds.
const (
	Bundle     Kind = "bundle"
	Tree       Kind = "tree"
	Checkpoint Kind = "checkpoint"
	Archive    Kind = "archive"
)

func init() {
	// An alert on an increase misses a counter's first step unless it starts at zero.
	for _, kind := range []Kind{Bundle, Tree, Checkpoint, Archive} {
		found.WithLabelValues(string(kind))
	}
}

// Found counts and logs damage.
func Found(kind Kind, object string, cause error) {
	found.WithLabelValues(string(kind)).Inc()
	slog.Warn("found damage in the object store", "kind", kind, "object", object, "error", cause)
}

// Check runs read, and reports whether the object needs repair: if the store calls it
// damaged, or if it fails again and again while the store works, as a bad block does on
// Garage. Its error means that nothing is known.
func Check(ctx context.Context, store objstore.Store, cluster string, kind Kind, object string, read func() error) (bad bool, err error) {
	for attempt := 1; ; attempt++ {
		err := read()
		if err == nil {
			checked.WithLabelValues(string(kind)).Inc()
			return false, nil
		}
		if errors.Is(err, release.ErrTooNew) {
			return false, err
		}
		if objstore.IsDamage(err) || attempt == attempts {
			if down := objstore.Probe(ctx, store, cluster); down != nil {
				return false, down
			}
			Found(kind, object, err)
			return true, nil
		}
		if !wait.Sleep(ctx, retryPause) {
			return false, ctx.Err()
		}
	}
}

// Pacer spreads a known amount of work evenly over some time. It isn't safe for concurrent use.
type Pacer struct {
	perUnit float64 // nanoseconds
	due     time.Time
}

// NewPacer returns a Pacer under which so many units of work take so long.
func NewPacer(units uint64, over time.Duration) *Pacer {
	return &Pacer{perUnit: float64(over) / float64(max(units, 1)), due: time.Now()}
}

// Did waits for the rest of the time that some units of work may take. Work that
// has fallen behind doesn't hurry to make up for it.
func (p *Pacer) Did(ctx context.Context, units int) error {
	p.due = p.due.Add(time.Duration(p.perUnit * float64(units)))
	ahead := time.Until(p.due)
	if ahead < -leastSleep {
		p.due = time.Now()
	}
	if ahead >= leastSleep {
		wait.Sleep(ctx, ahead)
	}
	return ctx.Err()
}

// Passes begins a pass in each period until ctx ends. The first comes after a random
// delay, so that processes that start together don't read together. The delay is short,
// so that one that is often restarted still gets some reading done.
func Passes(ctx context.Context, period time.Duration, pass func()) {
	const longestDelay = 10 * time.Minute
	if period <= 0 {
		return
	}
	for delay := rand.N(min(period, longestDelay)); wait.Sleep(ctx, delay); {
		began := time.Now()
		pass()
		delay = period - time.Since(began)
	}
}
