package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// keptPrefix is where a clone keeps the remote's refs. Each goes by the hash of its name, so that fix and fix/a
// can't clash, nor Fix and fix on a disk that ignores case.
const keptPrefix = "refs/kept/"

func keptName(ref string) string { return fmt.Sprintf("%s%x", keptPrefix, sha256.Sum256([]byte(ref))) }

func (s *step) listRefs(ctx context.Context) *heldRefs {
	held := &heldRefs{refused: s.target.record.refMemory.Refused()}
	if s.repo != nil {
		held.onServer, held.err = gitpush.ListRefs(ctx, s.config.Client, s.repo.Name)
	}
	return held
}

func (s *step) pushRefs(ctx context.Context, plan gitpush.RefPlan) error {
	s.hasPushedRefs = true
	outcome, err := s.applyRefs(ctx, plan)
	s.target.record.refMemory.Log(s.config.Log, s.name, outcome)
	if err == nil && len(s.outrun) > 0 {
		return fmt.Errorf("%s: %w", slices.Min(s.outrun), errOutrun)
	}
	if !plan.IsEmpty() && ctx.Err() == nil {
		err = s.reviewRefs(ctx, err)
	}
	if err == nil && s.config.Wait {
		return gitpush.AwaitRefs(ctx, s.config.Client, s.name, s.selection)
	}
	return err
}

// applyRefs lets no ref that can't be fetched hold up the others.
func (s *step) applyRefs(ctx context.Context, plan gitpush.RefPlan) (gitpush.RefOutcome, error) {
	var unfetched error
	if s.target.path == "" {
		indexed := s.countIndexed(plan.Push)
		plan.Push, unfetched = s.fetchRefs(ctx, plan.Push)
		if errors.Is(unfetched, errBadRef) && s.countIndexed(plan.Push) == indexed && len(s.outrun) == 0 {
			unfetched = fmt.Errorf("%w; %w", unfetched, errRestInStep)
		}
	}
	local, err := s.openLatest()
	if err != nil {
		return gitpush.RefOutcome{LeftOut: plan.LeftOut}, err
	}
	outcome, err := gitpush.RefPush{
		Client: s.config.Client, Source: local, Default: s.sent, Memory: &s.target.record.refMemory,
		Options: gitpush.Options{Wait: s.config.Wait, WholeHistory: s.wholeHistory},
	}.Apply(ctx, plan)
	return outcome, cmp.Or(err, unfetched)
}

func (s *step) countIndexed(updates []gitpush.RefUpdate) (count int) {
	for _, update := range updates {
		if slices.ContainsFunc(s.held.onServer, func(ref api.Ref) bool { return ref.Ref == update.Name }) {
			count++
		}
	}
	return count
}

// reviewRefs lists the source again after a change, and returns what is left of that change's failure.
// A ref that has moved or gone since the first listing explains a failed fetch, and needs another step.
func (s *step) reviewRefs(ctx context.Context, failure error) error {
	if s.inquiry != nil || s.noteLimit(failure) || (failure != nil && !gitpush.IsUnreadable(failure)) {
		return failure
	}
	now := s.target.list(ctx, s.selection)
	before := s.fetched.refs
	if s.target.path != "" {
		before = s.fetched.ownRefs
	}
	hasMoved := !slices.Equal(now.refs, before)
	switch {
	case now.err != nil || now.refsErr != nil:
		return failure // A source that has just gone down is the next pass's business.
	case hasMoved && failure == nil:
		return errBehind
	case hasMoved:
		return fmt.Errorf("%w: %w", errOutrun, failure)
	case errors.Is(failure, errBadRef):
		return failure
	case failure != nil:
		// Starting afresh mends a clone that is damaged, or locked by a git that was killed.
		return errors.Join(failure, os.RemoveAll(s.target.record.cloneDir()))
	case s.target.path == "":
		return s.target.clone(ctx).keepOnly(ctx, now.refs)
	}
	return nil
}

