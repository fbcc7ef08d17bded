package recovery

import (
	"context"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// saveProgressEvery is about the most work of a killed run that the next does again.
const saveProgressEvery = 5 * time.Second

// progress notes in a backup what a run has checked there, so runs that are all cut short still get to the end.
type progress struct {
	target  objstore.Store
	cluster string

	mu      sync.Mutex
	unsaved []string
	savedAt time.Time
}

// add takes an object's name, or a file's id.
func (p *progress) add(name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unsaved = append(p.unsaved, name)
}

func (p *progress) saveIfDue(ctx context.Context) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.unsaved) == 0 || time.Since(p.savedAt) < saveProgressEvery {
		return nil
	}
	_, err := archive.Checked.Write(ctx, p.target, p.cluster, p.unsaved)
	p.unsaved, p.savedAt = nil, time.Now()
	return err
}

// load adds to a set what unfinished runs have checked.
func (p *progress) load(ctx context.Context, into *nameSet) error {
	notes, err := archive.Checked.ReadAll(ctx, p.target, p.cluster)
	for _, note := range notes {
		for _, name := range note.Names {
			into.add(name)
		}
	}
	return err
}

// clear removes all notes, once a mark says as much.
func (p *progress) clear(ctx context.Context) error {
	notes, err := archive.Checked.ReadAll(ctx, p.target, p.cluster)
	if err != nil {
		return err
	}
	for name := range notes {
		if err := p.target.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
