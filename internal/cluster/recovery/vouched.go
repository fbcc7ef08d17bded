package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// A name in the target is no proof of a copy: a write that fails may leave one, and its run may be killed before it can say so.
// So a run counts an object as copied only if it or an unfinished run has read it there, or if the last complete run vouched for it. A run
// vouches for what its state needs, except for what it notes as spoilt.

// nameSet keeps hashes, since there may be 100 million names. The zero value is empty, and it is safe for concurrent use.
type nameSet struct {
	mu     sync.Mutex
	hashes map[uint64]struct{}
}

func setOf(names []string) *nameSet {
	set := &nameSet{}
	for _, name := range names {
		set.add(name)
	}
	return set
}

func (s *nameSet) add(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hashes == nil {
		s.hashes = map[uint64]struct{}{}
	}
	s.hashes[xxhash.Sum64String(name)] = struct{}{}
}

func (s *nameSet) remove(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.hashes, xxhash.Sum64String(name))
}

func (s *nameSet) has(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, has := s.hashes[xxhash.Sum64String(name)]
	return has
}

// loadVouched reads the state that the newest of the target's marks names. If that can't be had, it vouches for nothing.
func (c *copier) loadVouched(ctx context.Context, marks archive.Listing) error {
	last := marks.Newest().Last
	if last == 0 {
		return nil
	}
	s := &source{store: c.To, work: c.Work, listing: marksOfState(marks, last)}
	h, err := s.fromStore(ctx)
	if h == nil {
		c.Verify = true // So the catalog's checkpoints are stored anew too.
		return err
	}
	defer h.close()
	return h.Read(func(v *state.View) error {
		for name := range heldObjects(ctx, v) {
			c.held.vouched.add(name)
		}
		return ctx.Err()
	})
}

// readingBack is a store whose writes succeed only once it has given the same bytes back.
type readingBack struct{ objstore.Store }

func (s readingBack) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	name, err := s.Store.Put(ctx, cluster, kind, begun, data)
	if err != nil {
		return "", err
	}
	return name, s.compare(ctx, name, data)
}

func (s readingBack) PutAs(ctx context.Context, name string, data []byte) error {
	if err := s.Store.PutAs(ctx, name, data); err != nil {
		return err
	}
	return s.compare(ctx, name, data)
}

// compare returns no error that passes for damage, which would be taken for the source's.
func (s readingBack) compare(ctx context.Context, name string, sent []byte) error {
	got, err := s.Get(ctx, name, 0, -1)
	if objstore.IsDamage(err) || err == nil && !bytes.Equal(got, sent) {
		return fmt.Errorf("%w: %s", errNotGivenBack, name)
	}
	return err
}

var errNotGivenBack = errors.New("the destination doesn't give back an object as it took it")
