// Package memstore is an objstore.Store in memory, for tests.
package memstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spur-search/spur/internal/store/objstore"
)

// Store implements objstore.Store.
type Store struct {
	mu      sync.Mutex
	objects map[string]object
}

type object struct {
	data  []byte
	stamp int64
}

// planted counts the objects of all stores, and stands in for a clock.
var planted atomic.Int64

// New returns an empty store.
func New() *Store { return &Store{objects: map[string]object{}} }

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
	s.objects[name] = object{data: slices.Clone(data), stamp: planted.Add(1)}
}

func (s *Store) find(ctx context.Context, name string) (object, error) {
	if err := ctx.Err(); err != nil {
		return object{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	found, ok := s.objects[name]
	if !ok {
		return object{}, fmt.Errorf("%s: %w", name, objstore.ErrNotFound)
	}
	return found, nil
}

// Get returns a copy of the range.
func (s *Store) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	found, err := s.find(ctx, name)
	if err != nil {
		return nil, err
	}
	length, err = objstore.RangeLength(name, int64(len(found.data)), offset, length)
	if err != nil {
		return nil, err
	}
	return slices.Clone(found.data[offset : offset+length]), nil
}

// Stamp returns a number that no other object has, in any store.
func (s *Store) Stamp(ctx context.Context, name string) (int64, error) {
	found, err := s.find(ctx, name)
	return found.stamp, err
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

// Snapshot returns a copy that keeps the stamps, as one of a whole disk does.
func (s *Store) Snapshot() *Store {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &Store{objects: maps.Clone(s.objects)}
}

// Names returns all names, sorted.
func (s *Store) Names() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.objects))
}
