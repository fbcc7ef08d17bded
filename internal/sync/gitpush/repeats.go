package gitpush

import (
	"context"
	"index/suffixarray"
	"maps"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/sync/git"
)

// repeatsText reports whether head's new commits add a line that unproved ones have added, and that the project has never had.
// Git logs a squash, a patch or a checkout of another commit's files as a commit like any other.
//
// Two people often add the same line somewhere, so it counts only from where git would carry it over: see mayReach.
func (p *provenance) repeatsText(ctx context.Context, head string, commits, unproved []string) (bool, error) {
	unproved, err := p.clone.WithoutStashes(ctx, unproved)
	if err != nil || len(unproved) == 0 {
		return false, err
	}
	atHead, err := p.clone.FilesOf(ctx, head)
	if err != nil {
		return false, err
	}
	indexed := p.given[0]
	ours := p.clone.ChangesOf(ctx, commits, indexed)
	theirs := p.mayReach(ctx, unproved, ours, atHead)
	isInOurs := finderIn(p.clone.LinesAddedBy(ctx, ours))
	repeated := slices.DeleteFunc(p.clone.LinesAddedBy(ctx, theirs), func(line string) bool { return !isInOurs(line) })
	if len(repeated) == 0 {
		return false, nil
	}
	files, _ := p.clone.FilesOf(ctx, indexed) // What can't be read clears no line.
	known := slices.AppendSeq(p.clone.LinesEverAdded(ctx, p.given, git.PathsOf(ours)), maps.Values(files))
	repeated = slices.DeleteFunc(repeated, finderIn(known))
	return slices.ContainsFunc(repeated, func(line string) bool { return !p.clone.HasText(ctx, indexed, line) }), nil
}

// mayReach returns the unproved commits' changes to the files that we change, and to those that we may have renamed, since we lack them.
// Git moves a file that only they have had just with its folder, so it keeps its base name.
func (p *provenance) mayReach(ctx context.Context, unproved []string, ours []git.Change, atHead map[string]string) []git.Change {
	isChanged, isChangedName, isFolder := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, change := range ours {
		isChanged[change.Path], isChangedName[path.Base(change.Path)] = true, true
	}
	for file := range atHead {
		isFolder[path.Dir(file)] = true
	}
	mayFollowFolder := func(file string) bool { return isChangedName[path.Base(file)] && !isFolder[path.Dir(file)] }

	theirs := p.clone.ChangesOf(ctx, unproved, p.given[0])
	wasCreated, toAsk := map[string]bool{}, map[string]bool{}
	for _, change := range theirs {
		wasCreated[change.Path] = wasCreated[change.Path] || change.IsNew
	}
	for _, change := range theirs {
		if wasCreated[change.Path] && change.Blob == "" {
			toAsk[change.Path] = true // They may only have put it back.
		}
		if wasCreated[change.Path] && mayFollowFolder(change.Path) {
			toAsk[path.Dir(change.Path)] = true
		}
	}
	wasOurs := p.clone.BasesHave(ctx, unproved, p.given, slices.Collect(maps.Keys(toAsk)))
	return slices.DeleteFunc(theirs, func(change git.Change) bool {
		file := change.Path
		isCarried := !wasCreated[file] || wasOurs[file] || (mayFollowFolder(file) && wasOurs[path.Dir(file)])
		mayBeRenamed := atHead[file] == "" && isCarried
		return !isChanged[file] && !mayBeRenamed
	})
}

// finderIn returns a test of whether any of the lines contains a text, other than within a longer word.
func finderIn(lines []string) func(text string) bool {
	all := strings.Join(lines, "\n")
	index := suffixarray.New([]byte(all))
	splitsWord := func(at int) bool {
		before, _ := utf8.DecodeLastRuneInString(all[:at])
		after, _ := utf8.DecodeRuneInString(all[at:])
		return git.IsLetterOrDigit(before) && git.IsLetterOrDigit(after)
	}
	return func(text string) bool {
		return slices.ContainsFunc(index.Lookup([]byte(text), -1), func(at int) bool { return !splitsWord(at) && !splitsWord(at+len(text)) })
	}
}
