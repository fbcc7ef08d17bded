package roles

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spur-search/spur/internal/store/durable"
)

const storeNoteFile = "store.json"

// storeNote is where a folder's processes last had their store, so that `backup` and `recover` need only --data. It holds no key.
type storeNote struct {
	Location  string   `json:"store"`
	Endpoints []string `json:"s3_endpoints,omitempty"`
	Region    string   `json:"s3_region,omitempty"`
	Role      bool     `json:"s3_role,omitempty"`
}

// saveNote writes the flags into the folder of `spur machine`, which keeps no other settings.
func (f *storeFlags) saveNote(dir string) (err error) {
	note := storeNote{Location: f.location, Endpoints: f.endpoints, Region: f.region, Role: f.role}
	if f.isFolder() {
		note.Location, err = filepath.Abs(f.location)
	}
	if err != nil {
		return err
	}
	text, err := json.MarshalIndent(note, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, storeNoteFile), append(text, '\n'))
}

// loadStoreNote returns nil if dir has none.
func loadStoreNote(dir string) (*storeNote, error) {
	path := filepath.Join(dir, storeNoteFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	note := &storeNote{}
	if json.Unmarshal(text, note) != nil {
		return nil, fmt.Errorf("%s is damaged; remove it, and give --store", path)
	}
	return note, nil
}
