package gitpush

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/git"
)

// Inquiry decides what the readers of a clone get: the commit that it has checked out, once its origin has that too.
//
// Either alone proves nothing. A clone can hold a fork's commits, or work that is under embargo. An origin can hold what
// the clone's user took out, or has never seen. So nothing that is fetched from the origin is ever indexed.
//
// Readers follow one branch: the indexed one, or the origin's default if the origin lacks that. They never go back to an
// older commit while the origin has the indexed one. Each ref goes by the same rule, with the origin's ref of its name.
// The origin is the one whose hash the server has recorded, as WhyOtherClone checks.
type Inquiry struct {
	// Ref is the default branch that readers are to have: the followed branch at HEAD if isHead is set, and otherwise what is indexed.
	git.Ref
	isHead bool
	// Wait says why readers don't get HEAD, if that leaves them behind.
	Wait error
	// followed is the whole name of the branch that they follow, or "" if the origin has none.
	followed string
	// head is the clone's own commit, and ownBranch the whole name of its branch.
	head, ownBranch string
	// note is the ProjectNote of the origin, and isLate says that it is a late remote: see hasLateRemote.
	note   string
	isLate bool
	// doubt says why the clone may now be another project's, or is "".
	doubt string

	client *client.Client
	clone  git.Repo
	origin *origin
	// repo and refs are the server's from before the origin's listing. A commit that another pusher has sent since may be newer than that.
	repo *api.Repo
	refs []api.Ref
	host originHost
}

// AskOrigin begins an inquiry for a source that NeedsOrigin. repo may be nil. publishes says that it is about to be made public.
// The source keeps the inquiry until the caller closes it. That holds too if the error only says that the origin's host is
// away, once git has listed the origin: a loss needs no more than that, so Review can still report it.
func (s *Source) AskOrigin(ctx context.Context, c *client.Client, repo *api.Repo, publishes bool) (*Inquiry, error) {
	q, err := s.newInquiry(ctx, c, repo, publishes && (repo == nil || !repo.Public))
	if err != nil {
		return nil, err
	}
	err = q.settle(ctx)
	if err != nil && (awaitedBy(err) != api.AwaitsOrigin || q.origin.listedToLogin == nil) {
		q.origin.Close()
		return nil, err
	}
	s.inquiry = q
	return q, err
}

// newInquiry asks the origin nothing yet. The caller closes that.
func (s *Source) newInquiry(ctx context.Context, c *client.Client, repo *api.Repo, publishes bool) (_ *Inquiry, err error) {
	q := &Inquiry{client: c, repo: cmp.Or(repo, &api.Repo{})}
	q.clone, _ = s.folderClone()
	if repo != nil {
		if q.refs, err = ListRefs(ctx, c, repo.Name); err != nil {
			return nil, err
		}
	}
	if q.origin, q.note, err = s.openOrigin(ctx); err != nil {
		return nil, err
	}
	q.host = newOriginHost(q, publishes)
	return q, nil
}

// list takes the origin's first listing. Readers follow a branch if that has it, and otherwise its default.
func (q *Inquiry) list(ctx context.Context, branch string) error {
	err := q.origin.list(ctx)
	for _, name := range []string{branch, q.origin.listing.Head} {
		if q.followed == "" && q.origin.listing.Commits[name] != "" {
			q.followed = name
		}
	}
	return err
}

// Close has the source go by its own commits again. The inquiry may be nil.
func (q *Inquiry) Close() {
	if q != nil {
		q.origin.Close()
		q.origin.source.inquiry = nil
	}
}