// errBadRef says that an empty clone can't fetch a ref either, so the fault is the remote's.
var errBadRef = errors.New("can't be fetched")

// fetchRefs returns those of the updates whose commit the clone then has, and the first reason why one is lacking.
// A tag of something else is no failure.
func (s *step) fetchRefs(ctx context.Context, updates []gitpush.RefUpdate) (ready []gitpush.RefUpdate, failure error) {
	if len(updates) == 0 {
		return nil, nil
	}
	var refs []git.Ref
	for _, update := range updates {
		refs = append(refs, update.Ref)
	}
	c := s.target.clone(ctx)
	unfetched := s.fetchByHalves(ctx, c, refs)
	objects, err := c.ObjectsOf(ctx, refs)
	for i, object := range objects {
		ref := refs[i]
		switch {
		case unfetched[ref] != nil:
			failure = cmp.Or(failure, unfetched[ref])
		case object.IsCommit:
			ready = append(ready, updates[i])
		case object.ID != "":
		case c.goBack(ctx, keptName(ref.Name), ref.Commit, 1) == nil:
			ready = append(ready, updates[i])
		default:
			failure = cmp.Or(failure, errOutrun)
		}
	}
	return ready, cmp.Or(err, failure)
}

// fetchByHalves returns why each ref that it couldn't fetch has failed. Git fetches all or none, so while the remote is up, a failure is narrowed down.
func (s *step) fetchByHalves(ctx context.Context, c clone, refs []git.Ref) map[git.Ref]error {
	unfetched := map[git.Ref]error{}
	err := c.fetchByName(ctx, refs)
	switch {
	case err == nil:
		return unfetched
	case s.noteLimit(err), c.list(ctx, gitpush.Selection{}).err != nil:
	case len(refs) > 1:
		unfetched = s.fetchByHalves(ctx, c, refs[:len(refs)/2])
		maps.Copy(unfetched, s.fetchByHalves(ctx, c, refs[len(refs)/2:]))
		return unfetched
	case c.probe(ctx, refs[0].Commit, func(empty clone) error { return empty.fetchByName(ctx, refs) }) != nil:
		err = fmt.Errorf("%s %w: %w", refs[0].Name, errBadRef, err)
	}
	for _, ref := range refs {
		unfetched[ref] = err
	}
	return unfetched
}

func (c clone) fetchByName(ctx context.Context, refs []git.Ref) error {
	var refspecs []string
	for _, ref := range refs {
		refspecs = append(refspecs, "+"+ref.Name+":"+keptName(ref.Name))
	}
	return c.fetchAll(ctx, refspecs, depthOf(1))
}

// withoutOtherTags drops the tags that an earlier fetch has shown to be of a tree or a blob. A listing doesn't tell.
func (c clone) withoutOtherTags(ctx context.Context, refs []git.Ref) (kept []git.Ref) {
	objects, err := c.ObjectsOf(ctx, refs)
	if err != nil {
		return refs // There is no clone yet, or the next fetch finds what is wrong with it.
	}
	for i, object := range objects {
		if object.ID == "" || object.IsCommit {
			kept = append(kept, refs[i])
		}
	}
	return kept
}

// keepOnly lets go of the commits of all other refs. Those of these are the bases of their next pushes.
func (c clone) keepOnly(ctx context.Context, refs []git.Ref) error {
	isListed := map[string]bool{}
	for _, ref := range refs {
		isListed[keptName(ref.Name)] = true
	}
	kept, err := c.Run(ctx, "for-each-ref", "--format=%(refname)", keptPrefix)
	if err != nil {
		return err
	}
	var deletions strings.Builder
	for name := range strings.FieldsSeq(kept) {
		if !isListed[name] {
			deletions.WriteString("delete " + name + "\n")
		}
	}
	if _, err := c.RunWithInput(ctx, deletions.String(), "update-ref", "--stdin"); err != nil {
		return errors.Join(err, os.RemoveAll(c.Dir))
	}
	c.tidy(ctx)
	return nil
}
