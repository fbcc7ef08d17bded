package gitpush

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/sync/git"
)

// provenance decides which of a work tree's commits are the project's own. A clone can hold any fork's, so each needs one of three proofs:
//
//  1. It is in the indexed history.
//  2. The project's URL has given it, by a record that names that URL, or lists it now. A branch such as
//     origin/main is no proof, since git doesn't note which URL origin had when that came.
//  3. It was written here: see writtenHere. No other remote may have it, and it may repeat no unproved commit's text.
//
// Lost evidence makes a push a guess. journal/proving-a-commit.md has the inputs that no rule can tell apart.
type provenance struct {
	clone git.Repo
	urls  remotes
	moves []git.Move
	// given has the tips of what the first two proofs cover, and elsewhere those that other remotes have had.
	given, elsewhere []string
	// isAlone says that it has no remote, and has never fetched or been cloned, so it is the project itself. Git never removes FETCH_HEAD.
	isAlone bool
}

// whyForeign says why a commit adds to the indexed one what isn't proved to be the project's. It returns "" if all is.
// It asks the remote only if the clone's records don't settle that, and matters says that the answer does.
func (s *Source) whyForeign(ctx context.Context, commit, indexed string, matters func() bool) string {
	clone, isFolder := s.folderClone()
	// A bare repository is the project itself, and a host fetches forks into it to merge them.
	if !isFolder || !s.isWorkTree() || commit == "" || commit == indexed {
		return ""
	}
	p, err := readProvenance(ctx, clone, indexed)
	if err != nil {
		return "has fetched branches or reflogs that can't be read"
	}
	if p.isAlone || p.proves(ctx, commit) {
		return ""
	}
	const why = "has commits that its own remote doesn't list, and that weren't written there or that another remote has, so they may be a fork's"
	if len(p.urls) == 0 || !matters() {
		return why
	}
	listed, err := s.askRemote(ctx)
	if err != nil {
		return "has commits that may be a fork's, and its own remote can't be asked about them ('git fetch' settles those that it has)"
	}
	p.given = slices.Concat(p.given, slices.Collect(maps.Values(listed.Refs)), listed.Earlier)
	if p.proves(ctx, commit) {
		return ""
	}
	return why
}

func readProvenance(ctx context.Context, clone git.Repo, indexed string) (*provenance, error) {
	urls, urlsErr := clone.Remotes(ctx)
	fetched, fetchedErr := clone.LastFetched(ctx)
	tracked, trackedErr := clone.Tracked(ctx)
	moves, movesErr := clone.Moves(ctx)
	if err := errors.Join(urlsErr, fetchedErr, trackedErr, movesErr); err != nil {
		return nil, err
	}
	p := &provenance{clone: clone, urls: urls, moves: moves, given: []string{indexed}}
	for url, commits := range fetched {
		p.noteFrom(url, commits...)
	}
	var clonedFrom string
	hasMoved := map[string]bool{}
	for _, move := range moves {
		if move.Action == "clone" {
			clonedFrom = clone.ExpandURL(ctx, strings.TrimPrefix(move.Detail, "from "))
			p.noteFrom(clonedFrom, move.Commit)
		}
		hasMoved[strings.TrimPrefix(move.Ref, "remotes/")] = true
		p.noteIfOthers(move.Ref, move.Commit)
	}
	for _, ref := range tracked {
		p.noteIfOthers(ref.Name, ref.Commit)
		// The branches that come with a clone get no reflog until they move.
		if clonedFrom != "" && !hasMoved[ref.Name] && strings.HasPrefix(ref.Name, p.urls.ownName()+"/") {
			p.noteFrom(clonedFrom, ref.Commit)
		}
	}
	for remote := range urls {
		p.notePushesIfToFork(ctx, remote)
	}
	p.isAlone = len(urls) == 0 && fetched == nil && clonedFrom == ""
	return p, nil
}

func (p *provenance) noteFrom(url string, commits ...string) {
	switch {
	case url == git.ByID, url == ".": // The second is the repository itself.
	case p.urls.isOwn(url):
		p.given = append(p.given, commits...)
	default:
		p.elsewhere = append(p.elsewhere, commits...)
	}
}