func (q *Inquiry) settle(ctx context.Context) error {
	head, own, err := q.clone.DefaultBranch(ctx)
	if err != nil {
		return err
	}
	q.head, q.ownBranch, q.isLate = head, own.Ref, q.origin.source.hasLateRemote(ctx, q.repo, q.note)
	if q.isLate && len(q.clone.RemoteSetting(ctx, "origin", "url")) == 0 {
		return errWhichRemote // A project's first remote may be a contributor's private fork.
	}
	indexed := indexedCommit{commit: q.repo.AcknowledgedCommit, Standing: q.repo.Standing}
	q.Ref = git.Ref{Name: api.BranchPrefix + q.repo.Branch, Commit: indexed.commit}
	if IsBlank(q.repo) || !IsShared(q.repo) {
		indexed = indexedCommit{} // Readers have nothing yet, so this chooses what they begin with.
	}
	listErr := q.list(ctx, cmp.Or(indexed.ifAny(q.Name), own.Ref))
	if err := q.host.askAsStranger(ctx, listErr); err != nil {
		return err
	}
	q.host.learnID(ctx)
	switch {
	case head == "" && IsBlank(q.repo) && len(q.origin.listing.Commits) == 0:
		q.Ref, q.isHead = git.Ref{}, true // The project is empty.
		return nil
	case q.followed == "":
		q.Wait = errNoBranch
		return nil
	}
	why := errElsewhere
	if head != "" && !q.clone.IsMidway(ctx) {
		why = q.whyNot(ctx, git.Ref{Name: q.followed, Commit: head}, indexed)
	}
	switch {
	case why == nil:
		q.Ref, q.isHead = git.Ref{Name: q.followed, Commit: head}, true
		return q.checkProject(ctx)
	case !IsWaiting(why), awaitedBy(why) == api.AwaitsOrigin, errors.Is(why, errOtherOrigin):
		return why
	}
	q.Wait = q.whatIsAwaited(why, own.Ref)
	return nil
}

// whatIsAwaited returns nil if readers have all that they could: a checkout of other work leaves them behind only if the origin is ahead too.
func (q *Inquiry) whatIsAwaited(why error, ownBranch string) error {
	isWithheld := q.repo.IsWithheld() || !IsShared(q.repo) || IsBlank(q.repo)
	isIndexedHead := q.head == q.Commit
	switch {
	case isIndexedHead && !isWithheld && indexedCommit{q.Commit, q.repo.Standing}.needsNoOrigin():
		return nil
	case errors.Is(why, errEarlier), errors.Is(why, errUnpushed) && (ownBranch == q.followed || isIndexedHead || !IsShared(q.repo)):
		return why
	case q.origin.listing.Commits[q.followed] == q.Commit:
		return nil
	}
	return errElsewhere
}

// indexedCommit is what the server has of the default branch, or of a ref. It is zero if there is nothing.
type indexedCommit struct {
	commit string
	api.Standing
}

// needsNoOrigin reports a commit that readers keep though the origin lacks it, since something else has vouched for it.
func (i indexedCommit) needsNoOrigin() bool {
	return !i.IsWithheld() && !slices.Contains([]api.Evidence{api.EvidenceOrigin, api.EvidenceUnchecked, api.EvidenceEarlier}, i.Evidence)
}

func (i indexedCommit) isByName() bool {
	return i.Evidence == api.EvidenceNamed || i.Evidence == api.EvidenceUnchecked
}

func (i indexedCommit) ifAny(name string) string {
	if i.commit == "" {
		return ""
	}
	return name
}

// whyNot returns nil if readers may have the clone's commit of a ref in place of the indexed one. An error for which IsWaiting holds is the reason why not.
func (q *Inquiry) whyNot(ctx context.Context, local git.Ref, indexed indexedCommit) error {
	if has, err := q.origin.has(ctx, local.Name, local.Commit); !has {
		return cmp.Or(err, errUnpushed)
	}
	if local.Commit == indexed.commit && indexed.Evidence == api.EvidenceOrigin && !indexed.Lost {
		return nil
	}
	if err := q.whyNotAfter(ctx, local, indexed); err != nil {
		return err
	}
	return q.host.confirm(ctx, local.Name)
}

// whyNotAfter is given a commit that the origin has.
func (q *Inquiry) whyNotAfter(ctx context.Context, local git.Ref, indexed indexedCommit) error {
	commits := q.origin.Commits()
	isTip, wasOrigins := local.Commit == q.origin.listing.Commits[local.Name], indexed.Evidence == api.EvidenceOrigin
	if indexed.commit == "" || indexed.commit == local.Commit || isTip && wasOrigins {
		return nil
	}
	isStillThere, err := q.origin.has(ctx, local.Name, indexed.commit)
	switch {
	case err != nil:
		return err
	case isStillThere:
		isLater, err := q.origin.fetchUntil(ctx, local.Name, func() bool { return commits.IsAncestor(ctx, indexed.commit, local.Commit) })
		if isLater {
			return nil
		}
		return cmp.Or(err, errElsewhere)
	case wasOrigins:
		return nil
	}
	// A commit that the origin never had gives way to another branch's only if that continues it.
	branch := api.BranchPrefix + q.repo.Branch
	leavesBranch := indexed.commit == q.repo.AcknowledgedCommit && local.Name == q.followed && (q.followed != branch || q.ownBranch != branch)
	if leavesBranch && !commits.IsAncestor(ctx, indexed.commit, local.Commit) {
		return errEarlier
	}
	// The indexed commit may be one that takes a secret out. A clone that lacks it, or part of its history, can't show what came before it.
	canTell := q.clone.Holds(ctx, indexed.commit) && (!q.clone.IsShallow(ctx) || commits.SharesHistory(ctx, local.Commit, indexed.commit))
	if !canTell || commits.IsAncestor(ctx, local.Commit, indexed.commit) {
		return errEarlier
	}
	return nil
}

