package gitpush

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/sync/git"
)

// provenance is what a work tree's records prove about its commits.
//
// A work tree can hold any fork's commits, and the signs of that don't last: branches are pruned, remotes are removed, and
// FETCH_HEAD is overwritten. So a commit is the project's own only on evidence. Either it came from the clone's own
// remote, or the reflog shows that it was made here and no other remote has it. A commit that was
// amended, rebased or cherry-picked is as much the project's as its original, and one with a file or a change of an unproved commit isn't.
// Lost evidence makes a push a guess, and never the reverse.
type provenance struct {
	clone git.Repo
	// own has what is indexed, and what has come from the clone's own remote. foreign has what others are known to have.
	own, foreign []string
	urls         remotes
	moves        []git.Move
	// isAlone says that it has no remote, and has never fetched or been cloned, so all was made here. Git never removes FETCH_HEAD.
	isAlone bool
	// verdicts saves judging a commit twice, and ends circles among originals.
	verdicts map[string]bool
	// unproved has the commits that neither came from its own remote nor were made here. It is nil until it is needed.
	unproved []string
}

// whyForeign says why a commit adds to the indexed one what isn't proved to be the project's. It returns "" if all is.
func (s *Source) whyForeign(ctx context.Context, commit, indexed string) string {
	clone, isFolder := s.folderClone()
	// A bare repository is the project itself, and a host fetches forks into it to merge them.
	if !isFolder || !s.isWorkTree() || commit == "" || commit == indexed {
		return ""
	}
	records, err := readProvenance(ctx, clone, indexed)
	if err != nil {
		return "has fetched branches or reflogs that can't be read"
	}
	if !records.isAlone && !records.isOwn(ctx, commit) {
		return "has commits that its own remote lacks, and that another remote has or that weren't made there, so they may be a fork's"
	}
	return ""
}

func readProvenance(ctx context.Context, clone git.Repo, indexed string) (*provenance, error) {
	urls, urlsErr := clone.Remotes(ctx)
	fetched, fetchedErr := clone.LastFetched(ctx)
	tracked, trackedErr := clone.Tracked(ctx)
	moves, movesErr := clone.Moves(ctx)
	if err := errors.Join(urlsErr, fetchedErr, trackedErr, movesErr); err != nil {
		return nil, err
	}
	p := &provenance{clone: clone, urls: urls, own: []string{indexed}, moves: moves, verdicts: map[string]bool{}}
	last := p.noteLastFetch(fetched)
	isOthersClone := p.noteMoves(ctx)
	for _, ref := range tracked {
		remote := p.urls.of(ref.Name)
		// origin's branches are those of the URL that it had when they came, which may have been a fork's.
		isDoubtful := p.mayBeFromOtherURL(ref, last, isOthersClone) && !p.wasPushed(ref)
		if !isDoubtful && p.urls.isOwn(remote) && last.isWhole && last.omits(ref) && !p.wasPushed(ref) {
			continue // A fetch with --prune would have removed it.
		}
		switch {
		case remote == "":
		case p.urls.isOwn(remote) && !isDoubtful:
			p.own = append(p.own, ref.Commit)
		default:
			p.foreign = append(p.foreign, ref.Commit)
		}
	}
	p.isAlone = len(urls) == 0 && fetched == nil && len(p.foreign) == 0
	isAsCloned := len(moves) > 0 && !slices.ContainsFunc(moves, func(move git.Move) bool { return move.Action != "clone" })
	if isAsCloned && fetched == nil && len(urls) == 1 && !isOthersClone && !clone.HasNewTags(ctx) {
		// Its tags came with it, also those that no branch reaches.
		tags, err := clone.Run(ctx, "rev-parse", "--tags")
		p.own = append(p.own, strings.Fields(tags)...)
		return p, err
	}
	return p, p.spellOutRewrites(ctx)
}

// lastFetch is what FETCH_HEAD says about the fetched branches.
type lastFetch struct {
	// unclaimed has the commits that came from a URL which no remote has now.
	unclaimed []string
	// branches are those that came from the clone's own remote, by names such as origin/main. isWhole says that it had no others.
	branches []string
	isWhole  bool
}

