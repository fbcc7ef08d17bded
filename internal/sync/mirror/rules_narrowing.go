package mirror

import (
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/copied"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// audience is what a host's listing tells of who reads a repository.
type audience struct {
	owner string
	reach forge.Reach
}

func audienceOf(repoPath string, reach forge.Reach) audience {
	return audience{strings.ToLower(path.Dir(repoPath)), reach}
}

// isWithin reports whether all who read a repository by this audience also do by another.
func (a audience) isWithin(other audience) bool {
	return a.owner == other.owner && a.reach <= other.reach
}

var errAwaitsRemovals = errors.New("its new commits wait for a pass of permissions, since it may have lost readers on its host")

// awaitRemovals keeps new commits from the readers that a repository had before it was closed, or moved to another owner.
// Only a survey can say who stays, so they wait for the removals of one that has seen it as it is now.
func awaitRemovals(f *facts) action {
	if f.relisted == nil || f.repo == nil {
		return nil
	}
	if !f.copiesReaders {
		return dropSiteWideReaders(f)
	}
	if slices.ContainsFunc(f.repo.Readers, f.share.IsOthers) {
		return finish{errAwaitsRemovals} // A pass of its former share has given those since this one's.
	}
	now := audienceOf(f.relisted.Path, f.relisted.Reach)
	surveyed, isSurveyed := f.surveyed[f.target.onHost().id()]
	// One that has no copied reader yet may be about to get those of the last survey.
	if isSurveyed && surveyed.isWithin(now) || !isSurveyed && !slices.ContainsFunc(f.repo.Readers, copied.IsReader) {
		return nil
	}
	return finish{errAwaitsRemovals}
}

// isSiteWide reports a reader that is given only for a repository's visibility.
func isSiteWide(reader string) bool {
	_, group := copied.SplitTeam(reader)
	return slices.Contains([]string{copied.AccountsGroup, "site/everyone", "site/internal", "site/unrestricted"}, group)
}

// dropSiteWideReaders is what a sync that makes no surveys can do for a repository that has turned private.
func dropSiteWideReaders(f *facts) action {
	kept := slices.DeleteFunc(slices.Clone(f.repo.Readers), isSiteWide)
	if f.relisted.Reach == forge.OnlyGranted && len(kept) < len(f.repo.Readers) {
		return setReaders{kept}
	}
	return nil
}

// requireOwnOrigin doesn't let an origin alone bring a target's files into a repository of another name. Shared history
// proves nothing here, since a pusher may claim any commit. While there is nothing new to bring, the record stays as it is.
func requireOwnOrigin(f *facts) action {
	if f.repo == nil || f.pushed != nil || !gitpush.MayBe(f.repo.Origin, f.origin) {
		return nil
	}
	if isVouched, question := f.isVouchedFor(); isVouched || question != nil {
		return question
	}
	hint := "If it is that repository, run 'spur sync --once --repo " + f.repo.Name + " URL', with any --branch and --tag."
	switch {
	case isRenamed(f.target, f.known, f.repo):
		hint = "If it is that repository, run 'spur repo rename " + f.repo.Name + " " + f.target.listed.name + "'."
	case gitpush.IsBlank(f.repo) && !gitpush.IsShared(f.repo):
		return nil
	case f.bringsNothingNew():
		return finish{}
	}
	return finish{api.Errorf(api.CodeOtherSource, hint+" Otherwise use 'spur repo delete'.",
		"%s claims to come from %s, but nothing shows that the admin has said so", f.repo.Name, f.origin.Place)}
}

func (f *facts) bringsNothingNew() bool {
	refs, err := f.refPlan()
	return err == nil && refs.IsEmpty() && f.fetched.head == f.repo.AcknowledgedCommit && !f.repo.IsWithheld() && len(f.withheldRefs()) == 0
}

// isVouchedFor reports whether something that only the admin writes ties the server's repository to the target. Its origin
// doesn't, since a token that can only push may have written that: its place at any time, and the rest in an earlier release.
func (f *facts) isVouchedFor() (bool, action) {
	isRecorded := f.known.hasOwnOrigin() && gitpush.MayBe(f.repo.Origin, f.known.Origin)
	if isRecorded || f.takeOver || f.repo.SourceConfirmed || f.isCalled(f.repo.Name) {
		return true, nil
	}
	return f.prove(proof{claim: wasCalled})
}

// ownNames are those that the user or the target's own path gives it.
func (f *facts) ownNames() []string {
	t := f.target
	names := []string{f.known.Given, t.pathName}
	if t.localPath() == "" {
		names = append(names, t.remote.name())
	} else {
		names = slices.Concat(names, gitpush.NamesOfPath(t.localPath()), t.shortNames())
	}
	if listed := t.onHost(); listed != nil {
		names = append(names, listed.name)
	}
	return without(sortedSet(names), []string{""})
}

func (f *facts) isCalled(name string) bool {
	return slices.ContainsFunc(f.ownNames(), func(own string) bool { return strings.EqualFold(own, name) })
}