// checkProject guards against another project that has taken the origin's URL and the clone's path. A clone that holds both the old
// and the new commit of the indexed branch has been through the rewrite itself, as when a secret is filtered out of all history.
// That says nothing of another branch: readers who were given an orphan branch weren't given the rest of the project.
func (q *Inquiry) checkProject(ctx context.Context) error {
	earlier := earlierCommits(q.repo)
	if len(earlier) == 0 || q.Commit == q.repo.AcknowledgedCommit {
		return nil
	}
	holds := func(commit string) bool { return q.clone.Holds(ctx, commit) }
	if q.Name == api.BranchPrefix+q.repo.Branch && !q.isLate && slices.ContainsFunc(earlier, holds) {
		return nil
	}
	isSame, err := q.origin.fetchUntil(ctx, q.followed, func() bool { return sharesHistory(ctx, q.origin.Commits(), q.Commit, q.repo) })
	if !isSame {
		q.doubt = "has a HEAD that shares no history with its indexed commit, so it may be another project"
	}
	return err
}

// oldest returns the first commit of the followed branch, which a shallow clone lacks. It is "" if the origin doesn't give that.
func (q *Inquiry) oldest(ctx context.Context) string {
	commits := q.origin.Commits()
	if _, err := q.origin.fetchUntil(ctx, q.followed, func() bool { return !commits.IsShallow(ctx) }); err != nil {
		return ""
	}
	oldest, _ := commits.Oldest(ctx, q.Commit) // Without it, a force-push has one proof less.
	return oldest
}

// hasMoved looks at the clone and its origin again. An origin that no longer answers isn't known to have moved.
func (q *Inquiry) hasMoved(ctx context.Context) bool {
	if head, err := q.clone.Head(ctx); err != nil || head != q.head {
		return true
	}
	before := q.origin.listing.Commits[q.followed]
	return q.relist(ctx) == nil && q.origin.listing.Commits[q.followed] != before
}

func (q *Inquiry) relist(ctx context.Context) error {
	return q.host.askAsStranger(ctx, q.origin.list(ctx))
}

// listRefs fills in facts from a new listing. An indexed ref is lost only if the clone and its origin both lack it, and
// the admin is asking, since the origin may only hide it from another login. Until then findings withholds it.
func (q *Inquiry) listRefs(ctx context.Context, facts *RefFacts, local []git.Ref) error {
	if err := q.relist(ctx); err != nil {
		return err
	}
	q.refs, facts.Unseen = facts.OnServer, map[string]bool{}
	indexed := map[string]indexedCommit{}
	for _, ref := range facts.OnServer {
		if IsShared(q.repo) {
			indexed[ref.Ref] = indexedCommit{ref.AcknowledgedCommit, ref.Standing}
		}
	}
	for _, ref := range local {
		why := q.whyNot(ctx, ref, indexed[ref.Name])
		if why == nil && q.isLate && !q.clone.SharesHistory(ctx, ref.Commit, q.Commit) {
			why = errUnpushed // It may be another project's, which a repository with no remote wouldn't give either.
		}
		switch {
		case why == nil:
			facts.AtSource = append(facts.AtSource, ref)
		case errors.Is(why, errUnpushed):
			if indexed[ref.Name].commit == ref.Commit && indexed[ref.Name].needsNoOrigin() {
				facts.AtSource = append(facts.AtSource, ref)
			} else if ref.Name != facts.Default {
				facts.Unlisted = append(facts.Unlisted, ref.Name)
			}
		case !errors.Is(why, errElsewhere) && !errors.Is(why, errEarlier):
			return why
		}
	}
	return q.spareRefs(ctx, facts, local)
}

