package gitpush

import (
	"context"
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/sync/git"
)

// This file has the part of provenance that traces copied work. A reflog doesn't say where a cherry-pick came from,
// and it shows a squash, or a checkout of another commit's files, as a commit like any other.

// isPickedFromOwn looks for the original among the commits with the same author and time. It changed every file that its copy does.
func (p *provenance) isPickedFromOwn(ctx context.Context, picked git.Move) bool {
	originals, err := p.clone.WithAuthorship(ctx, picked.Authorship, p.own)
	if err != nil {
		return false
	}
	changes, err := p.clone.ChangesOf(ctx, append(originals, picked.Commit), nil)
	if err != nil || p.findUnproved(ctx) != nil {
		return false
	}
	originals = slices.DeleteFunc(originals, func(other string) bool {
		return other == picked.Commit || !changes[other].Covers(changes[picked.Commit])
	})
	mayBeUnproved := slices.ContainsFunc(originals, func(original string) bool { return slices.Contains(p.unproved, original) })
	return !mayBeUnproved && slices.ContainsFunc(originals, func(original string) bool { return p.isOwn(ctx, original) })
}

// takesUnprovedWork reports a commit that gives a file the very content, or the lines, that an unproved commit had given it before.
func (p *provenance) takesUnprovedWork(ctx context.Context, commit string) bool {
	if err := p.findUnproved(ctx); err != nil || len(p.unproved) == 0 {
		return err != nil
	}
	changes, err := p.clone.ChangesOf(ctx, []string{commit}, nil)
	own := changes[commit]
	if err != nil || len(own.Blobs) == 0 {
		return err != nil
	}
	if !p.resemblesUnproved(ctx, commit, own) {
		return false
	}
	// A revert brings back what its own history had, whoever else has that too.
	past, err := p.clone.ChangesBefore(ctx, commit, own.Paths())
	for _, change := range past {
		maps.DeleteFunc(own.Blobs, func(path, blob string) bool { return change.Blobs[path] == blob })
	}
	return err != nil || (len(own.Blobs) > 0 && p.resemblesUnproved(ctx, commit, own))
}

// resemblesUnproved compares some of a commit's files with those of the unproved commits.
func (p *provenance) resemblesUnproved(ctx context.Context, commit string, own git.Change) bool {
	others, err := p.clone.ChangesOf(ctx, p.unproved, own.Paths())
	var earlier []string
	for id, other := range others {
		if other.Time > own.Time {
			continue
		}
		if other.SharesContent(own) {
			return true
		}
		earlier = append(earlier, id)
	}
	if err != nil || len(earlier) == 0 {
		return err != nil
	}
	added, err := p.clone.AdditionsOf(ctx, append(earlier, commit), own.Paths())
	return err != nil || slices.ContainsFunc(earlier, func(other string) bool { return repeatsLines(added[commit], added[other]) })
}

// Anyone may add a brace or a short import to a file. Fewer bytes than these show a copy only if they are all that it adds there.
const tellingBytes = 24

// repeatsLines reports whether a commit adds to some file all the lines that another does.
func repeatsLines(commit, other git.Additions) bool {
	for file, lines := range other {
		shared, size := 0, 0
		for line := range lines {
			if commit[file][line] {
				shared++
				size += len(line)
			}
		}
		if shared == len(lines) && (size >= tellingBytes || shared == len(commit[file])) {
			return true
		}
	}
	return false
}

func (p *provenance) findUnproved(ctx context.Context) error {
	if p.unproved != nil {
		return nil
	}
	seen := slices.Clone(p.foreign)
	for _, move := range p.moves {
		if move.Ref != "stash" {
			seen = append(seen, move.Commit)
		}
	}
	commits, err := p.clone.AllBeyond(ctx, seen, p.own)
	if err != nil {
		return err
	}
	isMade := map[string]bool{}
	for _, move := range p.moves {
		if isLocal(move) {
			isMade[move.Commit] = true // If it is a copy, its original counts in its place.
		}
	}
	p.unproved = slices.DeleteFunc(commits, func(commit string) bool { return isMade[commit] })
	return nil
}

// isLocal reports a move that made its commit, from whatever.
func isLocal(move git.Move) bool {
	return isWritten(move) || move.IsAmend() || isRebased(move) || isPicked(move)
}
