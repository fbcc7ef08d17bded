// Package audit writes a gateway's record of who read what, and who changed access. docs/sign-in.md describes its lines.
package audit

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/wait"
)

// Entry is one line. It never holds a token, a cookie or any file's text.
type Entry struct {
	Time    time.Time `json:"time"`
	Request string    `json:"request"`
	Action  string    `json:"action"`
	// Status is that of the answer, and Outcome is "ok", "begun" or why the request failed.
	Status  int    `json:"status"`
	Outcome string `json:"outcome"`
	// Landed says that a change was made, though its request then failed.
	Landed bool `json:"landed,omitempty"`
	// MayHaveLanded says that a change failed before its outcome was known.
	MayHaveLanded bool `json:"may_have_landed,omitempty"`

	User  string `json:"user,omitempty"`
	Admin bool   `json:"admin,omitempty"`
	// Pushes says that the caller's token can only push.
	Pushes bool `json:"-"`
	// TokenID is the hash of the caller's token, JWT or cookie. The admin token's is left out, since it seals sessions.
	TokenID string `json:"token_id,omitempty"`
	Address string `json:"address"`
	MCP     bool   `json:"mcp,omitempty"`
	// Skipped counts the strangers' requests that have had no line since the last that did.
	Skipped int64 `json:"skipped,omitempty"`

	Detail
}

// Detail is what a request's handler knows.
type Detail struct {
	Query string `json:"query,omitempty"`
	Repo  string `json:"repo,omitempty"`
	Path  string `json:"path,omitempty"`
	// Watch is the id of the watch that was made, read or deleted.
	Watch string `json:"watch,omitempty"`
	// Results counts files, or the repositories of a list.
	Results *int64 `json:"results,omitempty"`

	// Name is that of the repository, team or machine in the request's URL.
	Name    string  `json:"name,omitempty"`
	NewName string  `json:"new_name,omitempty"`
	Before  *Access `json:"before,omitempty"`
	After   *Access `json:"after,omitempty"`
	// Added and Removed are members of a team.
	Added   []string `json:"added,omitempty"`
	Removed []string `json:"removed,omitempty"`
	// Token is the token or the session that was made, or those that were ended.
	Token *Token `json:"token,omitempty"`
}

// Access says who reads a repository.
type Access struct {
	Public  bool     `json:"public"`
	Readers []string `json:"readers,omitempty"`
	// History is the setting, unless that is off.
	History string `json:"history,omitempty"`
}

// Token describes one token, or all of a user's.
type Token struct {
	ID   string   `json:"id,omitempty"`
	User string   `json:"user,omitempty"`
	Push []string `json:"push,omitempty"`
}

// Log appends JSON Lines to a file. It opens that for each line, so the file can be renamed away at any time. It is safe for concurrent use.
type Log struct {
	// FreeBytes says how much of the disk is free. A test may replace it before the log is used.
	FreeBytes func() (int64, error)

	path string
	// disk orders each use of the file, and of shares, measures and torn.
	disk *wait.Gate
	// unsynced holds a file whose sync has yet to begin.
	unsynced chan *os.File
	shares   shares
	// measures keeps the shares up to date while nobody is near theirs.
	measures rate.Sometimes
	// torn says that a write stopped in the middle of a line.
	torn bool
	// failing says that the last write failed.
	failing atomic.Bool
	// syncs lets one sync run at a time.
	syncs sync.Mutex
}

// Open creates the file if need be, and fails if it can't be written.
func Open(path string) (*Log, error) {
	log := &Log{path: path, disk: wait.NewGate(1, diskPatience), unsynced: make(chan *os.File, 1), shares: newShares(), measures: rate.Sometimes{Interval: time.Second}}
	log.FreeBytes = func() (int64, error) { return freeBytes(filepath.Dir(path)) }
	file, err := log.open()
	if err != nil {
		return nil, err
	}
	return log, file.Close()
}

func (l *Log) open() (*os.File, error) {
	return os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
}

// Write returns once the kernel has the line. It outlasts the process's death, and a moment later a power cut.
func (l *Log) Write(entry *Entry) error {
	line, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	line = append(line, '\n')
	who, isCounted := Caller{entry.User, entry.Address, entry.Pushes}, !entry.Admin
	err = l.disk.Do(func() error { return l.append(line, who, isCounted) })
	l.failing.Store(err != nil)
	return err
}

// diskPatience is far above a write to the kernel's cache, even on a busy disk.
const diskPatience = 3 * time.Second

// syncSoon syncs and closes a file, with no caller waiting. If another's sync has yet to begin, that covers this line too.
func (l *Log) syncSoon(file *os.File) error {
	select {
	case l.unsynced <- file:
	default:
		return file.Close()
	}
	go func() {
		l.syncs.Lock()
		defer l.syncs.Unlock()
		next := <-l.unsynced
		_ = next.Sync() // A pipe or a terminal has none.
		if next.Close() != nil {
			l.failing.Store(true)
		}
	}()
	return nil
}

// Failing reports whether the last line couldn't be written.
func (l *Log) Failing() bool { return l.failing.Load() }

func (l *Log) append(line []byte, who Caller, isCounted bool) error {
	if l.torn {
		line = append([]byte{'\n'}, line...)
	}
	file, err := l.open()
	if err != nil {
		return err
	}
	written, err := file.Write(line)
	if written > 0 {
		l.torn = line[written-1] != '\n'
	}
	l.shares.onDisk += int64(written)
	l.measures.Do(func() { l.shares.measure(l.path) })
	if isCounted {
		l.shares.add(who, written)
	}
	return cmp.Or(err, l.syncSoon(file))
}
