package mirror

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// check finds out whether a claim about the target is true.
func (s *step) check(ctx context.Context, p proof) (bool, error) {
	switch p.claim {
	case holds:
		return s.stillHas(ctx, p.commit)
	case continues:
		return s.continues(ctx, p.commit, p.ancestor)
	case stillGives:
		return s.stillGives(ctx)
	case wasCalled:
		return s.wasCalled(ctx)
	case mayTake:
		return s.id.MayClose(ctx, s.config.Client, s.repo), nil
	}
	reason, err := s.whyNotPublic(ctx)
	if reason != "" {
		s.config.Log.Warn("--public doesn't apply, since "+reason+howToOpen, "repo", s.name)
	}
	return reason == "", err
}

func (s *step) wasCalled(ctx context.Context) (bool, error) {
	for _, name := range s.ownNames() {
		for former, err := range s.config.Client.FormerNames(ctx, name) {
			if err != nil {
				return false, err
			}
			if former.CurrentName == s.repo.Name && gitpush.MayBe(former.Origin, s.origin) {
				return true, nil
			}
		}
	}
	listed := s.target.listed
	if listed == nil {
		return false, nil
	}
	now, err := listed.org.Get(ctx, s.repo.Name) // A host that is down proves nothing.
	return err == nil && now.ID == listed.ID, nil
}

// identify asks the host that git has fetched from, which may be behind a redirect.
func (s *step) identify(ctx context.Context, isAwaited bool) *identified {
	remote, at := s.target.clone(ctx), cmp.Or(s.fetched.redirect, s.target.remote.url)
	repo, err := s.identifier.Identify(ctx, forge.Question{
		URL: at, IsAwaited: isAwaited, Transport: remote.TransportFor,
		IsDirect: func() bool { return isSameAddress(remote.ExpandURL(ctx, at), at) },
		Logins:   []func(context.Context, string) string{remote.LoginFor, remote.LoginSentTo},
	})
	return &identified{repo, err}
}

// isSameAddress passes over a login that git's url.insteadOf has added.
func isSameAddress(expanded, plain string) bool {
	r, err := parseRemote(expanded)
	return expanded == plain || (err == nil && r.url == plain)
}

// local is the target's folder or clone, which the fetch has found to be a repository.
func (s *step) local() git.Repo {
	repo, _ := git.Find(s.target.latest())
	return repo
}

func (s *step) stillHas(ctx context.Context, commit string) (bool, error) {
	switch {
	case strings.Trim(commit, "0") == "", s.fetched != nil && s.fetched.head == commit:
		return true, nil
	case s.target.path != "":
		return s.local().Continues(ctx, s.fetched.head, commit), nil
	}
	return s.target.clone(ctx).remoteHas(ctx, commit)
}

// continues tells a push or a force-push from another repository, which has neither the last commit nor any before it.
func (s *step) continues(ctx context.Context, last, ancestor string) (bool, error) {
	if s.local().SharesHistory(ctx, s.fetched.head, last) {
		return true, nil
	}
	if has, err := s.stillHas(ctx, last); has || err != nil || ancestor == "" {
		return has, err
	}
	found, err := s.ancestors(ctx, []string{ancestor})
	return len(found) > 0, err
}

// stillGives allows for branches that have gained commits since the fetch.
func (s *step) stillGives(ctx context.Context) (bool, error) {
	remote := s.target.clone(ctx)
	now := remote.list(ctx, s.selection)
	if now.err != nil {
		s.noteLimit(now.err)
		return false, now.err
	}
	head := refToFetch(now.branch)
	tips := now.tips()
	plan, _ := s.refPlan() // followRefs reports a failure.
	wanted := map[string]string{head: s.fetched.head}
	for _, update := range plan.Push {
		wanted[update.Name] = update.Commit
	}
	for _, name := range plan.Delete {
		if !slices.ContainsFunc(s.fetched.refs, func(ref git.Ref) bool { return ref.Name == name }) {
			wanted[name] = ""
		}
	}
	for name, commit := range wanted {
		switch {
		case tips[name] == commit, remote.hasGrownFrom(ctx, name, commit):
		case name == head:
			return false, nil
		default:
			s.outrun = append(s.outrun, name)
		}
	}
	return true, nil
}

// continuesAny reports whether the target is the project of some indexed commits. If not, it has none of them, in its history or under any ref.
func (s *step) continuesAny(ctx context.Context, commits []string) (bool, error) {
	remote := s.target.clone(ctx)
	listing, err := remote.RunRemote(ctx, "ls-remote", "--heads", "--tags", "--", remote.url)
	if err != nil {
		return false, err
	}
	for _, commit := range git.ParseRefs(listing) {
		if slices.Contains(commits, commit) {
			return true, nil
		}
	}
	if slices.Contains(commits, s.known.Commit) && s.known.Ancestor != "" {
		commits = append(commits, s.known.Ancestor)
	}
	found, err := s.ancestors(ctx, commits)
	return len(found) > 0, err
}

