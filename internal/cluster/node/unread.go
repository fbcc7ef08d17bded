package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/store/objstore"
)

// unreadAttempts keeps two failures that are far apart from passing for a lasting one.
const unreadAttempts = 3

// impatientStore is the store as a restore sees it. It calls an object absent once the store has failed to give it for
// unreadSureAfter, while it took and gave others. Its shard can then be salvaged, and needn't stay missing for every repository.
//
// That deletes nothing. A salvage keeps the segments that it went without, and replicas go on asking for them: see contentHold.
type impatientStore struct {
	objstore.Store
	// probe returns nil if the store works.
	probe func(context.Context) error

	mu      sync.Mutex
	failing map[string]failureRun
}

// failureRun describes the reads of one object that have failed in a row.
type failureRun struct {
	since time.Time
	count int
}

func newImpatientStore(store objstore.Store, probe func(context.Context) error) *impatientStore {
	return &impatientStore{Store: store, probe: probe, failing: map[string]failureRun{}}
}

func (s *impatientStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, offset, length)
	if err == nil || objstore.IsDamage(err) {
		s.forget(name)
		return data, err
	}
	works := s.probe(ctx) == nil
	switch {
	case ctx.Err() != nil:
	case !works:
		s.forgetAll()
	case s.noteFailure(name):
		return nil, fmt.Errorf("the store keeps failing for %s alone (%v): %w", name, err, objstore.ErrNotFound) //nolint:errorlint // It must no longer pass for unread.
	}
	return nil, err
}

// noteFailure reports whether the object is given up.
func (s *impatientStore) noteFailure(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	run := s.failing[name]
	if run.count == 0 {
		run.since = time.Now()
	}
	run.count++
	s.failing[name] = run
	return run.count >= unreadAttempts && time.Since(run.since) >= unreadSureAfter
}

func (s *impatientStore) forget(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.failing, name)
}

func (s *impatientStore) forgetAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.failing)
}
