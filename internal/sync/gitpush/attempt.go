package gitpush

import (
	"cmp"
	"context"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

func (p *pusher) attempt(ctx context.Context) (Result, error) {
	repo, err := p.locator().lookup(ctx)
	if err != nil {
		return Result{}, err
	}
	p.before, p.dropped, p.keepsRefs, p.otherClone = repo, nil, false, ""
	p.needsDates = repo != nil && (repo.NeedsDates || repo.Damaged)
	if p.options.Base != nil && *p.options.Base != CommitOf(repo) {
		return Result{}, ErrMoved
	}
	if repo != nil {
		if err := cmp.Or(p.source.Check(ctx, p.client, repo), p.source.checkKind(repo)); err != nil {
			return Result{}, err
		}
	}
	if err := p.askOriginIfShared(ctx, repo); err != nil {
		return Result{}, err
	}
	commit, branch, err := p.source.head(ctx)
	if err != nil {
		return Result{}, err
	}
	p.defaultBranch, p.heldNote = branch.Ref, ""
	if p.source.isWorkTree() {
		branch = git.Branch{}
	}
	p.branchNote = noteOfBranch(branch.Ref)
	if repo == nil {
		return p.create(ctx, commit)
	}
	if err := p.checkBranch(repo, branch); err != nil {
		return Result{}, err
	}
	base := repo.AcknowledgedCommit
	if isSameCommit(base, commit) {
		commit = base
	}
	p.unproved = false
	if isSourceless(repo) {
		switch may, err := p.mayAdopt(ctx, repo); {
		case err != nil:
			return Result{}, err
		case !may && (commit != base || repo.Public):
			return Result{}, p.source.errNotAdopted(repo)
		default:
			p.unproved = !may
		}
	}
	p.remoteNote, err = p.remoteNoteAfter(ctx, repo, commit)
	if err != nil {
		return Result{}, err
	}
	p.doubt = p.whyGuess(ctx, repo, commit)
	p.heldNote = p.ancestorAfter(ctx, repo, commit)
	switch {
	case commit == "" && IsBlank(repo):
		return p.leave(ctx, repo)
	case p.doubt != "" && IsShared(repo):
		return Result{}, p.errGuess() // The server would say the same.
	case p.doubt != "" && p.options.publishes():
		return Result{}, p.source.errStaysPrivate(p.doubt)
	}
	p.branchName = p.nameOfBranch(ctx, repo, commit)
	if commit == base && IsShared(repo) && !p.source.TakeOver && !p.isMovedHost(ctx) && !isSourceless(repo) {
		p.otherClone = p.source.WhyOtherClone(ctx, repo)
	}
	p.evidence = p.evidenceOfDefault(ctx, repo, commit)
	if err := p.decideRefs(ctx, repo, commit); err != nil {
		return Result{}, err
	}
	result, err := p.update(ctx, repo, commit)
	if result.Changed {
		for _, ref := range p.dropped {
			p.refs.DeletedRefs = append(p.refs.DeletedRefs, ref.Ref)
		}
	}
	return result, err
}

// update gives a repository that is the source's the commit, which is "" for none.
func (p *pusher) update(ctx context.Context, repo *api.Repo, commit string) (Result, error) {
	base := repo.AcknowledgedCommit
	switch {
	case commit == "":
		return p.replace(ctx, repo, change{commit: api.NoCommit, full: true, files: each[file](nil)})
	case p.lacksCommit(ctx, commit), p.otherClone != "" && !repo.Damaged:
		return p.unchanged(repo), nil
	case repo.Damaged:
		return p.replace(ctx, repo, p.source.tree.changes(ctx, "", commit))
	case isSourceless(repo) && len(p.dropped) == 0:
		return p.adopt(ctx, repo, commit)
	case commit == base && (p.branchName != repo.Branch || len(p.dropped) > 0):
		return p.replace(ctx, repo, change{commit: commit, files: each[file](nil)})
	case commit == base:
		return p.leave(ctx, repo)
	}
	return p.replace(ctx, repo, p.source.tree.changes(ctx, base, commit))
}

// lacksCommit reports an indexed commit that readers keep, and that their clone can't read.
func (p *pusher) lacksCommit(ctx context.Context, commit string) bool {
	q := p.source.inquiry
	return q != nil && !q.isHead && !q.clone.Holds(ctx, commit)
}

// create makes the repository. A push alone makes a private one.
func (p *pusher) create(ctx context.Context, commit string) (_ Result, err error) {
	p.remoteNote, err = p.source.remoteNote(ctx)
	if err != nil {
		return Result{}, err
	}
	origin := p.source.Origin
	origin.Branch = p.branchNote
	origin.Remote = joinNotes(p.remoteNote, p.source.linkNoteAfter(&api.Repo{}))
	repo := &api.Repo{Source: origin.Place, Origin: origin}
	// A new repository has no earlier commit to hide. Turning it public later would make shards write its locations twice.
	public := p.options.CreatePublic || p.options.publishes()
	if commit == "" {
		settings := api.RepoSettings{Public: public, Origin: &origin}
		if _, err := p.client.CreateRepo(ctx, p.source.Name, settings); err != nil {
			return Result{}, markUnanswered(err)
		}
		return Result{Repo: p.source.Name, Origin: origin, Searchable: true}, nil
	}
	if public {
		p.settings = &api.FirstSettings{Public: true}
		defer func() { p.settings = nil }()
	}
	p.branchName = p.nameOfBranch(ctx, repo, commit)
	p.doubt = p.whyGuess(ctx, repo, commit) // Someone may be creating it too, with readers.
	p.heldNote = p.ancestorAfter(ctx, repo, commit)
	p.evidence = p.evidenceOfDefault(ctx, repo, commit)
	repo.Origin.Held = p.heldNote
	return p.replace(ctx, repo, p.source.tree.changes(ctx, "", commit))
}

// leave records the source of a repository that has the commit already, and any dates that it lacks.
func (p *pusher) leave(ctx context.Context, repo *api.Repo) (Result, error) {
	result := p.unchanged(repo)
	result.Origin = p.originAfter(repo, false)
	err := p.recordOrigin(ctx, repo, result.Origin)
	if err == nil {
		result.Pending, err = p.restate(ctx, repo)
	}
	if err == nil && repo.NeedsDates && !p.unproved {
		result.Dated, result.DatesErr = p.addDates(ctx, result.Repo, result.Commit, result.Origin)
	}
	return result, err
}

func (p *pusher) unchanged(repo *api.Repo) Result {
	commit := repo.AcknowledgedCommit
	return Result{Repo: p.source.Name, Commit: commit, Origin: repo.Origin, Searchable: repo.IndexedCommit == commit && repo.LagSeconds == 0}
}

func (p *pusher) recordOrigin(ctx context.Context, repo *api.Repo, origin api.Origin) error {
	if origin == repo.Origin {
		return nil
	}
	// Refs that must go do so with a push, and never here.
	fate := api.RefFate{KeepRefs: p.keepsRefs && !origin.IsSame(repo.Origin)}
	_, err := p.client.PatchRepoAt(ctx, p.source.Name, repo.Version, api.RepoPatch{Origin: &origin, RefFate: fate})
	return err
}

// replace sends a change to the commit that repo has.
func (p *pusher) replace(ctx context.Context, repo *api.Repo, change change) (Result, error) {
	var end func()
	change.dates, end = p.beginDates(ctx, p.source.Name, change.commit, repo.AcknowledgedCommit)
	defer end()
	attributes, err := readAttributes(ctx, p.source.tree, change)
	if err != nil {
		return Result{}, err
	}
	header := p.header(repo, true)
	if change.commit == api.NoCommit {
		header.Origin.Held = LastCommit(repo) // It will tell whether what returns is the same.
	}
	if header.DropRefs && change.commit == repo.AcknowledgedCommit && *header.Origin == repo.Origin {
		// Such a push may pass for the repeat of one that has dropped them before.
		drop := api.RepoPatch{RefFate: api.RefFate{DropRefs: true}}
		if _, err := p.client.PatchRepoAt(ctx, p.source.Name, repo.Version, drop); err != nil {
			return Result{}, err
		}
	}
	if repo.Source == "" || header.TakeOver {
		return p.send(ctx, header, change, attributes)
	}
	// The origin is a write of its own. Unlike take_over, that fails if another source has had the repository since it was checked.
	if !header.Guess {
		if err := p.recordOrigin(ctx, repo, *header.Origin); err != nil {
			return Result{}, err
		}
		return p.send(ctx, header, change, attributes)
	}
	// A guess goes first, so that it has changed nothing if it is refused.
	after := *header.Origin
	header.Origin = &repo.Origin
	result, err := p.send(ctx, header, change, attributes)
	if err != nil {
		return Result{}, err
	}
	result.Origin = after
	return result, p.recordOrigin(ctx, repo, after)
}

func (p *pusher) header(repo *api.Repo, pushing bool) api.PushHeader {
	header := api.PushHeader{
		Repo: p.source.Name, Base: &repo.AcknowledgedCommit, Branch: p.branchName,
		Origin: new(p.originAfter(repo, pushing)), TakeOver: p.source.TakeOver, Guess: p.doubt != "", Settings: p.settings,
	}
	header.KeepRefs = p.keepsRefs && header.TakeOver && header.Origin.Place != repo.Origin.Place
	if len(p.dropped) > 0 {
		// The files, the origin and the refs change in one write. A take-over from another place drops them by itself.
		header.TakeOver = true
		header.DropRefs = repo.Source == "" || header.Origin.Place == repo.Origin.Place
	}
	return withEvidence(header, p.evidence)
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
	renamed, err := p.send(ctx, header, change{commit: commit, files: each[file](nil)}, nil)
	result.Commit, result.Searchable = commit, renamed.Searchable
	return result, err
}

func (p *pusher) originAfter(repo *api.Repo, pushing bool) api.Origin {
	if p.unproved {
		return api.Origin{}
	}
	after := p.source.originAfter(repo, pushing)
	after.Branch, after.Held = cmp.Or(p.branchNote, after.Branch), cmp.Or(p.heldNote, after.Held)
	after.Remote = joinNotes(p.remoteNote, p.source.linkNoteAfter(repo))
	if pushing && !IsBlank(repo) && (p.source.TakeOver || p.doubt != "") {
		after.Held = p.heldNote // The old one may be of another project than the one that comes now.
	}
	return after
}
