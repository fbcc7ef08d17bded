// Package memstore is an objstore.Store in memory, for tests.
package memstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/store/objstore"
)

// Store implements objstore.Store.
type Store struct {
	mu      sync.Mutex
	objects map[string][]byte
}

// New returns an empty store.
func New() *Store { return &Store{objects: map[string][]byte{}} }

// Put stores a copy of data.
func (s *Store) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	name := objstore.NewName(cluster, kind, begun)
	if err := errors.Join(ctx.Err(), objstore.CheckPut(name, data)); err != nil {
		return "", err
	}
	s.Plant(name, data)
	return name, nil
}

// PutAs stores a copy of data under the given name.
func (s *Store) PutAs(ctx context.Context, name string, data []byte) error {
	if err := errors.Join(ctx.Err(), objstore.CheckPut(name, data)); err != nil {
		return err
	}
	s.Plant(name, data)
	return nil
}

// Plant sets an object's bytes, which lets a test place a fixture or damage.
func (s *Store) Plant(name string, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects[name] = slices.Clone(data)
}

// Get returns a copy of the range.
func (s *Store) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	data, ok := s.objects[name]
	if !ok {
		return nil, fmt.Errorf("%s: %w", name, objstore.ErrNotFound)
	}
	length, err := objstore.RangeLength(name, int64(len(data)), offset, length)
	if err != nil {
		return nil, err
	}
	return slices.Clone(data[offset : offset+length]), nil
}

// Delete removes the object.
func (s *Store) Delete(ctx context.Context, name string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.objects, name)
	return nil
}

// List goes in sorted order.
func (s *Store) List(ctx context.Context, each func(name string) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	for _, name := range s.Names() {
		if err := each(name); err != nil {
			return err
		}
	}
	return nil
}

// ListArchive goes in sorted order.
func (s *Store) ListArchive(ctx context.Context, each func(name string) error) error {
	return s.List(ctx, func(name string) error {
		if !objstore.InArchive(name) {
			return nil
		}
		return each(name)
	})
}

// Names returns all names, sorted.
func (s *Store) Names() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.objects))
}
