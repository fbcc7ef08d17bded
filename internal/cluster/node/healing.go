package node

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// Lost content is looked for about every healEvery after a loss or a start, and then ever more rarely, as refills are tried.
	healEvery        = 5 * time.Second
	longestHealPause = 10 * time.Minute
)

// contentHold is a replica's part in the rule that a shard with a damaged repository deletes nothing that may heal it.
//
// A merge drops content that has no location. That is safe only while the replica has all the locations that the log
// implies. It lacks some if it has gone on without a push, or if its folder comes from a salvage or from a replica that did so.
// Which content those stood for can't be known, since whatever would tell may be unreadable too. So the replica keeps all of it,
// and a refill, which pushes a damaged repository again from its tree, finds what it needs by blob id.
//
// Nothing about this is stored, so no restore, salvage or crash can forget it. Every replica begins with its content held, and holds
// it again before it goes on without a push. Only the catalog ends that, by saying that the shard isn't healing. The replica then first applies
// the log up to that answer, so every push that has healed a repository, or that named a damaged one's content, has its locations.
//
// The same goes for the store. A checkpoint that the replica didn't make itself may have content that the replica never
// had, as in a segment that was absent when it was restored. So it names those segments in each checkpoint that it commits, and the catalog
// keeps them. Whenever the store gives one, the replica puts it among what it has rescued, where refills look too.
//
// If the damage lasts, the hold narrows: see narrow.go.
type contentHold struct {
	mu sync.Mutex
	// release is nil while merges may drop content.
	release func()
	// calls counts those of holdContent, so that no answer from before the last one ends the hold.
	calls int
	// needless is nil unless the hold has narrowed. It then names the segments that needn't be kept.
	needless map[string]bool
}

// holdContent keeps all the replica's content, until no repository can need more than its locations say.
func (r *replica) holdContent() {
	r.hold.mu.Lock()
	defer r.hold.mu.Unlock()
	r.hold.calls++
	switch {
	case r.hold.release == nil:
		r.hold.release = r.engine.Retention.HoldContent()
		r.life.tasks.Go(r.heal)
	case r.hold.needless != nil:
		r.hold.replace(r.engine.Retention.HoldContent())
		r.hold.needless = nil
	}
}

// replace takes a hold that has begun, so that there is no moment without one. The caller holds mu.
func (h *contentHold) replace(release func()) {
	h.release()
	h.release = release
}

// needlessFiles names the segments that a narrowing has found to heal nothing.
func (h *contentHold) needlessFiles() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.needless))
}

func (h *contentHold) isHeld() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.release != nil
}

func (h *contentHold) callsSoFar() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.calls
}

// end reports false, and goes on holding, if there have been more calls than these.
func (h *contentHold) end(calls int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.calls > calls {
		return false
	}
	h.release()
	h.release, h.needless = nil, nil
	return true
}

// heal fetches the shard's kept files for as long as it is healing, and then ends the hold.
func (r *replica) heal() {
	// The folder may have staged pushes before it was opened. It shows only now whether they can be read again.
	if r.position.moved.Until(r.life.ctx, func() bool { return r.position.applied.Load() >= r.position.firstHead && !r.hasOlderPushPending() }) != nil {
		return
	}
	var due healSchedule
	var narrowing narrower
	fetched := map[string]bool{}
	for {
		calls := r.hold.callsSoFar()
		log, err := r.host.checkpoints(r.life.ctx)
		switch {
		case err != nil: // The status and its alerts tell of a catalog that doesn't answer.
		case !log.Healing:
			if r.position.moved.Until(r.life.ctx, func() bool { return r.position.applied.Load() >= log.Head }) != nil || r.hold.end(calls) {
				return
			}
		case log.AnyDamaged && due.isDue(log.LastLoss):
			r.life.attempt("repair", func() error { return r.fetchKept(log.KeptFiles, fetched) })
			due.postpone()
		}
		if log.GetHealing() && log.DamageIsOld {
			r.life.attempt("repair", func() error { return r.narrowIfDue(&narrowing) })
		}
		if !wait.Sleep(r.life.ctx, jitter(min(healEvery, r.feed.CheckpointEvery))) {
			return
		}
	}
}

func (r *replica) hasOlderPushPending() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.pending {
		if s.mayBeOnDisk {
			return true
		}
	}
	return false
}

// fetchKept rescues those of some files that the store gives. It passes over the ids in fetched, and adds to them.
func (r *replica) fetchKept(files []*wire.CheckpointFile, fetched map[string]bool) error {
	folder := aside.Rescued(r.host.dir)
	needless := r.hold.needlessFiles()
	for _, file := range files {
		if slices.Contains(needless, file.Name) {
			delete(fetched, file.ID()) // It was removed, and a whole hold would want it again.
			continue
		}
		if fetched[file.ID()] {
			continue
		}
		if err := durable.MkdirAll(folder); err != nil {
			return err
		}
		had, err := checkpoint.Fetch(r.life.ctx, r.feed.Store, file, folder)
		if err != nil {
			return err
		}
		if had {
			slog.Info("fetched a segment that may have lost content", "shard", r.number, "file", file.Name)
			fetched[file.ID()] = true
		}
	}
	return nil
}

// filesToKeep returns CommitCheckpoint.keep for a healing shard's next checkpoint, which has the files saved. That
// has all the needed content of the checkpoints own, which the same replica made. So the list doesn't grow with its merges.
func filesToKeep(log *wire.GetCheckpointsResponse, saved, own []string, needless ...string) (ids []string) {
	for _, file := range log.KeptFiles {
		if !slices.Contains(needless, file.Name) {
			ids = append(ids, file.ID())
		}
	}
	for _, c := range log.List {
		if slices.Contains(own, c.Id) {
			continue
		}
		for _, file := range c.Files {
			if shard.HasContent(file.Name) && !slices.Contains(saved, file.Name) {
				ids = append(ids, file.ID())
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// healSchedule says when to look for lost content again. The zero value is due.
type healSchedule struct {
	lastLoss    uint64
	first, next time.Time
}

// isDue takes the log's last loss. A new one starts the schedule again.
func (s *healSchedule) isDue(lastLoss uint64) bool {
	if lastLoss != s.lastLoss {
		*s = healSchedule{lastLoss: lastLoss, first: time.Now()}
	}
	return !time.Now().Before(s.next)
}

func (s *healSchedule) postpone() {
	s.next = time.Now().Add(min(time.Since(s.first)/2, longestHealPause))
}
