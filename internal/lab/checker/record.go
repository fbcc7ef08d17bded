// Package checker holds a running cluster to Spur's promises, from the outside.
//
// A Load plays pushes, changes of access and searches, and records all that it sends and gets
// back. Check reads the record and nothing else. It knows only when each call began and ended, so it
// allows every order that those times allow. A write without an answer may land at any later time or
// never, unless the gateway could tell that its caller had gone: then it can't land on top of a later
// write. A violation is therefore a fault of the cluster, whatever failed meanwhile.
//
// Nothing here imports the system's own code. docs/promises.md lists the rules.
package checker

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// recordVersion is the version that is written. Each one only adds fields, so older records read as they are.
const recordVersion = 6

// event is one line of a record. Exactly one field is set.
type event struct {
	Header   *header    `json:"header,omitempty"`
	Write    *write     `json:"write,omitempty"`
	Search   *search    `json:"search,omitempty"`
	Read     *read      `json:"read,omitempty"`
	Patches  *patchCall `json:"patches,omitempty"`
	Watch    *watchRead `json:"watch,omitempty"`
	Recovery *recovery  `json:"recovery,omitempty"`
	Footer   *footer    `json:"footer,omitempty"`
}

type header struct {
	Version     int           `json:"version"`
	Namespace   string        `json:"namespace"`
	Seed        uint64        `json:"seed"`
	Started     time.Time     `json:"started"`
	Gateways    []string      `json:"gateways"`
	SnapshotAge time.Duration `json:"snapshot_age"`
	AllAreHuge  bool          `json:"all_are_huge,omitempty"`
	MayLoseData bool          `json:"may_lose_data,omitempty"`
	// OwnLines says that no location may get the lines of a side of an OR that fails there.
	OwnLines bool `json:"own_lines,omitempty"`
	// TellsOfLosses says that answers have access_lost, and name just the refs that they have searched.
	TellsOfLosses bool `json:"tells_of_losses,omitempty"`
	// Spread lists the blobs whose locations may each be on any shard.
	Spread []string `json:"spread,omitempty"`
}

func (h *header) owners() [2]string { return [2]string{h.Namespace + "-a", h.Namespace + "-b"} }

type footer struct {
	window           // of the closing pass
	Unsettled string `json:"unsettled,omitempty"` // why it gave up
}

// window is a span on the monotonic clock, counted from header.Started.
type window struct {
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}

const never = time.Duration(math.MaxInt64)

// call is one request and its outcome. It succeeded if it has neither Refusal nor Failure.
type call struct {
	window
	Gateway   int               `json:"gateway"`
	Refusal   *contract.Refusal `json:"refusal,omitempty"`
	Failure   string            `json:"failure,omitempty"`
	Unsent    bool              `json:"unsent,omitempty"` // it failed before there was a connection
	Malformed bool              `json:"malformed,omitempty"`
}

func (c *call) setError(err error) {
	if refusal, ok := errors.AsType[*contract.Refusal](err); ok {
		c.Refusal = refusal
	} else if err != nil {
		network, ok := errors.AsType[*net.OpError](err)
		c.Failure, c.Unsent, c.Malformed = err.Error(), ok && network.Op == "dial", errors.Is(err, contract.ErrMalformed)
	}
}

func (c *call) ok() bool { return c.Refusal == nil && c.Failure == "" }

func (c *call) is(status int) bool { return c.Refusal != nil && c.Refusal.Status == status }

// void reports whether a write is known to have changed nothing.
func (c *call) void() bool {
	return c.Unsent || c.Refusal != nil && c.Refusal.Status < http.StatusInternalServerError
}

// unknown reports whether a write may yet land, or may have.
func (c *call) unknown() bool { return !c.ok() && !c.void() }

// transient reports whether the same request may fare better later.
func (c *call) transient() bool { return c.unknown() || c.Unsent || c.is(http.StatusTooManyRequests) }

func (c *call) outcome() string {
	if c.Refusal != nil {
		return c.Refusal.Error()
	}
	return c.Failure
}

// The kinds of write.
const (
	writePut    = "put"
	writePatch  = "patch"
	writeDelete = "delete"
	writeTeam   = "team"
	writePush   = "push"
	writeToken  = "token"
	writeRevoke = "revoke" // of all of a user's tokens
)

type write struct {
	call
	Kind string `json:"kind"`
	// Repo numbers the repository that the client meant. It lasts through renames, and a later
	// repository of the same name has another.
	Repo int `json:"repo,omitempty"`
	// Parent is set if that is a ref, and numbers its repository. Name is then its long name.
	Parent  int             `json:"parent,omitempty"`
	Name    string          `json:"name"` // of the repository, the team or the user
	Change  change          `json:"change,omitzero"`
	Members []string        `json:"members,omitempty"`
	Token   int             `json:"token,omitempty"` // numbers the token that is made
	IfMatch string          `json:"if_match,omitempty"`
	Push    *contract.Push  `json:"push,omitempty"`
	Files   []contract.File `json:"files,omitempty"`
	Wait    bool            `json:"wait,omitempty"`
	// Baseless says that a full push was sent without its base, so that only the cluster can fence it.
	Baseless bool `json:"baseless,omitempty"`
	// PushOnly says that a push was sent with the pusher's token, and not the admin's.
	PushOnly bool `json:"push_only,omitempty"`
	// Guessed says that the push was acknowledged before, and that the admin had sent it or it had another key.
	Guessed bool `json:"guessed,omitempty"`

	Ack     *contract.Ack     `json:"ack,omitempty"`
	Receipt *contract.Receipt `json:"receipt,omitempty"`
	// Gone says that the outcome is unknown, and that by End the gateway could tell that nobody
	// waited for it: it had answered 503, or its machine had acknowledged the close.
	Gone bool `json:"gone,omitempty"`

	secret string // of the token that was made
}