// omits reports a branch that didn't come, though others did.
func (f lastFetch) omits(tracked git.Ref) bool {
	return len(f.branches) > 0 && !slices.Contains(f.branches, tracked.Name)
}

// noteLastFetch takes in FETCH_HEAD.
func (p *provenance) noteLastFetch(fetched map[string][]git.Fetched) (last lastFetch) {
	for remote, refs := range fetched {
		for _, ref := range refs {
			switch {
			case remote == ".": // That is the repository itself.
			case p.urls.isOwn(remote):
				p.own = append(p.own, ref.Commit)
				if ref.Branch != "" {
					last.branches = append(last.branches, p.urls.ownName()+"/"+ref.Branch)
					last.isWhole = last.isWhole || ref.IsUnasked
				}
			case p.urls.has(remote):
				p.foreign = append(p.foreign, ref.Commit)
			default:
				p.foreign, last.unclaimed = append(p.foreign, ref.Commit), append(last.unclaimed, ref.Commit)
			}
		}
	}
	return last
}

// mayBeFromOtherURL reports a sign that a fetched branch didn't come from where the clone's own remote is now.
func (p *provenance) mayBeFromOtherURL(tracked git.Ref, last lastFetch, isOthersClone bool) bool {
	if slices.Contains(last.unclaimed, tracked.Commit) || (isOthersClone && last.omits(tracked)) {
		return true
	}
	latest := slices.IndexFunc(p.moves, func(move git.Move) bool { return move.Ref == tracked.Name && move.Action != "clone" })
	if latest < 0 {
		return isOthersClone // It came with the clone.
	}
	// A refspec can write any remote's branch. Without one, a fetch writes those of the remote that it asks.
	operands, _ := p.moves[latest].Fetch()
	hasRefspec := slices.ContainsFunc(operands, func(word string) bool { return strings.Contains(word, ":") })
	return hasRefspec && !slices.Contains(operands, p.urls.ownName()) && !slices.ContainsFunc(operands, p.urls.isOwn)
}

// noteMoves takes in what the reflogs show remotes to have had, and reports whether it was cloned from another than its own.
// An earlier fetch from origin proves nothing, since the entry doesn't say which URL that had.
func (p *provenance) noteMoves(ctx context.Context) (isOthersClone bool) {
	for _, move := range p.moves {
		isClone := move.Action == "clone"
		remote := p.remoteOf(ctx, move)
		switch {
		case remote == "":
		case !p.urls.isOwn(remote):
			p.foreign = append(p.foreign, move.Commit)
			isOthersClone = isOthersClone || isClone
		case isClone:
			p.own = append(p.own, move.Commit)
		}
	}
	return isOthersClone
}

func (p *provenance) wasPushed(tracked git.Ref) bool {
	return slices.ContainsFunc(p.moves, func(move git.Move) bool {
		return move.Ref == tracked.Name && move.Commit == tracked.Commit && move.Action == "update by push"
	})
}

// spellOutRewrites adds an amend for each commit that `git filter-branch` has made, where it logs only the last.
func (p *provenance) spellOutRewrites(ctx context.Context) error {
	for _, move := range p.moves {
		if move.Action != "filter-branch" {
			continue
		}
		made, err := p.clone.Beyond(ctx, move.Commit, append([]string{move.Before}, p.own...))
		if err != nil {
			return err
		}
		for _, commit := range made {
			p.moves = append(p.moves, git.Move{Before: move.Before, Commit: commit, Action: git.Amend})
		}
	}
	return nil
}

// remoteOf returns the URL of the remote that a move shows to have had its commit, or "".
func (p *provenance) remoteOf(ctx context.Context, move git.Move) string {
	if move.Action == "clone" {
		return p.clone.ExpandURL(ctx, strings.TrimPrefix(move.Detail, "from "))
	}
	// A fetch from a URL can write any ref, and says so in its action.
	isByName := !strings.ContainsAny(move.Action, "/:")
	if !isByName || !reachesRemote.MatchString(move.Action) {
		return ""
	}
	return p.urls.of(move.Ref)
}

