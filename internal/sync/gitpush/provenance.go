package gitpush

import (
	"context"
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
// amended or rebased is as much the project's as its original. Lost evidence makes a push a guess, and never the reverse.
type provenance struct {
	clone git.Repo
	// own has what is indexed, and what has come from the clone's own remote. foreign has what others are known to have.
	own, foreign git.Tips
	moves        []git.Move
	// isAlone says that it has no remote, and has never fetched or been cloned, so all was made here. Git never removes FETCH_HEAD.
	isAlone bool
	// verdicts saves judging a commit twice, and ends circles among originals.
	verdicts map[string]bool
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
	p := &provenance{clone: clone, own: git.Tips{Commits: []string{indexed}}, verdicts: map[string]bool{}}
	urls, err := clone.Remotes(ctx)
	if err != nil {
		return nil, err
	}
	fetched, err := clone.LastFetched(ctx)
	if err != nil {
		return nil, err
	}
	p.moves, err = clone.Moves(ctx)
	if err != nil {
		return nil, err
	}
	tipsOf := func(remote string) *git.Tips {
		if placeOfURL(remote) == remotes(urls).own() {
			return &p.own
		}
		return &p.foreign
	}
	for name, remote := range urls {
		tips := tipsOf(remote)
		tips.Remotes = append(tips.Remotes, name)
	}
	for remote, commits := range fetched {
		if remote != "." { // That is the repository itself.
			tips := tipsOf(remote)
			tips.Commits = append(tips.Commits, commits...)
		}
	}
	isAsCloned := len(p.moves) > 0 && fetched == nil && len(urls) == 1
	for _, move := range p.moves {
		remote := remoteOf(move, urls)
		if remote != "" {
			tips := tipsOf(remote)
			tips.Commits = append(tips.Commits, move.Commit)
		}
		isAsCloned = isAsCloned && move.Action == "clone" && tipsOf(remote) == &p.own
	}
	p.isAlone = len(urls) == 0 && fetched == nil && len(p.foreign.Commits) == 0
	if isAsCloned {
		// Its tags came with it, also those that no branch reaches.
		tags, err := clone.Run(ctx, "rev-parse", "--tags")
		p.own.Commits = append(p.own.Commits, strings.Fields(tags)...)
		return p, err
	}
	return p, nil
}

// remoteOf returns the URL of the remote that a move shows to have had its commit, or "".
func remoteOf(move git.Move, urls remotes) string {
	if move.Action == "clone" {
		return strings.TrimPrefix(move.Detail, "from ")
	}
	name, _, _ := strings.Cut(move.Ref, "/")
	// A fetch from a URL can write any ref, and says so in its action.
	isByName := !strings.ContainsAny(move.Action, "/:")
	if name == move.Ref || !isByName || !reachesRemote.MatchString(move.Action) {
		return ""
	}
	return urls[name]
}

// What reflogs call the commands that move a remote's branch, that make a commit, and that copy one in a rebase.
var (
	reachesRemote = regexp.MustCompile(`^(fetch|pull|update by push)\b`)
	makesCommit   = regexp.MustCompile(`^(commit( \((initial|merge|cherry-pick)\))?|cherry-pick|revert|am)$`)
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
	anyRemote := git.Tips{Commits: slices.Concat(p.own.Commits, p.foreign.Commits), Remotes: slices.Concat(p.own.Remotes, p.foreign.Remotes)}
	onlyHere, err := p.clone.Beyond(ctx, head, anyRemote)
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
	p.verdicts[commit] = slices.ContainsFunc(p.moves, func(move git.Move) bool { return move.Commit == commit && p.makesOwn(ctx, move) })
	return p.verdicts[commit]
}

// makesOwn reports a move that made its commit, from nothing but the project's own.
func (p *provenance) makesOwn(ctx context.Context, move git.Move) bool {
	switch {
	case move.IsAmend():
		return p.isOwn(ctx, move.Before)
	case isRebased(move):
		return p.hasOwnOriginals(ctx, move)
	}
	return (makesCommit.MatchString(move.Action) && move.Detail != "fast-forward") || strings.HasPrefix(move.Detail, "Merge made by")
}

func isRebased(move git.Move) bool { return rebasesCommit.MatchString(move.Action) }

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
