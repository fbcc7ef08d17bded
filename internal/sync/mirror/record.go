package mirror

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// A source's folder holds ID.json for each repository, and ID.git if that is a remote's clone.
// docs/formats/sync.md describes them.
const (
	recordSuffix  = ".json"
	cloneSuffix   = ".git"
	historySuffix = ".history"
	patchesSuffix = ".whole"
	// heardSuffix ends a file that releases up to 5d20ddae kept beside those.
	heardSuffix  = ".heard"
	recordFormat = 4
)

// record is a state and its file. It is safe for concurrent use.
type record struct {
	// path lacks the suffix.
	path string

	mu    sync.Mutex
	state state
	// lost is a time by which its source had ceased to list it, or zero. It isn't saved.
	lost time.Time
	// publishing names the repository that a push under way may create as public, or is "". It isn't saved.
	publishing string
	// activity isn't saved.
	activity activity

	// refMemory isn't saved. Only the record's jobs use it, and those take turns.
	refMemory gitpush.RefMemory
	// historyPausedUntil is like refMemory. See historyPause.
	historyPausedUntil time.Time
	failedHistory      failedHistory
	// checkedChain is that of the history, as it was last compared with git's.
	checkedChain string
	lastReview   reviewed
}

func hash(text string) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(text))) }

// loadRecords reads the folder of the source with this id.
func loadRecords(dir, sourceID string) ([]*record, error) {
	names, err := fs.Glob(os.DirFS(dir), "*"+recordSuffix)
	if err != nil {
		return nil, err
	}
	var records []*record
	for _, name := range names {
		path := filepath.Join(dir, name)
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		r := &record{path: strings.TrimSuffix(path, recordSuffix)}
		r.state, err = decodeState(text, sourceID)
		if errors.Is(err, release.ErrTooNew) {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if err != nil {
			return nil, fmt.Errorf("%s is damaged; remove it to go on without it", path)
		}
		records = append(records, r)
	}
	return records, nil
}

func (r *record) get() state {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state
}

// update changes the state and saves it. The change holds in memory even if that fails.
func (r *record) update(change func(*state)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.updateLocked(change)
}

// swap replaces the state, unless that has changed since it was read.
func (r *record) swap(before, after state) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.state != before {
		return errOvertaken
	}
	return r.updateLocked(func(s *state) { *s = after })
}

func (r *record) updateLocked(change func(*state)) error {
	before := r.state
	change(&r.state)
	if r.state == before {
		return nil
	}
	text, err := json.Marshal(r.state)
	if err != nil {
		return err
	}
	return durable.WriteFile(r.path+recordSuffix, text)
}

// is reports whether the record was made for this target.
func (r *record) is(t target) bool { return filepath.Base(r.path) == hash(t.id()) }

func (r *record) cloneDir() string { return r.path + cloneSuffix }

func (r *record) historyDir() string { return r.path + historySuffix }

func (r *record) patchesDir() string { return r.path + patchesSuffix }

func (r *record) removeClones() error {
	return errors.Join(os.RemoveAll(r.cloneDir()), os.RemoveAll(r.historyDir()), os.RemoveAll(r.patchesDir()))
}

// erase removes the record and the clones from disk.
func (r *record) erase() error {
	return errors.Join(r.removeClones(), os.RemoveAll(r.path+heardSuffix), os.RemoveAll(r.path+recordSuffix))
}

// ledger is the records of all sources. It is safe for concurrent use.
type ledger struct {
	mu sync.Mutex
	// records are by their paths.
	records map[string]*record
}

func (l *ledger) add(records ...*record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range records {
		l.records[r.path] = cmp.Or(l.records[r.path], r)
	}
}

// create adds a record, which isn't on disk until it changes.
func (l *ledger) create(from *source, id string, blank state) *record {
	l.mu.Lock()
	defer l.mu.Unlock()
	path := filepath.Join(from.dir, hash(id))
	// A repository that had the same id may still have its record.
	for l.records[path] != nil {
		path = filepath.Join(from.dir, hash(path))
	}
	l.records[path] = &record{path: path, state: blank}
	return l.records[path]
}

// snapshot returns each record with its present state, in a fixed order.
func (l *ledger) snapshot() (all []*pair) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, path := range slices.Sorted(maps.Keys(l.records)) {
		r := l.records[path]
		known := r.get()
		all = append(all, &pair{target: target{record: r}, was: known, known: known})
	}
	return all
}

func (l *ledger) forget(r *record) error {
	l.mu.Lock()
	delete(l.records, r.path)
	l.mu.Unlock()
	return r.erase()
}