// What reflogs call the commands that move a remote's branch, that make a commit, and that copy one, alone or in a rebase.
var (
	reachesRemote = regexp.MustCompile(`^(fetch|pull|update by push)\b`)
	makesCommit   = regexp.MustCompile(`^(commit( \((initial|merge)\))?|revert|am)$`)
	picksCommit   = regexp.MustCompile(`^(cherry-pick|commit \(cherry-pick\))$`)
	joinsCommits  = regexp.MustCompile(`\((squash|fixup|merge)\)$`)
	rebasesCommit = regexp.MustCompile(`^(rebase|pull).* \((pick|reword|edit|squash|fixup|continue|merge)\)$`)
)

// isOwn judges a commit with all its history. What git can't read isn't proved.
func (p *provenance) isOwn(ctx context.Context, head string) bool {
	if !git.IsID(head) {
		return false
	}
	added, err := p.clone.Beyond(ctx, head, p.own)
	if err != nil || len(added) == 0 {
		return err == nil
	}
	onlyHere, err := p.clone.Beyond(ctx, head, slices.Concat(p.own, p.foreign))
	if err != nil || len(onlyHere) < len(added) {
		return false
	}
	return !slices.ContainsFunc(added, func(commit string) bool { return !p.isMadeHere(ctx, commit) })
}

func (p *provenance) isMadeHere(ctx context.Context, commit string) bool {
	if verdict, isKnown := p.verdicts[commit]; isKnown {
		return verdict
	}
	p.verdicts[commit] = false
	isMade := slices.ContainsFunc(p.moves, func(move git.Move) bool { return move.Commit == commit && p.makesOwn(ctx, move) })
	p.verdicts[commit] = isMade && !p.takesUnprovedWork(ctx, commit)
	return p.verdicts[commit]
}

// makesOwn reports a move that made its commit, from nothing but the project's own.
func (p *provenance) makesOwn(ctx context.Context, move git.Move) bool {
	switch {
	case move.IsAmend():
		return p.isOwn(ctx, move.Before)
	case isWritten(move) && p.isInRebase(move):
		return p.hasOwnOriginals(ctx, move) // Its author and time are new, and lead to no original.
	case isRebased(move):
		return p.hasOwnOriginals(ctx, move) || (!joinsCommits.MatchString(move.Action) && p.isPickedFromOwn(ctx, move))
	case isPicked(move):
		return p.isPickedFromOwn(ctx, move)
	}
	return isWritten(move)
}

func isWritten(move git.Move) bool {
	return makesCommit.MatchString(move.Action) || strings.HasPrefix(move.Detail, "Merge made by")
}

func isPicked(move git.Move) bool {
	return picksCommit.MatchString(move.Action) && move.Detail != "fast-forward"
}

func isRebased(move git.Move) bool { return rebasesCommit.MatchString(move.Action) }

// isInRebase reports a move that came while a rebase had stopped. A commit there may conclude a conflict.
func (p *provenance) isInRebase(move git.Move) bool {
	for _, earlier := range p.moves[slices.Index(p.moves, move):] {
		switch {
		case earlier.Ref != move.Ref:
		case strings.HasSuffix(earlier.Action, "(start)"):
			return true
		case strings.HasSuffix(earlier.Action, "(finish)"), strings.HasSuffix(earlier.Action, "(abort)"), earlier.Action == "checkout":
			return false
		}
	}
	return false
}

// hasOwnOriginals judges the branch that was being rebased. Where that is named, its own reflog has its
// old tip. Until the rebase has finished, and with a detached HEAD, it is what was checked out at the start.
func (p *provenance) hasOwnOriginals(ctx context.Context, picked git.Move) bool {
	log := slices.DeleteFunc(slices.Clone(p.moves), func(move git.Move) bool { return move.Ref != picked.Ref })
	at := slices.Index(log, picked)
	for _, later := range slices.Backward(log[:at]) {
		if strings.HasSuffix(later.Action, "(start)") {
			break
		}
		if !strings.HasSuffix(later.Action, "(finish)") {
			continue
		}
		for _, move := range p.moves {
			if move.Ref != later.Ref && move.Action == later.Action && move.Commit == later.Commit {
				return p.isOwn(ctx, move.Before)
			}
		}
	}
	for _, earlier := range log[at:] {
		if strings.HasSuffix(earlier.Action, "(start)") {
			return p.isOwn(ctx, earlier.Before) && p.clone.HasAuthorship(ctx, earlier.Before, earlier.Commit, picked.Authorship)
		}
	}
	return false
}
