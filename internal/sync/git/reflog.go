package git

import (
	"context"
	"regexp"
	"strings"
)

// Move is an entry of a reflog.
type Move struct {
	// Ref is as git shortens it: HEAD, main or origin/main.
	Ref string
	// Before is the commit of the ref's previous entry, or "" if that has expired.
	Before, Commit string
	// Action is the part of its message before the colon, such as "commit (amend)", and Detail the rest.
	Action, Detail string
}

// Moves returns the reflogs of every ref and work tree. Within each ref, the newest entry comes first.
func (r Repo) Moves(ctx context.Context) ([]Move, error) {
	listing, err := r.Run(ctx, "log", "--walk-reflogs", "--all", "--no-show-signature", "--format=%gd%x00%H%x00%gs", "--")
	var moves []Move
	lastOf := map[string]int{}
	for line := range strings.SplitSeq(listing, "\n") {
		fields := strings.Split(line, "\x00")
		if len(fields) != 3 {
			continue
		}
		move := Move{Commit: fields[1]}
		move.Ref, _, _ = strings.Cut(fields[0], "@{")
		move.Action, move.Detail, _ = strings.Cut(strings.TrimSuffix(fields[2], ":"), ": ") // A commit's message may be empty.
		if later, exists := lastOf[move.Ref]; exists {
			moves[later].Before = move.Commit
		}
		lastOf[move.Ref] = len(moves)
		moves = append(moves, move)
	}
	return moves, err
}

// IsAmend reports a commit that replaced Move.Before.
func (m Move) IsAmend() bool { return m.Action == "commit (amend)" }

// Way is how a move has made its commit. It is zero for one that only went to it.
type Way int

const (
	// Written is new work, or what git can't tell from that.
	Written Way = iota + 1
	// Copied is an amend, a cherry-pick or a step of a rebase.
	Copied
)

var (
	writes = regexp.MustCompile(`^(commit( \((initial|merge)\))?|revert|am)$`)
	copies = regexp.MustCompile(`^(cherry-pick|commit \((amend|cherry-pick)\)|(rebase|pull).* \((pick|reword|edit|squash|fixup|continue|merge)\))$`)
	// Some versions of git log a rebase's merge as a continuation of the step before it.
	rebaseMerges = regexp.MustCompile(`^(rebase|pull).* \((reset|label)\): '[^']*': `)
)

// Way tells that by the reflog's message.
func (m Move) Way() Way {
	switch {
	case writes.MatchString(m.Action), strings.HasPrefix(m.Detail, "Merge made by"), m.Detail == "In-index merge":
		return Written
	case rebaseMerges.MatchString(m.Action + ": " + m.Detail):
		return Copied
	case copies.MatchString(m.Action) && m.Detail != "fast-forward":
		return Copied
	}
	return 0
}

// Made returns the commits that some moves have made.
func (r Repo) Made(ctx context.Context, moves []Move) (map[string]Way, error) {
	made := map[string]Way{}
	for _, move := range moves {
		if way := move.Way(); way != 0 && made[move.Commit] != Written {
			made[move.Commit] = way
		}
		if move.Action != "filter-branch" || move.Before == "" {
			continue
		}
		// That command logs only the last of its commits.
		rewritten, err := r.Beyond(ctx, move.Commit, []string{move.Before})
		if err != nil {
			return nil, err
		}
		for _, commit := range rewritten {
			made[commit] = Copied
		}
	}
	return made, nil
}

// relabels reports a rewrite of a whole history that has left its last commit's files as they were.
func (r Repo) relabels(ctx context.Context, m Move) bool {
	if m.Action != "filter-branch" {
		return false
	}
	both, _ := r.Describe(ctx, []string{m.Before, m.Commit}) // What can't be read proves nothing.
	return len(both) == 2 && both[0].Tree == both[1].Tree
}

// Visits reports a move of HEAD to or from a branch, which is all that is left of that once it is deleted.
func (m Move) Visits(branch string) bool {
	from, to, _ := strings.Cut(strings.TrimPrefix(m.Detail, "moving from "), " to ")
	return m.Action == "checkout" && (from == branch || to == branch)
}

// IsPush reports a move of a remote's branch that `git push` has made.
func (m Move) IsPush() bool { return m.Action == "update by push" }
