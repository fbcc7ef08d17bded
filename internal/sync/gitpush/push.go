// Package gitpush brings a repository on a Spur server up to date with a git
// repository or a plain folder on this machine.
//
// A push names the commit that it replaces, and reads the local state only
// after learning that commit. So pushers that race, such as two hooks, can't
// put an older state over a newer one. A source that can't be read whole
// changes nothing.
//
// Memory is one file's content, and some 100 bytes for each distinct blob. A
// plain folder's list of files is held too.
package gitpush

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/blob"
	"github.com/spur-search/spur/internal/wait"
)

const (
	// maxAttempts allows for other pushers, and for blobs and files that go
	// away meanwhile. Each such conflict means that someone made progress.
	maxAttempts = 8
	// awaitEvery is the polling interval once the server's own wait has run out.
	awaitEvery = 200 * time.Millisecond
)

// kind says what a push does with a path.
type kind uint8

const (
	regular kind = iota
	symlink
	oversized
	deleted
)

// file is one line of a push, without its content.
type file struct {
	path string
	kind kind
	// id is zero where it isn't known, and then the content is always sent.
	id blob.ID
	// object is git's name for the content.
	object string
}

// change leads from the server's commit to the local one.
type change struct {
	commit string
	full   bool
	// files yields the same files each time.
	files iter.Seq2[file, error]
}

// tree is a git repository or a plain folder.
type tree interface {
	// head returns the commit that is there now, or "" if there is none yet.
	head(ctx context.Context) (string, error)
	// changes leads from base to commit, which head has just returned. A base
	// that is "" or unknown gives all files.
	changes(ctx context.Context, base, commit string) change
	// read yields the files in order, with the content of each that is wanted
	// and not too large. A content is valid until the next file is asked for.
	read(ctx context.Context, files iter.Seq2[file, error], wanted func(file) bool) iter.Seq2[loaded, error]
}

// loaded is a file with its content, which is nil if it wasn't wanted.
type loaded struct {
	file
	content []byte
}

// Options adjusts a push.
type Options struct {
	// Public, if set, changes that one setting of the repository.
	Public *bool
	// Wait returns only once the commit is searchable.
	Wait bool
	// Progress, if set, is told the share of files sent so far, from 0 to 1.
	Progress func(share float64)
}

// Result describes a push that the server has acknowledged.
type Result struct {
	Repo   string `json:"repo"`
	Commit string `json:"commit"`
	// Changed is false if the server had the commit already.
	Changed bool `json:"changed"`
	Full    bool `json:"full"`
	// Files counts the paths sent, Uploaded those sent with their content, and Bytes that content.
	Files    int   `json:"files"`
	Uploaded int   `json:"uploaded"`
	Bytes    int64 `json:"bytes"`
	// Oversized counts the files that can be found by their path only.
	Oversized  int  `json:"oversized"`
	Searchable bool `json:"searchable"`
}

// Push makes the repository source.Name hold what the source holds.
func Push(ctx context.Context, c *client.Client, source *Source, options Options) (Result, error) {
	p := pusher{client: c, source: source, options: options}
	// A repository turns private before new content arrives, and public only after.
	if options.Public != nil && !*options.Public {
		if err := p.setPublic(ctx); err != nil && !api.HasCode(err, api.CodeNotFound) {
			return Result{}, err
		}
	}
	result, err := p.pushUntilSettled(ctx)
	if err == nil && options.Public != nil && *options.Public {
		err = p.setPublic(ctx)
	}
	if err == nil && options.Wait && !result.Searchable {
		err = p.await(ctx, result.Commit)
		result.Searchable = err == nil
	}
	return result, err
}

type pusher struct {
	client  *client.Client
	source  *Source
	options Options
	// uploadAll is set once the server has refused a blob that it said it had.
	uploadAll bool
}

func (p *pusher) setPublic(ctx context.Context) error {
	return p.client.PatchRepo(ctx, p.source.Name, api.RepoPatch{Public: p.options.Public})
}

func (p *pusher) pushUntilSettled(ctx context.Context) (result Result, err error) {
	refusedBlobs := false
	for range maxAttempts {
		result, err = p.attempt(ctx)
		switch {
		case api.HasCode(err, api.CodeMissingBlobs):
			// Asking again mostly does. If blobs keep going away, stop relying on any.
			p.uploadAll, refusedBlobs = refusedBlobs, true
		case !api.HasCode(err, api.CodeBaseMismatch) && !errors.Is(err, errChanged):
			return result, err
		}
	}
	return result, fmt.Errorf("gave up after %d attempts: %w", maxAttempts, err)
}

func (p *pusher) attempt(ctx context.Context) (Result, error) {
	repo, err := p.client.Repo(ctx, p.source.Name)
	absent := api.HasCode(err, api.CodeNotFound)
	if absent {
		repo = &api.Repo{}
	} else if err != nil {
		return Result{}, err
	}
	base := repo.AcknowledgedCommit
	commit, err := p.source.tree.head(ctx)
	if err != nil {
		return Result{}, err
	}
	result := Result{Repo: p.source.Name, Commit: commit}
	switch {
	case commit == "" && absent:
		result.Searchable = true
		return result, p.client.PutRepo(ctx, p.source.Name, api.RepoSettings{})
	case commit == base, commit == "" && base == noCommit:
		result.Commit, result.Searchable = base, repo.IndexedCommit == base
		return result, nil
	case commit == "":
		return p.send(ctx, base, change{commit: noCommit, full: true, files: func(func(file, error) bool) {}})
	}
	return p.send(ctx, base, p.source.tree.changes(ctx, base, commit))
}

// noCommit stands for a repository whose last branch was deleted, as it does in git's own protocol.
const noCommit = "0000000000000000000000000000000000000000"

// await returns once the commit, or one pushed after it, is searchable.
func (p *pusher) await(ctx context.Context, commit string) error {
	for {
		repo, err := p.client.Repo(ctx, p.source.Name)
		if err != nil || repo.IndexedCommit == commit || repo.IndexedCommit == repo.AcknowledgedCommit {
			return err
		}
		if !wait.Sleep(ctx, awaitEvery) {
			return ctx.Err()
		}
	}
}
