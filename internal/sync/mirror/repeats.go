package mirror

import (
	"errors"
	"os"
	"strings"
	"time"
)

// A host can deliver a webhook again, also once another repository has its path. Only the event itself tells that from the
// first repository's return. So a record has a file with a hash of each that it has taken in. Losing that only stops a mirror.
const heardSuffix = ".heard"

// hear adds an event to its target's record, unless it is the repeat of one about a repository that may have left the path.
func (t target) hear(e event) error {
	path := t.record.path + heardSuffix
	if known := t.record.get(); e.id != "" && (!e.hasID(known) || known.AbsentAt != "") {
		heard, _ := os.ReadFile(path) // Without it, the event counts as new.
		if strings.Contains(string(heard), e.digest) {
			return nil
		}
	}
	if err := t.record.update(func(s *state) { e.note(t, s, time.Now().UnixMilli()) }); err != nil {
		return err
	}
	if e.id == "" || t.listed != nil || !e.isFrom(t) {
		return nil // No id of such an event can stop a mirror.
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(e.digest + "\n")
	return errors.Join(err, file.Close())
}
