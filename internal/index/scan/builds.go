package scan

import (
	"sync"
	"sync/atomic"

	"github.com/spur-search/spur/internal/base/lru"
)

// A build of under cheapBuild nanoseconds, for a caller with fewLists, isn't kept. Each push makes a run
// that lasts for moments, and most callers have nothing in it, so those would soon be all that the cache held.
const cheapBuild, fewLists = 10_000, 32

// builder makes something in short steps.
type builder interface {
	// Bytes is about the memory that it takes so far.
	Bytes() int
}

// builds keeps builders, finished or not. All requests that need one take turns at its steps, so
// none repeats another's work or waits for more than a step, and a deadline loses nothing.
type builds[B builder] struct {
	// adding makes one builder the only one of its key.
	adding sync.Mutex
	kept   *lru.Cache[sightKey, *build[B]]
	limit  int
}

type build[B builder] struct {
	stepping sync.Mutex
	done     atomic.Bool
	builder  B
}

func newBuilds[B builder](limit int) *builds[B] {
	return &builds[B]{kept: lru.New[sightKey, *build[B]](limit), limit: limit}
}

// finish returns a key's builder once it is done. It is not ok if the request must stop first.
// A step returns its work in nanoseconds.
func (all *builds[B]) finish(r *request, key sightKey, start func() B, step func(B) (work int, done bool)) (_ B, ok bool) {
	b, isKept := all.kept.Get(key)
	if !isKept {
		b = &build[B]{builder: start()}
		work, done := step(b.builder)
		r.spend(work)
		if done && work < cheapBuild && r.run.Ranker.Lists.GetCardinality() <= fewLists {
			return b.builder, r.err == nil
		}
		b.done.Store(done)
		b = all.share(key, b)
	}
	for !b.done.Load() {
		// The request yields only between steps, or others would wait for its next turn.
		if r.err == nil {
			r.pause()
		}
		if r.err != nil {
			return b.builder, false
		}
		r.spend(all.takeStep(key, b, step))
	}
	return b.builder, r.err == nil
}

// share keeps a build that has begun, and returns it, or the one that another request has kept meanwhile.
func (all *builds[B]) share(key sightKey, begun *build[B]) *build[B] {
	all.adding.Lock()
	defer all.adding.Unlock()
	if other, ok := all.kept.Get(key); ok {
		return other
	}
	all.kept.Add(key, begun, keptSize(begun.builder.Bytes()+len(key.lists), all.limit))
	return begun
}

func (all *builds[B]) takeStep(key sightKey, b *build[B], step func(B) (work int, done bool)) (work int) {
	b.stepping.Lock()
	defer b.stepping.Unlock()
	if b.done.Load() {
		return 0
	}
	work, done := step(b.builder)
	all.kept.Add(key, b, keptSize(b.builder.Bytes()+len(key.lists), all.limit))
	b.done.Store(done)
	return work
}

// keptSize is what a cache is told of an entry. It would refuse a huge one, which every search would then have to build.
func keptSize(bytes, limit int) int { return min(bytes, limit/2-1<<10) }
