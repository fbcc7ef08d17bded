package recovery

import (
	"context"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// The next run reads again what a killed one has copied in its last saveProgressEvery, or in the last 1/progressShare of its time if that is more.
// So a run of many hours leaves only a few hundred notes, which every listing of the archive has to pass.
const (
	saveProgressEvery = 5 * time.Second
	progressShare     = 50
)

// progress notes in a backup what a run has checked there, so runs that are all cut short still get to the end.
type progress struct {
	target  objstore.Store
	cluster string
	began   time.Time

	// isOff is set between passes, for a follower, whose marks come as often as notes would.
	isOff bool

	mu      sync.Mutex
	unsaved []string
	savedAt time.Time
}

// add takes an object's name, or a file's id.
func (p *progress) add(name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.isOff {
		p.unsaved = append(p.unsaved, name)
	}
}

func (p *progress) saveIfDue(ctx context.Context) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.unsaved) == 0 || time.Since(p.savedAt) < max(saveProgressEvery, time.Since(p.began)/progressShare) {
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
	p.unsaved = nil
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
