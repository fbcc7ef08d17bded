// Package gitpush brings a repository on a Spur server up to date with a git
// repository or a plain folder on this machine.
//
// A push names the commit that it replaces, and reads the local state only
// after learning that commit. So pushers that race, such as two hooks, can't
// put an older state over a newer one. A source that can't be read whole
// changes nothing.
//
// The server keeps each repository's Origin. A source changes neither the files
// nor the settings of another's repository, unless the user named that.
//
// Memory is one file's content, and some 100 bytes for each distinct blob. A
// plain folder's list of files is held too, and so are the paths that have attributes.
package gitpush

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/wait"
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
	// rules includes every .gitattributes of the commit that bears on files. It may be nil.
	rules iter.Seq2[file, error]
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
	// CreatePublic makes the repository public if this push creates it.
	CreatePublic bool
	// Wait returns only once the commit is searchable.
	Wait bool
	// Progress, if set, is told the share of files sent so far, from 0 to 1.
	Progress func(share float64)
}

// Result describes a push that the server has acknowledged.
type Result struct {
	Repo   string `json:"repo"`
	Commit string `json:"commit"`
	// Origin is the repository's, now.
	Origin Origin `json:"-"`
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
	// Pending says that it was made public, but shows its new readers nothing until the commit is searchable.
	Pending bool `json:"pending,omitzero"`
}

// Push makes the source's repository hold what the source holds.
func Push(ctx context.Context, c *client.Client, source *Source, options Options) (Result, error) {
	if len(source.Aliases) > 0 {
		if _, err := source.Locate(ctx, c); err != nil {
			return Result{}, err
		}
	}
	p := pusher{client: c, source: source, options: options}
	// A repository turns private before new content arrives, and public only after.
	// The server then hides the replaced commit from the new readers.
	if options.Public != nil && !*options.Public {
		if _, err := source.SetPublic(ctx, c, false); err != nil && !api.HasCode(err, api.CodeNotFound) {
			return Result{}, err
		}
	}
	result, err := p.pushUntilSettled(ctx)
	if err == nil {
		err = p.recordWebURL(ctx)
	}
	if err == nil && options.Public != nil && *options.Public {
		result.Pending, err = p.publish(ctx)
	}
	if err == nil && options.Wait && (!result.Searchable || result.Pending) {
		err = p.await(ctx, result.Commit)
		result.Searchable, result.Pending = err == nil, false
	}
	return result, err
}

type pusher struct {
	client  *client.Client
	source  *Source
	options Options
	// before is the repository as the last attempt found it, or nil if there was none.
	before *api.Repo
	// uploadAll is set once the server has refused a blob that it said it had.
	uploadAll bool
}

// publish makes the repository public, unless another source has taken it since the push.
func (p *pusher) publish(ctx context.Context) (pending bool, err error) {
	own := p.source.Identity
	own.TakeOver = false
	return own.SetPublic(ctx, p.client, true)
}

func (p *pusher) pushUntilSettled(ctx context.Context) (result Result, err error) {
	refusedBlobs := false
	for range maxAttempts {
		result, err = p.attempt(ctx)
		switch {
		case api.HasCode(err, api.CodeMissingBlobs):
			// Asking again mostly does. If blobs keep going away, stop relying on any.
			p.uploadAll, refusedBlobs = refusedBlobs, true
		case !api.HasCode(err, api.CodeBaseMismatch) && !api.HasCode(err, api.CodeChanged) && !errors.Is(err, errChanged):
			return result, err
		}
	}
	return result, fmt.Errorf("gave up after %d attempts: %w", maxAttempts, err)
}

func (p *pusher) attempt(ctx context.Context) (Result, error) {
	repo, err := Lookup(ctx, p.client, p.source.Name)
	if err != nil {
		return Result{}, err
	}
	p.before = repo
	commit, err := p.source.tree.head(ctx)
	if err != nil {
		return Result{}, err
	}
	if repo == nil {
		return p.create(ctx, commit)
	}
	if err := p.source.check(ctx, p.client, repo); err != nil {
		return Result{}, err
	}
	if err := p.source.checkPublicAdoption(repo, p.options); err != nil {
		return Result{}, err
	}
	base := repo.AcknowledgedCommit
	switch {
	case commit == "" && IsBlank(repo):
		return p.leave(ctx, repo)
	case commit == "":
		return p.replace(ctx, repo, change{commit: noCommit, full: true, files: each(nil)})
	case repo.Damaged:
		return p.replace(ctx, repo, p.source.tree.changes(ctx, "", commit))
	case repo.Source == "" && !IsBlank(repo):
		return p.adopt(ctx, repo, commit)
	case commit == base:
		return p.leave(ctx, repo)
	}
	return p.replace(ctx, repo, p.source.tree.changes(ctx, base, commit))
}

