package ingest

import (
	"context"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/panics"
)

const (
	// The interval between groups is twice the time of a write, within these bounds. That holds a busy
	// gateway to 25 groups a second, and to 7 if the store is as slow as Garage. Each is two objects to write and delete.
	leastInterval = 40 * time.Millisecond
	mostInterval  = 150 * time.Millisecond
	// The groups of all packers together are clusterInterval apart, unless they fill sooner. But none waits for over mostClusterInterval.
	clusterInterval, mostClusterInterval = 10 * time.Millisecond, 600 * time.Millisecond
	// An import's bytes leave a store less time for requests. So each packerBytes a second beyond what leastPackers take adds importInterval.
	importInterval = 25 * time.Millisecond
	// Groups of under fullMembers are smallInterval apart on average, after the first smallBurst, so that light traffic makes few objects too.
	fullMembers   = 16
	smallInterval = 250 * time.Millisecond
	smallBurst    = 16
	// groupBytes closes a group early. By then a write's cost is in its bytes.
	groupBytes = 16 << 20
	// groupWrites bounds the groups being stored. A slow store then gets larger groups, not more requests.
	groupWrites = 4
	// peakMemory is how long a peak of concurrent pushes is remembered. Until then, later
	// pushes wait for others to join their group.
	peakMemory = time.Second
)

// grouper lets concurrent small pushes share their objects.
//
// A group is stored an interval after the one before it, or as soon as waiting
// can gain nothing: when it has as many members as there have lately been pushes
// in progress at once. So a lone push never waits, nor does a client that sends
// one after another, while a stream from many clients makes few writes.
type grouper struct {
	store func(context.Context, []*part) error
	// leastInterval is that of packers.
	leastInterval func() time.Duration

	mu   sync.Mutex
	open *group
	// due holds the groups that wait for one of groupWrites, oldest first. The last may still be open.
	due     []*group
	writing int
	// closed is when the last group was, and lastWrite how long the last one took to store.
	closed    time.Time
	lastWrite time.Duration
	// nextSmall is when a small group may next be stored. It lies in the past while they are few.
	nextSmall time.Time
	// active counts pushes between add and leave. peak is its recent maximum, last reached at peakAt.
	active, peak int
	peakAt       time.Time
}

type group struct {
	parts []*part
	bytes int
	isDue bool
	// err is set before stored is closed.
	stored chan struct{}
	err    error
}

// await returns once the group is stored.
func (g *group) await(ctx context.Context) error {
	select {
	case <-g.stored:
		return g.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (g *grouper) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.active--
}

// add returns the group that p has joined. The caller must call leave when its push has ended.
func (g *grouper) add(p *part) *group {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	g.active++
	if g.active >= g.peak || now.Sub(g.peakAt) > peakMemory {
		g.peak, g.peakAt = g.active, now
	}
	if g.open == nil {
		g.open = &group{stored: make(chan struct{})}
	}
	joined := g.open
	joined.parts, joined.bytes = append(joined.parts, p), joined.bytes+p.size()

	wait := g.closed.Add(max(groupInterval(g.lastWrite), g.leastInterval())).Sub(now)
	if len(joined.parts) < fullMembers {
		wait = max(wait, g.nextSmall.Sub(now))
	}
	if wait <= 0 || len(joined.parts) >= g.peak || joined.bytes >= groupBytes {
		g.close(joined)
	} else if len(joined.parts) == 1 || len(joined.parts) == fullMembers {
		time.AfterFunc(wait, func() {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.close(joined)
		})
	}
	return joined
}

func groupInterval(write time.Duration) time.Duration {
	return min(max(2*write, leastInterval), mostInterval)
}

// countSmall notes a small group for which others might have come. The caller holds mu.
func (g *grouper) countSmall(now time.Time) {
	wait := min(max(g.nextSmall.Sub(now), -smallBurst*smallInterval), 0)
	g.nextSmall = now.Add(wait + smallInterval)
}

// close queues a group for storing. It takes more members while it waits, until it is full. The caller holds mu.
func (g *grouper) close(ready *group) {
	if !ready.isDue {
		ready.isDue = true
		g.due = append(g.due, ready)
	}
	if g.open == ready && ready.bytes >= groupBytes {
		g.open = nil
	}
	g.write()
}

// write starts storing the oldest due group, if there is room. The caller holds mu.
func (g *grouper) write() {
	if len(g.due) == 0 || g.writing == groupWrites {
		return
	}
	next := g.due[0]
	g.due, g.writing, g.closed = g.due[1:], g.writing+1, time.Now()
	if g.open == next {
		g.open = nil
	}
	if len(next.parts) < min(fullMembers, g.peak) {
		g.countSmall(g.closed)
	}
	go func() {
		began := time.Now()
		// No member's context applies, since one that leaves must not fail the others. store has its own timeout.
		next.err = panics.Catch(func() error { return g.store(context.Background(), next.parts) })
		close(next.stored)
		g.mu.Lock()
		defer g.mu.Unlock()
		g.writing--
		g.lastWrite = time.Since(began)
		g.write()
	}()
}
