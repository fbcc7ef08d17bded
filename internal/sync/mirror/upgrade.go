package mirror

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spur-search/spur/internal/sync/git"
)

// upgrade turns a record of format 2 into one of format 3. In format 2, a repository that was public
// though its record called it closed was so by the admin's choice, of which the server had no note.
func (s *state) upgrade() {
	if s.Format != 2 {
		return
	}
	s.Format = recordFormat
	s.Closed.Unnoted = s.isClosed() && s.HiddenVersion == ""
	s.Host.Closed.Unnoted = s.Host.Private && !s.Host.MakePrivate
}

// markSuffix ends the files of format 1: OWNER/NAME.pushed, in lower case, beside the clone
// OWNER/NAME.git. A mark holds the path of a repository in a folder, and nothing for a remote.
const markSuffix = ".pushed"

// upgradeMarks turns a source's marks into records, so that each repository keeps its name.
// A mark goes last, so an upgrade that is cut short is done again.
func upgradeMarks(s *source, targets []target) error {
	marks, err := fs.Glob(os.DirFS(s.dir), "*/*"+markSuffix)
	if err != nil || len(marks) == 0 {
		return err
	}
	byOldName := map[string][]target{}
	for _, t := range targets {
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
	upgraded := state{Format: recordFormat, Name: name, Key: string(path), Path: string(path), Pushed: true, Adopt: true}
	if len(path) == 0 {
		upgraded.Key = remoteOfMark(old+cloneSuffix, candidates)
	}
	for _, t := range candidates {
		if t.key() == upgraded.Key {
			upgraded.Name, upgraded.Named = t.oldName(), t.named
		}
	}
	r := newRecord(dir, markSuffix+name, state{})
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
