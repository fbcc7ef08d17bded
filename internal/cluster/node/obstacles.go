package node

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/scrub"
	"github.com/spur-search/spur/internal/wire"
)

// obstacle is something that keeps a replica from taking some pushes. The replica gets
// past it with a checkpoint of another replica, or when the log gives the pushes up.
type obstacle struct {
	pushes []*staging
	// noContent is set if the push was read, and names content that the replica lacks.
	noContent error
	// onlyUnread says that the last attempt ended with errOnlyUnread.
	onlyUnread atomic.Bool

	// Under obstacles.mu.
	since time.Time
	sure  bool
}

// unsettled returns the pushes that still have to be read.
func (o *obstacle) unsettled() (pushes []*wire.LostPush) {
	for _, s := range o.pushes {
		if !s.abandoned.Load() && s.lostAt.Load() == 0 {
			pushes = append(pushes, &wire.LostPush{Seq: s.push.Seq, Repo: s.push.Repo, Bundles: bundlesOf(s.push)})
		}
	}
	return pushes
}

func bundlesOf(push *wire.Push) (names []string) {
	for _, ref := range push.Bundles {
		names = append(names, ref.Object)
	}
	return names
}

// obstacles are those that a replica has met, and not yet got past. The zero value has none.
type obstacles struct {
	mu  sync.Mutex
	met map[*obstacle]bool
	// grew fires when one is met.
	grew wait.Signal
}

// noteRead takes the outcome of an attempt at the slice that an obstacle stands for.
func (set *obstacles) noteRead(o *obstacle, bundle string, outcome error) {
	onlyUnread := errors.Is(outcome, errOnlyUnread)
	if !onlyUnread && !errors.Is(outcome, errUnreadable) {
		set.forget(o)
		return
	}
	o.onlyUnread.Store(onlyUnread)
	if set.meet(o) {
		scrub.Found(scrub.Bundle, bundle, outcome)
	}
}

// meet notes that an obstacle is still there, and reports whether it is new.
func (set *obstacles) meet(o *obstacle) bool {
	set.mu.Lock()
	defer set.mu.Unlock()
	if set.met[o] {
		return false
	}
	if set.met == nil {
		set.met = map[*obstacle]bool{}
	}
	set.met[o], o.since, o.sure = true, time.Now(), false
	set.grew.Fire()
	return true
}

// forget is called when an obstacle is gone, or when a failure says nothing about it.
func (set *obstacles) forget(o *obstacle) {
	set.mu.Lock()
	defer set.mu.Unlock()
	delete(set.met, o)
}

func (set *obstacles) list() []*obstacle {
	set.mu.Lock()
	defer set.mu.Unlock()
	return slices.Collect(maps.Keys(set.met))
}

// unreadable returns the pushes that the replica is sure that it can't take.
func (set *obstacles) unreadable() (pushes []*wire.LostPush) {
	set.mu.Lock()
	defer set.mu.Unlock()
	for o := range set.met {
		if o.sure {
			pushes = append(pushes, o.unsettled()...)
		}
	}
	return pushes
}

// confirm becomes sure of the obstacles that have lasted, if the store works. If it doesn't, their time starts again.
func (set *obstacles) confirm(lasting []*obstacle, storeWorks bool, now time.Time) {
	set.mu.Lock()
	defer set.mu.Unlock()
	for _, o := range lasting {
		if !storeWorks {
			o.since = now
		}
		patience := sureAfter
		if o.onlyUnread.Load() {
			patience = unreadSureAfter
		}
		o.sure = o.noContent != nil || now.Sub(o.since) >= patience
	}
}
