package mirror

import (
	"cmp"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// A source's refs are listed in the same answer as its default branch, and only the commits of that listing are pushed, whenever
// they are fetched. So what the rules between the fetch and the push find out, of the source's visibility and identity, covers the refs too.

// heldRefs is the outcome of listRefs.
type heldRefs struct {
	onServer []api.Ref
	refused  map[git.Ref]string
	err      error
}

// readServersRefs comes before the fetch, so that a ref which a hook pushes meanwhile is neither deleted nor put back.
func readServersRefs(f *facts) action {
	if f.held == nil && !f.selection.IsEmpty() {
		return listRefs{}
	}
	return nil
}

// refPlan is empty if either listing has failed.
func (f *facts) refPlan() (gitpush.RefPlan, error) {
	if f.selection.IsEmpty() || f.fetched.head == "" {
		return gitpush.RefPlan{}, nil
	}
	if err := cmp.Or(f.held.err, f.fetched.refsErr); err != nil {
		return gitpush.RefPlan{}, err
	}
	refs := gitpush.RefFacts{
		Selection: f.selection, OnServer: f.held.onServer, Refused: f.held.refused,
		Default: f.fetched.branch.Ref, KeepsDefault: f.fetched.keepsDefault, Unseen: f.fetched.unseen, Unlisted: f.fetched.unlisted,
	}
	var hidden []gitpush.LeftOutRef
	for _, ref := range f.fetched.refs {
		if f.isHidden(ref) {
			hidden = append(hidden, gitpush.LeftOutRef{Ref: ref.Name, Reason: "it is public, and its host shows them only after a login"})
		} else {
			refs.AtSource = append(refs.AtSource, ref)
		}
	}
	plan := refs.Plan()
	plan.LeftOut = append(plan.LeftOut, hidden...)
	return plan, nil
}

// isHidden reports a ref that the repository mustn't have, since it is public and a stranger can't list that.
func (f *facts) isHidden(ref git.Ref) bool {
	for _, answer := range f.access {
		if answer.hidden[ref.Name] {
			return f.repo != nil && f.repo.Public
		}
	}
	return false
}

// followRefs is the last rule, so no trouble with refs holds back the default branch or a setting.
func followRefs(f *facts) action {
	if f.selection.IsEmpty() || f.hasPushedRefs {
		return nil
	}
	if f.pushed.outdatesRefs {
		return finish{errOutrun}
	}
	plan, err := f.refPlan()
	if err != nil {
		return finish{err}
	}
	// It is private only until the outage ends, and nothing has shown which refs a stranger may see.
	if f.known.HiddenVersion != "" && f.undecided() != nil && len(plan.Push) > 0 {
		return finish{f.undecided()}
	}
	plan.Push = slices.DeleteFunc(plan.Push, func(update gitpush.RefUpdate) bool { return slices.Contains(f.outrun, update.Name) })
	plan.Delete = slices.DeleteFunc(plan.Delete, func(name string) bool { return slices.Contains(f.outrun, name) })
	return pushRefs{plan}
}
