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
	"sync/atomic"

	"github.com/google/renameio/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
)

// A source's folder holds ID.json for each repository, and ID.git if that is a remote's clone.
// docs/formats/sync.md describes them.
const (
	recordSuffix = ".json"
	cloneSuffix  = ".git"
	recordFormat = 3
)

// state is what the mirror remembers about one repository.
type state struct {
	Format int `json:"format"`
	// Key is that of its target.
	Key string `json:"key"`
	// Name is its name on the server. It is empty until the repository has been there.
	Name string `json:"name,omitempty"`
	// Named says that the user gave the name.
	Named bool `json:"named,omitzero"`
	// Path is that of a repository in a mirrored folder.
	Path string `json:"path,omitempty"`
	// Place and Commit are what the server had after the last pass.
	Place  string `json:"place,omitempty"`
	Commit string `json:"commit,omitempty"`
	// Ancestor is an early commit in Commit's history. A force-push seldom replaces it.
	Ancestor string `json:"ancestor,omitempty"`
	// Pushed says that the server's source names this mirror as its pusher.
	Pushed bool `json:"pushed,omitzero"`
	// Adopt says that it was pushed before the server kept sources.
	Adopt bool `json:"adopt,omitzero"`
	// Replaces is the place that its line in the list had before. After the first push it is Replaced, which a restore may bring back.
	Replaces string `json:"replaces,omitempty"`
	Replaced string `json:"replaced,omitempty"`
	// HostID is set for a repository of an organisation, and ListedAs is the name that its path last gave it.
	HostID   string `json:"host_id,omitempty"`
	ListedAs string `json:"listed_as,omitempty"`
	// HostCreated is the Unix time at which the host made the repository that was pushed, if that is known.
	HostCreated int64 `json:"host_created,omitzero"`
	// IDReused says that the host has given its id to another repository.
	IDReused bool `json:"id_reused,omitzero"`
	// Access is who could fetch its remote at the last try, and URL is that remote's, without a login. It may lack its scheme.
	URL    string       `json:"url,omitempty"`
	Access forge.Access `json:"access,omitempty"`
	// Closed is about the last time that Access ceased to be anyone.
	Closed closing `json:"closed,omitzero"`
	// HiddenVersion is that of its settings when it was made private for what may be an outage.
	HiddenVersion string `json:"hidden_version,omitempty"`
	// Left says that it has left its list or folder, and that this has been dealt with.
	Left bool `json:"left,omitzero"`

	Host hostNews `json:"host,omitzero"`
}

// origin is what the server had after the last pass.
func (s state) origin() api.Origin {
	return api.Origin{Place: s.Place, HostID: s.HostID, Created: s.HostCreated}
}

// hostNews is what webhooks and listings have said about a repository. It is saved before
// a webhook is answered, so neither a restart nor an outage of Spur loses it.
type hostNews struct {
	// ID is the host's own id, which stays through renames.
	ID string `json:"id,omitempty"`
	// Private or Public is the host's last word, if it has said any. MakePrivate says that the server has yet to hear of a change to private.
	Private     bool `json:"private,omitzero"`
	Public      bool `json:"public,omitzero"`
	MakePrivate bool `json:"make_private,omitzero"`
	// Closed is about the last time that the host made it private.
	Closed closing `json:"closed,omitzero"`
	// MovedTo is its path since a rename. Its URL redirects only until another repository takes the old path.
	MovedTo string `json:"moved_to,omitempty"`
	// Created, Deleted and Replaced have yet to be acted on. Replaced says that its path has come with another id.
	Created  bool `json:"created,omitzero"`
	Deleted  bool `json:"deleted,omitzero"`
	Replaced bool `json:"replaced,omitzero"`
	// Retired says that the host has set it aside for deletion. Its URL may still answer.
	Retired bool `json:"retired,omitzero"`
}

// record is a state and its file. It is safe for concurrent use.
type record struct {
	// path lacks the suffix. It is empty if the record isn't to be saved.
	path string
	// absent says that the server's list had neither its repository nor one that it may have been renamed to.
	absent atomic.Bool
	// heldTo is the source that the server holds to its repository, if that is one of this mirror's.
	heldTo atomic.Pointer[source]

	mu    sync.Mutex
	state state
	// heard counts the webhooks that have brought news since the record was loaded.
	heard int
}

// newRecord returns a record that isn't on disk until it changes.
func newRecord(dir, id string, s state) *record {
	s.Format = recordFormat
	return &record{path: filepath.Join(dir, hash(id)), state: s}
}

func hash(text string) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(text))) }

func loadRecords(dir string) ([]*record, error) {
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
		err = json.Unmarshal(text, &r.state)
		r.state.upgrade()
		if err != nil || r.state.Format != recordFormat {
			return nil, fmt.Errorf("%s is damaged, or from a newer spur; remove it to go on without it", path)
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

// hear saves what a webhook says about the record's target.
func (r *record) hear(e event, t target) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.state.Host
	err := r.updateLocked(func(s *state) { e.note(t, &s.Host) })
	// A deletion or a creation is news even if an earlier one is still being checked.
	if r.state.Host != before || e.deleted || e.retired || e.created {
		r.heard++
	}
	return err
}

// newsHeard returns a count that grows whenever a webhook brings news.
func (r *record) newsHeard() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.heard
}

// settle marks news as dealt with, unless more has come since newsHeard returned heard.
// What was fetched before a webhook can't disprove it, so that is left to the webhook's own job.
func (r *record) settle(heard int, change func(*hostNews)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.heard != heard {
		return nil
	}
	return r.updateLocked(func(s *state) { change(&s.Host) })
}

func (r *record) updateLocked(change func(*state)) error {
	before := r.state
	change(&r.state)
	if r.state == before || r.path == "" {
		return nil
	}
	text, err := json.Marshal(r.state)
	if err != nil {
		return err
	}
	return renameio.WriteFile(r.path+recordSuffix, text, 0o600)
}

// is reports whether the record was made for this target.
func (r *record) is(t target) bool { return filepath.Base(r.path) == hash(t.id()) }

func (r *record) cloneDir() string { return r.path + cloneSuffix }

// erase removes the record and the clone from disk.
func (r *record) erase() error {
	return errors.Join(os.RemoveAll(r.cloneDir()), os.RemoveAll(r.path+recordSuffix))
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

// create adds a record for a target.
func (l *ledger) create(t target) *record {
	return l.createIn(t.from, t.id(), state{Key: t.key(), Named: t.named, Path: t.path})
}

func (l *ledger) createIn(from *source, id string, blank state) *record {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := newRecord(from.dir, id, blank)
	// A repository that had the same id may still have its record.
	for l.records[r.path] != nil {
		r = newRecord(from.dir, r.path, blank)
	}
	l.records[r.path] = r
	return r
}

func (l *ledger) all() []*record {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Values(l.records))
}

func (l *ledger) has(r *record) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.records[r.path] == r
}

func (l *ledger) forget(r *record) error {
	l.mu.Lock()
	delete(l.records, r.path)
	l.mu.Unlock()
	return r.erase()
}
