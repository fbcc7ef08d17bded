package roles

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spur-search/spur/internal/store/durable"
)

const storeNoteFile = "store.json"

// storeNote is where a folder's processes last had their store, and on which hosts the log was, so that `backup` and `recover` need only --data. It holds no key.
type storeNote struct {
	Location  string   `json:"store"`
	Endpoints []string `json:"s3_endpoints,omitempty"`
	Region    string   `json:"s3_region,omitempty"`
	Role      bool     `json:"s3_role,omitempty"`
	Roll      roll     `json:"machines,omitzero"`
}

// roll names a machine, and all the machines of its cluster that run etcd or a catalog. Notes before format 7 have none.
type roll struct {
	Host  string   `json:"host,omitempty"`
	Hosts []string `json:"log_hosts,omitempty"`
}

func newRoll(host string, catalogHosts []string, etcds ...etcdHosts) roll {
	hosts := slices.Clone(catalogHosts)
	for _, member := range slices.Concat(etcds...) {
		hosts = append(hosts, member.host)
	}
	slices.Sort(hosts)
	return roll{Host: host, Hosts: slices.Compact(hosts)}
}

// saveNote writes the flags into the folder of `spur machine`, which keeps no other settings.
func (f *storeFlags) saveNote(dir string, machines roll) (err error) {
	note := storeNote{Location: f.location, Endpoints: f.endpoints, Region: f.region, Role: f.role, Roll: machines}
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
