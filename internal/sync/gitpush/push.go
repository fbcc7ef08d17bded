// Package gitpush brings a repository on a Spur server up to date with a git
// repository or a plain folder on this machine.
//
// A push names the commit that it replaces, and reads the local state only
// after learning that commit. So pushers that race, such as two hooks, can't
// put an older state over a newer one. Once a commit has landed, HEAD is read
// again, in case it was undone meanwhile. A source that can't be read whole
// changes nothing.
//
// The server keeps each repository's Origin. A source changes neither the files
// nor the settings of another's repository, unless the user named that. And a
// push that only guesses at its repository never reaches readers: see whyGuess.
// The readers of a clone get only a commit that it has checked out, and that its origin has too: see Inquiry.
//
// Branches and tags follow the default branch: see RefFacts and RefPush. So does the history: see PushHistory.
//
// Memory is one file's content, some 100 bytes for each distinct blob, and the paths that get a date. A
// plain folder's list of files is held too, and so are the paths that have attributes.
package gitpush

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/blob"
)

const (
	// maxAttempts allows for other pushers, and for blobs and files that go
	// away meanwhile. Each such conflict means that someone made progress.
	maxAttempts = 8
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
	// dates waits for them. It is nil until they have been begun.
	dates func() dating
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

// Push makes the source's repository hold what the source holds.
func Push(ctx context.Context, c *client.Client, source *Source, options Options) (result Result, err error) {
	var withheld string
	if options.publishes() {
		withheld = source.whyWithheld(ctx)
	}
	if withheld != "" {
		options.Public = nil
	}
	p := pusher{client: c, source: source, options: options}
	if options.Base != nil {
		return p.push(ctx)
	}
	if options.places == nil {
		p.options.places = newPlaces(ctx, c)
	}
	if !source.TakeOver {
		err = p.locator().locate(ctx)
	}
	if p.isNeedless(ctx) {
		return Result{}, ErrNoRest
	}
	if err != nil {
		return Result{}, err
	}
	defer func() { source.inquiry.Close() }()
	var refusal error
	err = Patiently(ctx, func() (err error) {
		result, err = p.push(ctx)
		if _, staysClosed := errors.AsType[staysClosedError](err); staysClosed {
			// The readers that it still has are kept in step all the same.
			refusal, p.options.Public = err, nil
			result, err = p.push(ctx)
		}
		return err
	})
	result.Withheld, result.cue, result.audience = withheld, p.cue, audienceOf(p.before)
	switch {
	case err == nil:
		p.reportWait(ctx, result)
	case api.HasCode(err, api.CodeHasReaders) && p.before != nil:
		p.reportWait(ctx, Result{Repo: p.before.Name, awaited: api.AwaitsNamedPush})
	}
	return result, cmp.Or(err, refusal)
}

// reportWait has answers call the repository stale if the push had to wait, and ends an earlier wait if it didn't.
// That can fail, as before an upgrade is finished. The push stands all the same, and the next one tries again.
func (p *pusher) reportWait(ctx context.Context, result Result) {
	begins := result.awaited != "" && !p.options.isFollowed
	// The server ends a wait by itself when a commit lands.
	ends := result.awaited == "" && !result.Changed && p.before != nil && p.before.Stale && p.before.Sync == ""
	if begins || ends {
		_ = p.client.SetWait(ctx, result.Repo, result.awaited)
	}
}

// isNeedless reports the rest of a folder that has at most hidden files, and no repository to empty.
func (p *pusher) isNeedless(ctx context.Context) bool {
	plain, isPlain := p.source.tree.(*folder)
	if !isPlain || !p.source.IsRest || plain.hasVisibleFiles(ctx) {
		return false
	}
	repo, err := Lookup(ctx, p.client, p.source.Name)
	if err != nil {
		return api.HasCode(err, api.CodeForbidden)
	}
	return repo == nil || !p.source.isSourceOf(ctx, p.client, repo)
}

func (p *pusher) push(ctx context.Context) (Result, error) {
	options := p.options
	// A repository turns private before new content arrives, and public only after.
	// The server then hides the replaced commit from the new readers.
	if options.closes() {
		if _, err := p.source.setPublic(ctx, p.client, false, nil); err != nil && !api.HasCode(err, api.CodeNotFound) {
			return Result{}, err
		}
	}
	p.hasLanded = false
	if err := p.narrowHistory(ctx); err != nil {
		return Result{}, err
	}
	result, err := p.pushWithRefs(ctx)
	p.hasLanded = err == nil
	result.RefOutcome, result.IsVouched = p.refs, result.Repo != "" && !p.unproved && p.evidence != api.EvidenceNone
	p.source.lastBranch = p.defaultBranch
	if err != nil && ctx.Err() == nil && !errors.Is(err, errUnanswered) {
		_ = p.review(ctx, &result) // The first failure is the one to tell.
	}
	if IsWaiting(err) && p.before != nil && (p.before.Public || !options.publishes()) {
		result = p.waiting(result, err)
		if p.historyFlag().SettingAfter(p.before).IsWiderThan(p.before.History) {
			result.HistoryErr = fmt.Errorf("--history doesn't apply yet, since %w", err)
		}
		return result, nil
	}
	if err != nil && result.Repo != "" && !IsWaiting(err) {
		return result, p.followHistoryDespite(ctx, &result, err)
	}
	if err == nil {
		p.noteSource(&result)
	}
	if err == nil && !p.unproved {
		err = p.recordWebURL(ctx)
	}
	if err == nil {
		err = p.forgetOriginsID(ctx)
	}
	if err == nil && options.publishes() {
		result.Pending, err = p.publish(ctx, result)
	}
	if p.hasLanded {
		err = cmp.Or(err, p.review(ctx, &result))
	}
	if err == nil {
		err = p.widenHistory(ctx)
	}
	if err == nil {
		p.source.hasSetHistory = true
		if !p.lacksCommit(ctx, result.Commit) {
			p.followHistory(ctx, &result)
		}
	}
	if err == nil && options.Wait && (!result.Searchable || result.Pending) {
		err = await(ctx, p.client, p.source.Name, result.Commit)
		result.Searchable, result.Pending = err == nil, false
	}
	if err == nil && options.Wait && p.pushesRefs() {
		err = AwaitRefs(ctx, p.client, result.Repo, options.Refs)
	}
	return result, err
}

// waiting completes the result of a push whose origin has stopped it, before or after its default branch landed.
func (p *pusher) waiting(result Result, why error) Result {
	if result.Repo == "" {
		reviewed := result
		result = p.unchanged(p.before)
		result.IsWithheld, result.WithheldRefs = reviewed.IsWithheld, reviewed.WithheldRefs
	}
	result.needsAnswer = true
	result.waitFor(why)
	return result
}

// noteSource tells in a result what its readers follow, and why they are behind.
func (p *pusher) noteSource(result *Result) {
	result.TurnedPrivate = p.hasTurnedPrivate
	if q := p.source.inquiry; q != nil {
		result.OriginRef = q.followed
		if q.Wait != nil {
			result.waitFor(q.Wait)
		}
	}
	if p.otherClone != "" {
		result.awaited = api.AwaitsNamedPush
		result.Stale = fmt.Sprintf("%s %s; if it is the same project, run 'spur push --repo %s' once", p.source.Path, p.otherClone, result.Repo)
	}
}

// review runs Source.Review, unless that is left to a caller that gives Base. An origin that stops answering leaves the repository stale.
func (p *pusher) review(ctx context.Context, result *Result) error {
	if p.options.Base != nil {
		return nil
	}
	reviewed, err := p.source.Review(ctx, p.client, p.before, *result, p.options)
	result.IsWithheld, result.WithheldRefs = reviewed.IsWithheld, reviewed.WithheldRefs
	result.Pending = result.Pending || reviewed.Pending
	switch {
	case IsWaiting(err):
		result.needsAnswer = true
		result.waitFor(err)
	case errors.Is(err, errKeepsNoEvidence), errors.Is(err, errSourceMoved):
		result.needsAnswer, result.awaited, result.Stale = true, api.AwaitsConfirmation, err.Error()
	case err != nil:
		return err
	case result.IsWithheld && result.Stale == "":
		result.waitFor(errElsewhere)
	}
	return nil
}

type pusher struct {
	client  *client.Client
	source  *Source
	options Options
	// before is the repository as the last attempt found it, or nil if there was none.
	before *api.Repo
	// branchNote is what the attempt is to leave in the source as Notes.Branch. If it is "", that stays.
	branchNote string
	// remoteNote is what it is to leave as the ProjectNote, and heldNote as Notes.Held.
	remoteNote, heldNote string
	// hasTurnedPrivate is for Result.TurnedPrivate.
	hasTurnedPrivate bool
	// cue is for Result.cue.
	cue string
	// defaultBranch is the whole name of the branch that the attempt pushes, or "".
	defaultBranch string
	// branchName is what the attempt calls the default branch on the server.
	branchName string
	// dropped are the refs that the attempt's push deletes.
	dropped []api.Ref
	// keepsRefs says that the repository has refs, which stay though its source changes.
	keepsRefs bool
	// refs covers all attempts.
	refs RefOutcome
	// doubt is what whyGuess says of the attempt.
	doubt string
	// evidence vouches for the attempt's commit.
	evidence api.Evidence
	// otherClone is WhyOtherClone, if the attempt has nothing new for a shared repository.
	otherClone string
	// settings are those that the attempt creates the repository with, or nil.
	settings *api.FirstSettings
	// needsDates says that the server may lack the dates of files that the push leaves alone.
	needsDates bool
	// hasLanded says that the default branch and the refs are in step.
	hasLanded bool
	// hasHistory says that the answer to a push has shown the history to be on.
	hasHistory bool
	// keptHistory is Result's.
	keptHistory string
	// uploadAll is set once the server has refused a blob that it said it had.
	uploadAll bool
	// unproved says that the repository has no source, and keeps none. This one has its very commit, but may be a fork.
	unproved bool
}

// publish makes the repository public, unless another source has taken it since the push.
func (p *pusher) publish(ctx context.Context, pushed Result) (pending bool, err error) {
	if err := p.refuseUnknownRefs(ctx, pushed); err != nil {
		return false, err
	}
	own := p.source.Identity
	own.TakeOver = false
	// The server opens a repository whose origin it has recorded as closed only if the write says what that is now.
	var check *api.SourceCheck
	if p.before != nil && !p.before.Public && p.before.CloneOrigin.Closed {
		check = &api.SourceCheck{CloneOrigin: new(p.before.CloneOrigin)}
		check.CloneOrigin.Unasked = true
		if q := p.source.inquiry; q != nil {
			check.CloneOrigin = &q.host.now
		}
	}
	return own.setPublic(ctx, p.client, true, check)
}

// pushLatest pushes again if the source has moved during the upload. It may have gone back to
// the server's old commit, and then the push that was made for that move found nothing to do.
func (p *pusher) pushLatest(ctx context.Context) (Result, error) {
	result, err := p.pushUntilSettled(ctx)
	for range maxAttempts {
		if err != nil || !result.Changed || p.options.Base != nil || !p.hasMoved(ctx, result) {
			break
		}
		result, err = p.pushUntilSettled(ctx)
	}
	return result, err // If it is still busy, its next commit will be pushed too.
}

// hasMoved counts a plain folder only if it has gone back, since one with a log in it never rests.
func (p *pusher) hasMoved(ctx context.Context, pushed Result) bool {
	if q := p.source.inquiry; q != nil {
		return q.hasMoved(ctx)
	}
	if !p.source.IsGit() && p.before == nil {
		return false
	}
	head, err := p.source.tree.head(ctx)
	if p.source.IsGit() {
		return err != nil || !pushed.IsOf(head) // The next attempt reports the error.
	}
	return err == nil && !pushed.IsOf(head) && head == p.before.AcknowledgedCommit
}

func (p *pusher) pushUntilSettled(ctx context.Context) (result Result, err error) {
	refusedBlobs := false
	for range maxAttempts {
		result, err = p.attempt(ctx)
		switch {
		case api.HasCode(err, api.CodeMissingBlobs):
			// Asking again mostly does. If blobs keep going away, stop relying on any.
			p.uploadAll, refusedBlobs = refusedBlobs, true
		case api.HasCode(err, api.CodeBaseMismatch), api.HasCode(err, api.CodeChanged):
		case errors.Is(err, errChanged), errors.Is(err, errSourceMoved):
		case errors.Is(err, ErrTurnedPrivate) && p.options.publishes():
			return result, errStaysClosed(p.source.Name)
		case errors.Is(err, ErrTurnedPrivate):
			p.hasTurnedPrivate = true
		case api.HasCode(err, api.CodeHasReaders) && p.wasJustShared(ctx):
		default:
			return result, err
		}
	}
	return result, fmt.Errorf("gave up after %d attempts: %w", maxAttempts, err)
}

// wasJustShared is called when a guess has been refused. It reports whether the next attempt may do better, by asking the origin.
func (p *pusher) wasJustShared(ctx context.Context) bool {
	if IsShared(p.before) || p.options.Base != nil || !p.source.NeedsOrigin(ctx, p.before) {
		return false
	}
	now, err := Lookup(ctx, p.client, p.source.Name)
	return err == nil && IsShared(now)
}

func isSourceless(repo *api.Repo) bool { return repo.Source == "" && !IsBlank(repo) }

// CommitOf is the commit that a push to a repository replaces. The repository may be nil.
func CommitOf(repo *api.Repo) string {
	if repo == nil {
		return ""
	}
	return repo.AcknowledgedCommit
}

// Empty takes all files and refs out of a repository, and leaves its settings.
func Empty(ctx context.Context, c *client.Client, repo *api.Repo, wait bool) error {
	// All of it is to go, so a failure in between loses nothing.
	if err := new(RefOutcome).deleteAll(ctx, c, repo.Name); err != nil || IsBlank(repo) {
		return err
	}
	origin := repo.Origin
	if origin.Place != "" {
		origin.Held = LastCommit(repo)
		if _, err := c.PatchRepoAt(ctx, repo.Name, repo.Version, api.RepoPatch{Origin: &origin}); err != nil {
			return err
		}
	}
	header := api.PushHeader{Repo: repo.Name, Commit: api.NoCommit, Base: &repo.AcknowledgedCommit, Full: true, Origin: &origin}
	_, err := c.Push(ctx, client.Push{Header: withEvidence(header, api.EvidenceNamed), Wait: wait})
	return err
}