// create makes the repository. A push alone makes a private one.
func (p *pusher) create(ctx context.Context, commit string) (Result, error) {
	repo := &api.Repo{Source: p.source.Origin.String()}
	// A new repository has no earlier commit to hide. Turning it public later would make shards write its locations twice.
	public := p.options.CreatePublic || (p.options.Public != nil && *p.options.Public)
	if commit == "" || public {
		settings := api.RepoSettings{Public: public, Source: &repo.Source}
		if _, err := p.client.CreateRepo(ctx, p.source.Name, settings); err != nil {
			return Result{}, err
		}
	}
	if commit == "" {
		return Result{Repo: p.source.Name, Origin: p.source.Origin, Searchable: true}, nil
	}
	return p.replace(ctx, repo, p.source.tree.changes(ctx, "", commit))
}

// leave records the source of a repository that has the commit already.
func (p *pusher) leave(ctx context.Context, repo *api.Repo) (Result, error) {
	commit := repo.AcknowledgedCommit
	result := Result{Repo: p.source.Name, Commit: commit, Origin: p.source.originAfter(repo, false), Searchable: repo.IndexedCommit == commit}
	return result, p.recordSource(ctx, repo, result.Origin.String())
}

func (p *pusher) recordSource(ctx context.Context, repo *api.Repo, source string) error {
	if source == repo.Source {
		return nil
	}
	_, err := p.client.PatchRepoAt(ctx, p.source.Name, repo.Version, api.RepoPatch{Source: &source})
	return err
}

// replace sends a change to the commit that repo has.
func (p *pusher) replace(ctx context.Context, repo *api.Repo, change change) (Result, error) {
	attributes, err := readAttributes(ctx, p.source.tree, change)
	if err != nil {
		return Result{}, err
	}
	header := p.header(repo, true)
	if repo.Source != "" && !header.TakeOver {
		// Unlike take_over, this fails if another source has had the repository since it was checked.
		if err := p.recordSource(ctx, repo, header.Source); err != nil {
			return Result{}, err
		}
	}
	return p.send(ctx, header, change, attributes)
}

func (p *pusher) header(repo *api.Repo, pushing bool) api.PushHeader {
	return api.PushHeader{
		Repo: p.source.Name, Base: &repo.AcknowledgedCommit,
		Source: p.source.originAfter(repo, pushing).String(), TakeOver: p.source.TakeOver,
	}
}

// adopt pushes to a repository that has files but no source. Whatever pushed those didn't
// send their attributes either, so all are sent again if any has some.
func (p *pusher) adopt(ctx context.Context, repo *api.Repo, commit string) (Result, error) {
	whole := p.source.tree.changes(ctx, "", commit)
	attributes, err := readAttributes(ctx, p.source.tree, whole)
	if err != nil {
		return Result{}, err
	}
	isNew := commit != repo.AcknowledgedCommit
	header := p.header(repo, isNew)
	switch {
	case len(attributes) == 0 && isNew:
		return p.replace(ctx, repo, p.source.tree.changes(ctx, repo.AcknowledgedCommit, commit))
	case len(attributes) == 0:
		return p.leave(ctx, repo)
	case isNew:
		return p.send(ctx, header, whole, attributes)
	}
	// The server refuses its current commit with other files, so they arrive under another name first.
	whole.commit += "+attributes"
	result, err := p.send(ctx, header, whole, attributes)
	if err != nil {
		return Result{}, err
	}
	header.Base = &whole.commit
	renamed, err := p.send(ctx, header, change{commit: commit, files: each(nil)}, nil)
	result.Commit, result.Searchable = commit, renamed.Searchable
	return result, err
}

// Empty takes all files out of a repository, and leaves its settings.
func Empty(ctx context.Context, c *client.Client, repo *api.Repo, wait bool) error {
	if IsBlank(repo) {
		return nil
	}
	header := api.PushHeader{Repo: repo.Name, Commit: noCommit, Base: &repo.AcknowledgedCommit, Full: true, Source: repo.Source}
	_, err := c.Push(ctx, client.Push{Header: header, Wait: wait})
	return err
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
