package gitpush

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/git"
)

// RefOutcome says what a push did to a repository's branches and tags.
type RefOutcome struct {
	// PushedRefs go by their long names.
	PushedRefs  []Result     `json:"refs,omitempty"`
	DeletedRefs []string     `json:"deleted_refs,omitempty"`
	LeftOut     []LeftOutRef `json:"left_out_refs,omitempty"`
	// Unmatched has the flags that select nothing at the source.
	Unmatched []string `json:"-"`
	// hasMetReaders says that the server has refused a ref as a guess.
	hasMetReaders bool
	// listed has the source's own selected refs, as of the last push.
	listed []git.Ref
	// hasYielded says that Options.yields has left some to a later push.
	hasYielded bool
}

// RefPush carries out a RefPlan, once the default branch's push has shown that the repository is the source's.
//
// Each ref's push names the repository's origin and the ref's old commit, so it lands only while both still hold.
// A folder may also have the refs of forks and other projects that were fetched into it. So unless its repository was named, a ref
// is a guess, as whyGuess has it. A trusted folder's is sure if it shares history with the default branch or with its own indexed commit.
type RefPush struct {
	Client *client.Client
	// Source is a git repository that has every commit of the plan, and Default the result of its push.
	Source  *Source
	Default Result
	Options Options
	Memory  *RefMemory

	// merged has those of the plan's commits that are known to be in the default branch's history.
	merged []string
}

const whyGuessed = "others can read it, and they may be a fork's or another project's; if they belong there, push them once with --repo"