// ancestors returns those of the commits that are in the whole history of the target.
func (s *step) ancestors(ctx context.Context, commits []string) ([]string, error) {
	if s.fetched.head == "" || len(commits) == 0 {
		return nil, nil
	}
	found, err := s.local().Ancestors(ctx, s.fetched.head, commits)
	if err != nil || len(found) == len(commits) || s.target.path != "" || !s.local().IsShallow(ctx) {
		return found, err
	}
	return s.target.clone(ctx).remoteAncestors(ctx, commits)
}

// ancestorAfter returns the record's Ancestor after a push. It stays for as long as it can, and so grows older.
func (s *step) ancestorAfter(ctx context.Context, result gitpush.Result) string {
	known := s.known
	if result.IsOf("") {
		return ""
	}
	isProved := known.Commit == result.Commit || s.proofs[proof{continues, known.Commit, known.Ancestor}]
	if known.Ancestor != "" && (isProved || s.local().SharesHistory(ctx, known.Commit, result.Commit)) {
		return known.Ancestor
	}
	oldest, _ := s.local().Oldest(ctx, result.Commit) // Without one, a force-push has one proof less.
	return oldest
}

// secrets is what a pass knows of the repositories that are private or deleted. One that comes back under another name must not be published.
type secrets struct {
	deleted []api.FormerName
	// byCommit has all their names by their last commits. moved has those of this mirror's that have left or
	// been renamed on their host, by each of their known commits, and by their keys, names and new paths in lower case.
	byCommit, moved map[string]string
}

func (s *secrets) add(repo api.Repo) {
	if last := gitpush.LastCommit(&repo); last != "" && !repo.Public {
		s.byCommit[last] = repo.Name
	}
}

func (s *secrets) addMoved(known state) {
	for _, sign := range []string{known.Commit, known.Ancestor, known.Key, known.Name, known.News.MovedTo} {
		s.moved[strings.ToLower(sign)] = known.Name
	}
}

// whyNotPublic returns "" for code that is new to Spur.
func (s *step) whyNotPublic(ctx context.Context) (string, error) {
	if t := s.target; t.isFound {
		if reason := gitpush.WhyWithheld(ctx, t.path, t.isNested); reason != "" {
			return reason, nil
		}
	}
	isPrivate, err := s.target.isMarkedPrivate()
	if isPrivate {
		return "a webhook has called it private", err
	}
	name, err := s.wasPrivateAs(ctx)
	if name == "" {
		return "", err
	}
	return "it may be " + name + ", which was private or deleted", err
}

// wasPrivateAs returns the name of a private or deleted repository that the target may be, or "".
func (s *step) wasPrivateAs(ctx context.Context) (string, error) {
	secrets, t := s.plan.Load().secrets, s.target
	if secrets == nil {
		return "", errors.New("it waits for a pass that can compare it with the server's private repositories")
	}
	// Those under its own name include any since the pass read the rest.
	recent, err := s.readDeletions(ctx, s.name)
	if err != nil {
		return "", err
	}
	for _, former := range slices.Concat(recent, secrets.deleted) {
		if strings.EqualFold(former.Name, s.name) || gitpush.MayBe(former.Origin, s.origin) {
			return former.Name, nil
		}
	}
	for _, sign := range []string{t.key(), s.name, t.hostPath()} {
		if name := secrets.moved[strings.ToLower(sign)]; name != "" {
			return name, nil
		}
	}
	names := maps.Clone(secrets.moved)
	maps.DeleteFunc(names, func(sign, _ string) bool { return !git.IsID(sign) })
	if t.listed == nil || t.listed.Fork {
		// No id tells whose commits it has. One that has moved may still be listed at its old path, which is a link or redirects.
		maps.Copy(names, secrets.byCommit)
	}
	found, err := s.ancestors(ctx, slices.Collect(maps.Keys(names)))
	if len(found) == 0 {
		return "", err
	}
	return names[found[0]], err
}

// readDeletions reads those under one name, or all if it is "".
func (m *Mirror) readDeletions(ctx context.Context, name string) (deleted []api.FormerName, _ error) {
	for former, err := range m.config.Client.FormerNames(ctx, name) {
		if err != nil {
			return nil, err
		}
		if former.Deleted {
			deleted = append(deleted, former)
		}
	}
	return deleted, nil
}
