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
	switch {
	case f.repo == nil:
		return nil
	case f.awaitsMove():
		return finish{errAwaitsRemovals}
	case !f.copiesReaders, f.target.onHost() == nil:
		return dropOutdatedReaders(f)
	case f.relisted == nil:
		return nil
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

// changesOwner reports a repository that has copied readers, and that its host has under another owner than its origin says.
func (f *facts) changesOwner(onHost string) bool {
	if !slices.ContainsFunc(f.repo.Readers, copied.IsReader) {
		return false
	}
	was, now := strings.ToLower(path.Dir(f.repo.Origin.Place)), strings.ToLower(gitpush.RemotePlace("", path.Dir(onHost)))
	if listed := f.target.listed; listed != nil {
		// Only a listing tells where the host's own path ends, and so a subgroup from a group of its name.
		if owner, isOnHost := strings.CutPrefix(was, strings.ToLower(path.Dir(placeOf(listed.org.PageURL("any"))))+"/"); isOnHost {
			return "/"+owner != now
		}
	}
	return !strings.HasSuffix(was, now)
}

// awaitsMove keeps a repository at its old place until the removals of a survey that has seen it at the new one. So its origin
// tells every other sync whose readers it has.
func (f *facts) awaitsMove() bool {
	listed := f.target.listed
	if !f.copiesReaders || listed == nil || !f.repo.Origin.HasSameID(f.origin) || !f.changesOwner(listed.Path) {
		return false
	}
	return f.surveyed[listed.id()].owner != audienceOf(listed.Path, 0).owner
}

// dropOutdatedReaders is for a sync that makes no surveys. Before it brings new commits, it takes away the copied readers that
// the host's answer doesn't bear out. The sync that copies them gives back any that should stay.
func dropOutdatedReaders(f *facts) action {
	now := f.relisted
	if f.identified != nil && f.identified.err == nil && f.repo.Origin.HasSameID(f.originNow()) {
		now = &f.identified.Repo
	}
	if now == nil || now.Path == "" {
		return nil
	}
	isMoved := f.changesOwner(now.Path)
	kept := slices.DeleteFunc(slices.Clone(f.repo.Readers), func(reader string) bool {
		return copied.IsReader(reader) && (isMoved || isOfKind(reader, earlierGroup) || leastReach(reader, *now) > now.Reach)
	})
	if len(kept) < len(f.repo.Readers) {
		return setReaders{kept}
	}
	return nil
}

// leastReach returns how far a repository must be open for its host to give it a copied reader.
func leastReach(reader string, repo forge.Repo) forge.Reach {
	_, group := copied.SplitTeam(reader)
	switch kind, _, _ := strings.Cut(group, "/"); {
	case group == copied.AccountsGroup, group == "site/everyone":
		return forge.Strangers
	case group == "site/internal", group == "site/unrestricted", kind == "internal":
		return forge.SignedIn
	case kind == "org" && repo.MayOpenToMembers():
		return forge.OwnersMembers
	}
	return forge.OnlyGranted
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
