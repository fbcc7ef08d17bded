package rolling

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/store/durable"
)

// record has each process as the restart first saw it. It is all that a restart must remember: a process has been
// restarted once it differs from its record, and a catalog or a gateway that is down leaves no trace in the status.
type record struct {
	Processes []api.Process `json:"processes"`
}

// readRecord returns an empty record if there is no file.
func readRecord(path string) (*record, error) {
	r := &record{}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	}
	if err == nil && (json.Unmarshal(text, r) != nil || len(r.Processes) == 0) {
		err = fmt.Errorf("%s isn't the state of a restart; remove it to begin anew, or name another file with --state", path)
	}
	return r, err
}

func (r *record) write(path string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text)
}

func removeRecord(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

type processID struct{ role, name string }

func (r *record) byID() map[processID]api.Process {
	known := map[processID]api.Process{}
	for _, p := range r.Processes {
		known[processID{p.Role, p.Name}] = p
	}
	return known
}

// learn adds the processes of a role that is new to their host. So a process that comes back under another name doesn't count as old.
func (r *record) learn(running []api.Process) {
	known := postsOf(r.Processes)
	for _, p := range running {
		if !known[postOf(p)] {
			r.Processes = append(r.Processes, p)
		}
	}
}

// post is a role on a host.
type post struct{ role, host string }

func postOf(p api.Process) post { return post{p.Role, p.Host} }

func postsOf(processes []api.Process) map[post]bool {
	posts := map[post]bool{}
	for _, p := range processes {
		posts[postOf(p)] = true
	}
	return posts
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address) // Each process has checked its own.
	return host
}