// ListRefs returns a repository's refs on the server. One that doesn't exist has none.
func ListRefs(ctx context.Context, c *client.Client, repo string) ([]api.Ref, error) {
	list, err := c.Refs(ctx, repo, "")
	if api.HasCode(err, api.CodeNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return list.Refs, nil
}

// Apply pushes one ref at a time, so that an import takes no more of the server than any other push. A ref that
// can't be read or is refused doesn't stop the others. It fails if that may pass or leaves the ref at an older
// commit, and with ErrMoved if the plan is out of date. The outcome holds after an error too.
func (r RefPush) Apply(ctx context.Context, plan RefPlan) (outcome RefOutcome, _ error) {
	outcome.LeftOut = plan.LeftOut
	r.Options.history = new(git.History)
	defer r.addDates(ctx, plan.Undated)
	if plan.IsEmpty() {
		return outcome, outcome.errStale()
	}
	if err := r.refuseFork(ctx); err != nil {
		return outcome, err
	}
	for _, ref := range plan.Delete {
		if err := outcome.delete(ctx, r.Client, r.Default.Repo, ref); err != nil {
			return outcome, err
		}
		r.Source.inquiry.forget(ref)
	}
	r.merged = r.findMerged(ctx, plan.Push)
	var failure error
	uploads := uploadWaiter{client: r.Client}
	for i, update := range plan.Push {
		if len(outcome.PushedRefs) > 0 && r.Options.yields != nil && r.Options.yields() {
			outcome.hasYielded = true
			break
		}
		if len(outcome.PushedRefs) == 0 {
			uploads.await(ctx, r.Default)
		} else {
			uploads.await(ctx, outcome.PushedRefs[len(outcome.PushedRefs)-1])
		}
		// The server answers a wait sooner than polling would, and the earlier refs are mostly searchable by then.
		isLast := i == len(plan.Push)-1
		err := r.update(ctx, update, r.Options.Wait && isLast, &outcome)
		if (IsUnreadable(err) || api.HasCode(err, api.CodeTooLarge) || api.HasCode(err, api.CodeInvalidRequest)) && ctx.Err() == nil {
			failure = cmp.Or(failure, fmt.Errorf("%s: %w", update.Name, err))
		} else if err != nil {
			return outcome, fmt.Errorf("%s: %w", update.Name, err)
		}
		if r.Options.Progress != nil {
			r.Options.Progress(float64(i+1) / float64(len(plan.Push)))
		}
	}
	return outcome, cmp.Or(failure, outcome.errStale())
}

// errStale names the first ref that stays at an older commit than its source's, or is nil.
func (o RefOutcome) errStale() error {
	for _, left := range o.LeftOut {
		if left.IsStale {
			return fmt.Errorf("%s keeps an older commit (%s)", left.Ref, left.Reason)
		}
	}
	return nil
}

// IsUnreadable reports a push that failed because git couldn't read the source.
func IsUnreadable(err error) bool {
	_, isGits := errors.AsType[*git.Error](err)
	return isGits || errors.Is(err, git.ErrNoContent)
}

func (r RefPush) update(ctx context.Context, update RefUpdate, waits bool, outcome *RefOutcome) error {
	result, err := r.send(ctx, update, waits)
	var reason string
	switch {
	case err == nil:
		outcome.PushedRefs = append(outcome.PushedRefs, result)
		r.Source.inquiry.forget(update.Name)
		return nil
	case api.HasCode(err, api.CodeBaseMismatch), api.HasCode(err, api.CodeChanged), api.HasCode(err, api.CodeNotFound), errors.Is(err, errSourceMoved):
		return fmt.Errorf("%w: %w", ErrMoved, err)
	case api.HasCode(err, api.CodeHasReaders):
		reason, outcome.hasMetReaders = whyGuessed, true
	case api.HasCode(err, api.CodeTooLarge) && api.RetryAfter(err) == 0:
		reason = err.Error()
	default:
		return err
	}
	if reason != whyGuessed || !r.Source.NeedsOrigin(ctx, r.repo()) {
		r.Memory.noteRefusal(update.Ref, reason)
	}
	outcome.LeftOut = append(outcome.LeftOut, LeftOutRef{Ref: update.Name, Reason: reason, IsStale: update.Base != ""})
	return nil
}

func (r RefPush) pusher(waits bool) *pusher {
	return &pusher{client: r.Client, source: r.Source, options: Options{Wait: waits, WholeHistory: r.Options.WholeHistory, history: r.Options.history}}
}

// addDates comes after the plan's other work, and leaves the rest to a later push once that is due.
func (r RefPush) addDates(ctx context.Context, refs []git.Ref) {
	for _, ref := range refs {
		if ctx.Err() != nil || r.Options.yields != nil && r.Options.yields() {
			return
		}
		if _, err := r.pusher(r.Options.Wait).addDates(ctx, api.LongName(r.Default.Repo, ref.Name), ref.Commit, r.Default.Origin); err != nil {
			return // The server goes on asking for them.
		}
	}
}

func (r RefPush) send(ctx context.Context, update RefUpdate, waits bool) (result Result, err error) {
	p := r.pusher(waits)
	p.needsDates = update.NeedsDates || update.IsDamaged
	header := api.PushHeader{
		Repo: api.LongName(r.Default.Repo, update.Name), Base: &update.Base, Origin: &r.Default.Origin, Guess: r.isGuess(ctx, update),
	}
	header = withEvidence(header, r.Source.evidenceFor(ctx, r.repo(), update.Commit, header.Guess))
	if header.Guess && r.Options.publishes() {
		return Result{}, p.errGuess() // The server would take it, since the repository turns public only afterwards.
	}
	base := update.Base
	if update.IsDamaged {
		base = ""
	}
	change := r.Source.tree.changes(ctx, base, update.Commit)
	attributes, err := readAttributes(ctx, r.Source.tree, change)
	if err != nil {
		return Result{}, err
	}
	// Asking again mostly does. If blobs keep going away, stop relying on any.
	for _, uploadAll := range []bool{false, false, true} {
		p.uploadAll = uploadAll
		result, err = p.send(ctx, header, change, attributes)
		if !api.HasCode(err, api.CodeMissingBlobs) {
			break
		}
	}
	return result, err
}

// findMerged walks the history once for an import, where proving each old tag alone would walk most of it again.
func (r RefPush) findMerged(ctx context.Context, updates []RefUpdate) []string {
	// So few are mostly new work, which is near the default branch.
	const few = 4
	clone, isFolder := r.Source.folderClone()
	if !isFolder || r.Source.TakeOver || r.Source.ownsAllRefs() || len(updates) <= few || r.Source.NeedsOrigin(ctx, r.repo()) {
		return nil
	}
	var commits []string
	for _, update := range updates {
		commits = append(commits, update.Commit)
	}
	merged, _ := clone.Ancestors(ctx, r.Default.Commit, commits) // Without them, each is proved alone.
	return merged
}

func (r RefPush) isGuess(ctx context.Context, update RefUpdate) bool {
	clone, isFolder := r.Source.folderClone()
	switch {
	case !isFolder, r.Source.inquiry != nil:
		return false
	case r.Source.TakeOver:
		return commitAt(ctx, clone, update.Name) != update.Commit && r.Source.hasOriginToAsk(ctx, r.repo()) // It has only been fetched.
	case r.Source.NeedsOrigin(ctx, r.repo()), r.whyOtherClone(ctx) != "":
		return true
	case r.Source.ownsAllRefs(), slices.Contains(r.merged, update.Commit):
		return false
	}
	return !clone.SharesHistory(ctx, update.Commit, update.Base) && !clone.SharesHistory(ctx, update.Commit, r.Default.Commit)
}

// repo returns what the default branch's push has shown of the repository.
func (r RefPush) repo() *api.Repo {
	return &api.Repo{Origin: r.Default.Origin, AcknowledgedCommit: r.Default.Commit}
}

func (r RefPush) whyOtherClone(ctx context.Context) string {
	return r.Source.WhyOtherClone(ctx, r.repo())
}

// refuseFork is for a fork at the very commit that is indexed, whose default branch has passed with nothing
// to push. The server can refuse its pushes as guesses, but not its deletions.
func (r RefPush) refuseFork(ctx context.Context) error {
	p := pusher{client: r.Client, source: r.Source}
	if r.Default.Origin.Place == "" {
		return p.source.errNotAdopted(&api.Repo{Name: r.Default.Repo})
	}
	if r.Source.TakeOver {
		return nil
	}
	p.doubt = r.whyOtherClone(ctx)
	if p.doubt == "" {
		return nil
	}
	mayBeShared, err := p.mayBeShared(ctx, r.Default.Repo)
	if mayBeShared {
		return p.errGuess()
	}
	return err
}

func (o *RefOutcome) delete(ctx context.Context, c *client.Client, repo, ref string) error {
	if err := c.DeleteRepo(ctx, api.LongName(repo, ref)); err != nil && !api.HasCode(err, api.CodeNotFound) {
		return fmt.Errorf("deleting %s: %w", ref, markUnanswered(err))
	}
	o.DeletedRefs = append(o.DeletedRefs, ref)
	return nil
}

// deleteAll is for a repository that is emptied. It includes the refs that no one has selected now.
func (o *RefOutcome) deleteAll(ctx context.Context, c *client.Client, repo string) error {
	refs, err := ListRefs(ctx, c, repo)
	if err != nil {
		return err
	}
	for _, ref := range refs {
		if err := o.delete(ctx, c, repo, ref.Ref); err != nil {
			return err
		}
	}
	return nil
}
