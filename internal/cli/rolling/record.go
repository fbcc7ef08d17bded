package rolling

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/store/durable"
)

// record is all that a restart must remember. A host is done once it has been handed out, and its processes differ from their records.
// A start at any other time counts for nothing, since it may have been a crash, or have come before the change that the restart is for.
type record struct {
	Began time.Time `json:"began"`
	// Processes has each as it was last seen before its host was handed out. A catalog or a gateway that is down leaves no trace in the status.
	Processes []api.Process `json:"processes"`
	// HandedOut lists the hosts that were given to a hook, or waited for.
	HandedOut []string `json:"handed_out,omitempty"`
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

// learn brings the hosts up to date that have yet to be handed out. So a process that comes back under another name doesn't count as old.
func (r *record) learn(running []api.Process) {
	if len(r.HandedOut) == 0 {
		r.Began = time.Now()
	}
	running = slices.DeleteFunc(slices.Clone(running), func(p api.Process) bool { return slices.Contains(r.HandedOut, p.Host) })
	seen := postsOf(running)
	r.Processes = append(slices.DeleteFunc(r.Processes, func(p api.Process) bool { return seen[postOf(p)] }), running...)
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
