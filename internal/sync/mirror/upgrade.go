package mirror

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/sync/git"
)

// decodeState reads a record of any format that is JSON. sourceID is that of the source whose folder it is in.
func decodeState(text []byte, sourceID string) (s state, err error) {
	var old oldState
	err = json.Unmarshal(text, &old)
	if old.Format > recordFormat {
		return s, release.TooNew("the record", old.Format, recordFormat)
	}
	if err != nil {
		return s, err
	}
	switch old.Format {
	case 2, 3:
		return old.upgraded(sourceID), nil
	case recordFormat:
		err = json.Unmarshal(text, &s)
		return s, err
	}
	return s, errors.New("unknown format")
}

// oldState is a record of format 2 or 3. The embedded state takes the fields that have kept their names.
type oldState struct {
	state
	Named, Pushed, Adopt, Left bool
	IDReused                   bool `json:"id_reused"`
	Place, Replaced, Access    string
	HostID                     string `json:"host_id"`
	HostCreated                int64  `json:"host_created"`
	Closed                     oldClosing
	Word                       struct {
		news
		Private, Public, Deleted, Retired bool
		MakePrivate                       bool `json:"make_private"`
		Closed                            oldClosing
	} `json:"host"`
}

type oldClosing struct {
	Since   int64
	Unnoted bool
}

func (c oldClosing) gate(isOpen, isClosed bool) gate {
	g := gate{Since: c.Since, Obeyed: c.Since}
	switch {
	case isClosed && c.Unnoted:
		g.Is = unnoted
	case isClosed:
		g.Is = closed
	case isOpen:
		g.Is = open
	}
	return g
}

// when returns a value if a flag is set, and otherwise nothing.
func when[T any](flag bool, value T) (none T) {
	if flag {
		return value
	}
	return none
}

func (old oldState) upgraded(sourceID string) state {
	s, word := old.state, old.Word
	if old.Format == 2 {
		// A repository that was public though its record called it closed was so by the admin's choice, of which the server had no note.
		old.Closed.Unnoted, word.Closed.Unnoted = old.HiddenVersion == "", !word.MakePrivate
	}
	s.Format, s.Key, s.Given = recordFormat, when(!old.IDReused, old.Key), when(old.Named, old.Name)
	s.Standing = cmp.Or(when(old.Left, left), when(old.Adopt, sourceless))
	s.Origin = api.Origin{Place: old.Place, HostID: old.HostID, Created: old.HostCreated, Sync: when(old.Pushed, sourceID)}
	s.Replaces, s.URL = cmp.Or(old.Replaces, old.Replaced), when(strings.Contains(old.URL, "://"), old.URL)
	s.Remote = old.Closed.gate(old.Access == "anyone", old.Access == "login" || old.Access == "absent")
	s.Host = word.Closed.gate(word.Public, word.Private)
	if word.MakePrivate {
		s.Host.Since, s.Host.Obeyed = max(s.Host.Since, 1), 0
	}
	s.News = word.news
	s.News.Fate = cmp.Or(when(word.Deleted && word.Retired, setAside), when(word.Deleted, deleted), when(word.Retired, retired))
	return s
}

// markSuffix ends the files of format 1: OWNER/NAME.pushed, in lower case, beside the clone
// OWNER/NAME.git. A mark holds the path of a repository in a folder, and nothing for a remote.
const markSuffix = ".pushed"

// upgradeMarks turns a source's marks into records, so that each repository keeps its name.
// A mark goes last, so an upgrade that is cut short is done again.
func upgradeMarks(s *source) error {
	marks, err := fs.Glob(os.DirFS(s.dir), "*/*"+markSuffix)
	if err != nil || len(marks) == 0 {
		return err
	}
	byOldName := map[string][]target{}
	for _, t := range s.targets {
		name := strings.ToLower(t.oldName())
		byOldName[name] = append(byOldName[name], t)
	}
	for _, mark := range marks {
		name := strings.TrimSuffix(mark, markSuffix)
		if err := upgradeMark(s.dir, name, byOldName[name]); err != nil {
			return err
		}
	}
	return nil
}

// oldName is the name that the target had in format 1.
func (t target) oldName() string {
	if t.named {
		return t.name
	}
	return t.shortNames()[0]
}

// upgradeMark is given the targets that would have had this name.
func upgradeMark(dir, name string, candidates []target) error {
	old := filepath.Join(dir, name)
	path, err := os.ReadFile(old + markSuffix)
	if err != nil {
		return err
	}
	upgraded := state{Format: recordFormat, Name: name, Key: string(path), Path: string(path), Standing: sourceless}
	if len(path) == 0 {
		upgraded.Key = remoteOfMark(old+cloneSuffix, candidates)
	}
	for _, t := range candidates {
		if t.key() == upgraded.Key {
			upgraded.Name, upgraded.Given = t.oldName(), when(t.named, t.name)
		}
	}
	r := &record{path: filepath.Join(dir, hash(markSuffix+name))}
	if err := r.update(func(s *state) { *s = upgraded }); err != nil {
		return err
	}
	if err := os.Rename(old+cloneSuffix, r.cloneDir()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Remove(old + markSuffix); err != nil {
		return err
	}
	_ = os.Remove(filepath.Dir(old)) // It goes with its last mark.
	return nil
}

// remoteOfMark returns the key of the remote that a clone came from, or "" if that can't be told.
func remoteOfMark(clone string, candidates []target) string {
	for _, t := range candidates {
		if t.named {
			return t.key()
		}
	}
	// FETCH_HEAD has "COMMIT\t\tURL", or "COMMIT\t\tbranch 'NAME' of URL".
	fetched, _ := os.ReadFile(filepath.Join(clone, "FETCH_HEAD")) // An empty remote was never fetched.
	if words := git.Words(string(fetched)); len(words) > 1 {
		if from, err := parseRemote(words[len(words)-1]); err == nil {
			return from.key()
		}
	}
	if len(candidates) == 1 {
		return candidates[0].key()
	}
	return ""
}