func (p *provenance) notePushesIfToFork(ctx context.Context, remote string) {
	if slices.ContainsFunc(p.clone.PushURLs(ctx, remote), p.urls.hasOwnName) {
		return
	}
	for _, move := range p.moves {
		if move.IsPush() && strings.HasPrefix(move.Ref, remote+"/") {
			p.elsewhere = append(p.elsewhere, move.Commit)
		}
	}
}

// noteIfOthers takes in a commit of a ref, if that is another remote's branch.
func (p *provenance) noteIfOthers(ref, commit string) {
	if url := p.urls.of(ref); url != "" && !p.urls.isOwn(url) {
		p.elsewhere = append(p.elsewhere, commit)
	}
}

// proves judges a commit with all its history. What git can't read isn't proved.
func (p *provenance) proves(ctx context.Context, head string) bool {
	added, err := p.clone.Beyond(ctx, head, p.given)
	if err != nil || len(added) == 0 {
		return err == nil
	}
	isWritten, err := p.writtenHere(ctx)
	if err != nil || slices.ContainsFunc(added, func(commit string) bool { return !isWritten[commit] }) {
		return false
	}
	stored, storedErr := p.clone.StoredCommits(ctx)
	unproved, err := p.clone.AllBeyond(ctx, stored, p.given)
	if storedErr != nil || err != nil {
		return false
	}
	unproved = slices.DeleteFunc(unproved, func(commit string) bool { return isWritten[commit] })
	repeats, err := p.repeatsText(ctx, head, added, unproved)
	return err == nil && ctx.Err() == nil && !repeats
}

// writtenHere returns the commits that the reflogs show to have been made here, and that no other remote has had.
// An amend, a rebase or a cherry-pick keeps its original's author and time, and counts only if those are a proved commit's.
func (p *provenance) writtenHere(ctx context.Context) (map[string]bool, error) {
	ways, waysErr := p.clone.Made(ctx, p.moves)
	others, othersErr := p.clone.AllBeyond(ctx, p.elsewhere, p.given)
	for _, commit := range others {
		delete(ways, commit)
	}
	made, err := p.clone.Describe(ctx, slices.Collect(maps.Keys(ways)))
	if err := errors.Join(waysErr, othersErr, err); err != nil {
		return nil, err
	}
	isProved, earliest := map[git.Authorship]bool{}, int64(math.MaxInt64)
	type title struct{ author, subject string }
	wasWritten := map[title]bool{}
	for _, commit := range made {
		if ways[commit.ID] == git.Written {
			wasWritten[title{commit.Author.Email, commit.Subject}] = true
		}
	}
	for _, commit := range made {
		isOwnAuthor := commit.Author.Email == commit.Committer.Email || wasWritten[title{commit.Author.Email, commit.Subject}]
		isRedated := commit.Author.Time == commit.Committer.Time
		if ways[commit.ID] == git.Written || (isOwnAuthor && isRedated) {
			isProved[commit.Author] = true
		}
		earliest = min(earliest, commit.Author.Time)
	}
	given, err := p.clone.DescribeSince(ctx, p.given, earliest)
	for _, commit := range given {
		isProved[commit.Author] = true
	}
	authorOf := map[string]git.Authorship{}
	for _, commit := range slices.Concat(made, given) {
		authorOf[commit.ID] = commit.Author
	}
	// An amend may change those, but the reflog names its original.
	for _, move := range slices.Backward(p.moves) {
		original, isKnown := authorOf[move.Before]
		if move.IsAmend() && isKnown && isProved[original] {
			isProved[authorOf[move.Commit]] = true
		}
	}
	// A rewrite of the author's address keeps the files and the time.
	type work struct {
		tree string
		time int64
	}
	isProvedWork := map[work]bool{}
	for _, commit := range slices.Concat(made, given) {
		if isProved[commit.Author] {
			isProvedWork[work{commit.Tree, commit.Author.Time}] = true
		}
	}
	isWritten := map[string]bool{}
	for _, commit := range made {
		isWritten[commit.ID] = isProvedWork[work{commit.Tree, commit.Author.Time}]
	}
	return isWritten, err
}
