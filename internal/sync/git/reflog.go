package git

import (
	"context"
	"slices"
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
	// Authorship is the commit's author and their time, which a rebase keeps.
	Authorship string
}

// Moves returns the reflogs of every ref and work tree. Within each ref, the newest entry comes first.
func (r Repo) Moves(ctx context.Context) ([]Move, error) {
	listing, err := r.Run(ctx, "log", "--walk-reflogs", "--all", "--no-show-signature", "--format=%gd%x00%H%x00%ae %at%x00%gs", "--")
	var moves []Move
	lastOf := map[string]int{}
	for line := range strings.SplitSeq(listing, "\n") {
		fields := strings.Split(line, "\x00")
		if len(fields) != 4 {
			continue
		}
		move := Move{Commit: fields[1], Authorship: fields[2]}
		move.Ref, _, _ = strings.Cut(fields[0], "@{")
		move.Action, move.Detail, _ = strings.Cut(fields[3], ": ")
		if later, exists := lastOf[move.Ref]; exists {
			moves[later].Before = move.Commit
		}
		lastOf[move.Ref] = len(moves)
		moves = append(moves, move)
	}
	return moves, err
}

// Amend is the Move.Action of a commit that replaced Move.Before.
const Amend = "commit (amend)"

// IsAmend reports such a move.
func (m Move) IsAmend() bool { return m.Action == Amend }

// Visits reports a move of HEAD to or from a branch, which is all that is left of that once it is deleted.
func (m Move) Visits(branch string) bool {
	from, to, _ := strings.Cut(strings.TrimPrefix(m.Detail, "moving from "), " to ")
	return m.Action == "checkout" && (from == branch || to == branch)
}

// Fetch returns the remote and the refs that were named to the fetch or pull which made a move. A flag's value may be among them.
func (m Move) Fetch() (operands []string, isFetch bool) {
	verb, rest, _ := strings.Cut(m.Action, " ")
	if verb != "fetch" && verb != "pull" {
		return nil, false
	}
	return slices.DeleteFunc(strings.Fields(rest), func(word string) bool { return strings.HasPrefix(word, "-") }), true
}

// HasAuthorship reports whether head adds to base a commit with this Move.Authorship.
func (r Repo) HasAuthorship(ctx context.Context, head, base, authorship string) bool {
	listing, err := r.Run(ctx, "rev-list", "--format=%ae %at", head, "^"+base, "--")
	return err == nil && slices.Contains(strings.Split(listing, "\n"), authorship)
}

// WithAuthorship returns the commits with this Move.Authorship that the refs, the reflogs or some more commits reach.
func (r Repo) WithAuthorship(ctx context.Context, authorship string, more []string) (commits []string, _ error) {
	written := authorship[strings.LastIndex(authorship, " ")+1:] // None was committed before that.
	listing, err := r.RunWithInput(ctx, linesOf("", more),
		"rev-list", "--all", "--reflog", "--ignore-missing", "--stdin", "--max-age="+written, "--format=%H %ae %at", "--")
	for line := range strings.SplitSeq(listing, "\n") {
		commit, rest, _ := strings.Cut(line, " ")
		if rest == authorship {
			commits = append(commits, commit)
		}
	}
	return commits, err
}
