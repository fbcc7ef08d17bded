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
	now := audienceOf(f.relisted.Path, f.relisted.Reach)
	surveyed, isSurveyed := f.surveyed[f.target.onHost().id()]
	// One that has no copied reader yet may be about to get those of the last survey.
	if isSurveyed && surveyed.isWithin(now) || !isSurveyed && !slices.ContainsFunc(f.repo.Readers, copied.IsReader) {
		return nil
	}
	return finish{errAwaitsRemovals}
}

// siteWideReaders are given only for a repository's visibility.
var siteWideReaders = []string{everyone, "team:" + teamPrefix + "site/internal", "team:" + teamPrefix + "site/unrestricted"}

// dropSiteWideReaders is what a sync that makes no surveys can do for a repository that has turned private.
func dropSiteWideReaders(f *facts) action {
	kept := without(f.repo.Readers, siteWideReaders)
	if f.relisted.Reach == forge.OnlyGranted && len(kept) < len(f.repo.Readers) {
		return setReaders{kept}
	}
	return nil
}

// requireOwnOrigin doesn't let an origin alone bring a target's files into a repository of another name. A token that can only push may
// have written it: its place at any time, and the rest in an earlier release. Unless the record vouches for it, their histories must meet.
func requireOwnOrigin(f *facts) action {
	if f.repo == nil || f.takeOver || f.pushed != nil || f.target.isCalled(f.repo.Name) {
		return nil
	}
	if !gitpush.MayBe(f.repo.Origin, f.origin) || gitpush.MayBe(f.repo.Origin, f.known.Origin) {
		return nil
	}
	// A sync's only copy has been renamed by the admin. Its history may have been rewritten since.
	// So that isn't asked for if nobody would gain, if requireSameRepository will ask, or if the origin has more than an id that is easy to guess.
	_, isJudgedLater := f.doubts()
	hasItsCreation := f.origin.Created != 0 && f.origin.Created == f.repo.Origin.Created
	needsNoHistory := !gitpush.IsShared(f.repo) || isJudgedLater || hasItsCreation
	if f.repo.Origin.Sync != "" && !f.target.hasCopies && needsNoHistory {
		return nil
	}
	last := gitpush.LastCommit(f.repo)
	if last == f.fetched.head || gitpush.IsBlank(f.repo) && !gitpush.IsShared(f.repo) {
		return nil
	}
	if last != "" {
		if isSame, question := f.prove(proof{claim: continues, commit: last}); isSame || question != nil {
			return question
		}
	}
	return finish{api.Errorf(api.CodeOtherSource, "If it is that repository, sync its URL once with --repo. Otherwise use 'spur repo delete'.",
		"%s claims to come from %s, but has none of its history", f.repo.Name, f.origin.Place)}
}

// isCalled reports a name that the user or the target's own path gives it.
func (t target) isCalled(name string) bool {
	names := append(t.shortNames(), t.pathName)
	if t.named {
		names = append(names, t.name)
	}
	if listed := t.onHost(); listed != nil {
		names = append(names, listed.name)
	}
	return slices.ContainsFunc(names, func(own string) bool { return strings.EqualFold(own, name) })
}