func (q *Inquiry) spareRefs(ctx context.Context, facts *RefFacts, local []git.Ref) error {
	var lost []string
	for _, ref := range facts.lacking() {
		isLocal := slices.ContainsFunc(local, func(own git.Ref) bool { return own.Name == ref.Ref })
		facts.Unseen[ref.Ref] = false
		if !isLocal && q.origin.listedToLogin[ref.Ref] == "" && q.followed != "" {
			lost = append(lost, ref.Ref)
		}
	}
	if len(lost) == 0 {
		return nil
	}
	session, err := q.client.Session(ctx)
	if err != nil || !session.Admin {
		return err
	}
	for _, name := range lost {
		delete(facts.Unseen, name)
	}
	return nil
}

// forget is called once an indexed ref has been replaced or deleted. The inquiry may be nil.
func (q *Inquiry) forget(name string) {
	if q != nil {
		q.refs = slices.DeleteFunc(slices.Clone(q.refs), func(ref api.Ref) bool { return ref.Ref == name })
	}
}

// findings returns the origin's word on what the server had as it was listed. commit is the default branch's now.
func (q *Inquiry) findings(ctx context.Context, commit string) (found []api.Finding, failure error) {
	add := func(ref, name string, indexed indexedCommit) {
		finding, err := q.judge(ctx, cmp.Or(ref, "HEAD"), name, indexed)
		if finding != (api.Finding{}) && err == nil {
			finding.Ref, finding.Commit = ref, indexed.commit
			found = append(found, finding)
		}
		failure = cmp.Or(failure, err)
	}
	if isSourceless(q.repo) {
		return nil, nil // Nothing shows that this origin is its own.
	}
	if !IsBlank(q.repo) && commit == q.repo.AcknowledgedCommit {
		add("", q.followed, indexedCommit{commit, q.repo.Standing})
	}
	for _, ref := range q.refs {
		add(ref.Ref, ref.Ref, indexedCommit{ref.AcknowledgedCommit, ref.Standing})
	}
	return found, failure
}

// judge returns a zero finding if an indexed commit's standing is right. own is the clone's name for it, and name that of the origin's ref.
// Only what has vouched for a commit can withdraw it.
func (q *Inquiry) judge(ctx context.Context, own, name string, indexed indexedCommit) (api.Finding, error) {
	isInClone := func() bool { return q.cloneHas(ctx, own, indexed) }
	switch indexed.Evidence {
	case api.EvidenceHook:
		return findingOf(indexed, isInClone(), api.EvidenceHook), nil
	case api.EvidenceTrust, api.EvidenceHost:
		return api.Finding{}, nil
	}
	isInOrigin, err := q.origin.has(ctx, name, indexed.commit)
	switch {
	case err != nil:
		return api.Finding{}, err
	case indexed.Evidence == api.EvidenceOrigin && (!isInOrigin || !indexed.Lost):
		return findingOf(indexed, isInOrigin, api.EvidenceOrigin), nil
	case isInOrigin && (indexed.Evidence == api.EvidenceOrigin || indexed.isByName() || isInClone()):
		return api.Finding{Evidence: api.EvidenceOrigin}, q.host.confirm(ctx, name)
	case indexed.Evidence == api.EvidencePath, indexed.Evidence == api.EvidenceOwn:
		return findingOf(indexed, isInClone(), indexed.Evidence), nil
	case indexed.Evidence == api.EvidenceNamed:
		return api.Finding{}, nil
	}
	return findingOf(indexed, false, ""), nil
}

// cloneHas reports a commit that the clone has under a ref of its own, and hasn't only fetched. One with no evidence must be
// that very ref's, since an earlier release may have fetched it, and what follows it in the clone may take a secret out.
func (q *Inquiry) cloneHas(ctx context.Context, name string, indexed indexedCommit) bool {
	if !strings.HasPrefix(name, api.TagPrefix) && indexed.Evidence != api.EvidenceNone {
		return indexed.commit == q.head || q.clone.HasOnABranch(ctx, indexed.commit)
	}
	return commitAt(ctx, q.clone, name) == indexed.commit && (name != "HEAD" || !q.clone.IsMidway(ctx))
}

// findingOf returns what to tell the server of a commit that its voucher has or lacks. It is zero if the server knows that.
func findingOf(indexed indexedCommit, isThere bool, voucher api.Evidence) api.Finding {
	switch {
	case isThere && indexed.IsWithheld():
		return api.Finding{Evidence: voucher}
	case !isThere && !indexed.IsWithheld():
		return api.Finding{Lost: true}
	}
	return api.Finding{}
}