// stray reports whether the write may yet land on top of a later one.
func (w *write) stray() bool { return w.unknown() && !w.Gone }

// effect says when the write may take effect.
func (w *write) effect() effect {
	e := effect{window: w.window, fenced: w.End}
	if w.unknown() {
		e.End = never
	}
	if w.stray() {
		e.fenced = never
	}
	return e
}

// change is the body of a patch, or of a put, which sets all but Name.
type change struct {
	Name     *string   `json:"name,omitempty"`
	Public   *bool     `json:"public,omitempty"`
	Readers  *[]string `json:"readers,omitempty"`
	Archived *bool     `json:"archived,omitempty"`
	Topics   *[]string `json:"topics,omitempty"`
	Stars    *int      `json:"stars,omitempty"`
}

// The callers that aren't ordinary users.
const (
	admin     = "admin"
	anonymous = "anonymous"
	// pusher has a token that can only push, to the first of the two owners.
	pusher = "pusher"
)

// search is a first page and the later ones that the client followed, or an export, or a count.
type search struct {
	User    string          `json:"user"`
	Query   oracle.Query    `json:"query"`
	Request contract.Search `json:"request"`
	Export  bool            `json:"export,omitempty"`
	Count   bool            `json:"count,omitempty"`
	Pages   []page          `json:"pages"`
}

type page struct {
	call
	Answer *contract.Page   `json:"answer,omitempty"`
	Export *contract.Export `json:"export,omitempty"`
	Count  *contract.Count  `json:"count,omitempty"`
}

// read asks for a file's text, for the top folder, for a team, or otherwise for a repository's state.
type read struct {
	call
	User     string `json:"user"`
	Name     string `json:"name"`
	Path     string `json:"path,omitempty"`
	Folder   bool   `json:"folder,omitempty"`
	OfTeam   bool   `json:"of_team,omitempty"`
	Snapshot string `json:"snapshot,omitempty"`
	// Token numbers the token that is being tried, on a repository that doesn't exist.
	Token int `json:"token,omitempty"`

	Repo *contract.Repo `json:"repo,omitempty"`
	Text []byte         `json:"text,omitempty"`
	Tree *contract.Tree `json:"tree,omitempty"`
	Team *contract.Team `json:"team,omitempty"`
}

// The kinds of read.
const (
	readRepo  = "repo"
	readFile  = "file"
	readTree  = "tree"
	readTeam  = "team read"
	readToken = "token use"
)

func (r *read) kind() string {
	switch {
	case r.Token != 0:
		return readToken
	case r.OfTeam:
		return readTeam
	case r.Folder:
		return readTree
	case r.Path != "":
		return readFile
	}
	return readRepo
}

// recorder writes events as JSON Lines under zstd, whose frame carries a checksum.
type recorder struct {
	mu   sync.Mutex
	file *os.File
	zstd *zstd.Encoder
	err  error
}

// newRecorder refuses to replace a file, which may be the only evidence of a rare fault.
func newRecorder(path string, first *header) (*recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderConcurrency(2))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r := &recorder{file: file, zstd: compressor}
	r.add(event{Header: first})
	return r, nil
}

func (r *recorder) add(e event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = json.NewEncoder(r.zstd).Encode(e)
	}
}

func (r *recorder) close() error { return errors.Join(r.err, r.zstd.Close(), r.file.Close()) }

// longestEvent bounds a line of a record. An export of all of a check's files is far smaller.
const longestEvent = 256 << 20

// scanRecord streams the events of the given kinds, so a record may be larger than memory.
func scanRecord(path string, each func(*event) error, kinds ...string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	if err := scanLines(decompressor, each, kinds); err != nil {
		return fmt.Errorf("reading the record %s: %w", path, err)
	}
	return nil
}

func scanLines(from io.Reader, each func(*event) error, kinds []string) error {
	lines := bufio.NewScanner(from)
	lines.Buffer(nil, longestEvent)
	for lines.Scan() {
		for _, kind := range kinds {
			if !bytes.HasPrefix(lines.Bytes(), []byte(`{"`+kind)) {
				continue
			}
			var e event
			if err := json.Unmarshal(lines.Bytes(), &e); err != nil {
				return errors.Join(lines.Err(), err)
			}
			if err := each(&e); err != nil {
				return err
			}
		}
	}
	return lines.Err()
}
