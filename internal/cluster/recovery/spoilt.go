package recovery

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// spoilt holds the objects, and the checkpoints' files, that a backup has by name and that were found bad
// there, or whose write failed. They don't count as copies. A run that can't replace them leaves a note in the backup for the next.
type spoilt struct {
	target  objstore.Store
	cluster string

	mu    sync.Mutex
	names map[string]bool
	// notes names the earlier runs' notes. changed says that they lack some of names, or that there are more notes.
	notes   []string
	changed bool
}

func (s *spoilt) has(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.names[name]
}

func (s *spoilt) add(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changed = s.changed || !s.names[name]
	s.names[name] = true
}

// remove reports whether it had the name.
func (s *spoilt) remove(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	had := s.names[name]
	delete(s.names, name)
	return had
}

func (s *spoilt) load(ctx context.Context) (err error) {
	s.names = map[string]bool{}
	s.notes, err = archive.ListSuspects(ctx, s.target, s.cluster)
	if err != nil {
		return err
	}
	for _, note := range s.notes {
		suspects, err := archive.ReadSuspects(ctx, s.target, note)
		if err != nil {
			return err
		}
		for _, name := range suspects.Objects {
			s.names[name] = true
		}
	}
	return nil
}

// noteAhead has the next run read an object that this one is about to write, in case this one is killed.
func (s *spoilt) noteAhead(ctx context.Context, name string) error {
	s.mu.Lock()
	s.changed = true
	s.mu.Unlock()
	return s.write(ctx, []string{name})
}

func (s *spoilt) write(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	return archive.WriteSuspects(ctx, s.target, s.cluster, archive.Suspects{Objects: names})
}

func (s *spoilt) save(ctx context.Context) (err error) {
	if !s.changed {
		return nil
	}
	if err := s.write(ctx, slices.Sorted(maps.Keys(s.names))); err != nil {
		return err
	}
	s.changed = false
	s.notes, err = archive.ListSuspects(ctx, s.target, s.cluster)
	return err
}

// forget replaces the notes by one without the needless names, or by none.
func (s *spoilt) forget(ctx context.Context, needless func(name string) bool) error {
	maps.DeleteFunc(s.names, func(name string, _ bool) bool { return needless(name) })
	outdated := s.notes
	s.changed = true
	if err := s.save(ctx); err != nil {
		return err
	}
	for _, note := range outdated {
		if err := s.target.Delete(ctx, note); err != nil {
			return err
		}
	}
	return nil
}
