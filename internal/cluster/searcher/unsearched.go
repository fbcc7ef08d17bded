package searcher

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/follow"
	"github.com/spur-search/spur/internal/search/query"
)

const (
	// lookAsideFor is plenty for a search of one repository's paths. A hint is worth no longer wait.
	lookAsideFor = 2 * time.Second
	modulesFile  = ".gitmodules"
)

// wantedPath is a path in one repository, to which a query that found nothing is confined.
//
// The index has no mark for a folder that a push left out, but the repository shows it: .gitmodules names a submodule, and
// a symbolic link is a file where the folder should be. So the hint comes from another search, by the same caller at the same snapshot.
type wantedPath struct {
	// scope has the query's repo: and ref: terms.
	scope string
	// parts are its whole names, and folders those of them that more follows.
	parts, folders []string
}

func wantedPathOf(q *query.Query) (wanted wantedPath, ok bool) {
	namesRepo := false
	for i, term := range q.Terms {
		if !q.Requires(func(other int) bool { return other == i }) {
			continue
		}
		switch {
		case term.Kind == query.Repo, term.Kind == query.Ref:
			wanted.scope += term.String() + " "
			namesRepo = namesRepo || term.Kind == query.Repo
		case term.Kind == query.Path && len(wanted.folders) == 0:
			wanted.parts, wanted.folders = term.Pattern.Parts()
		}
	}
	return wanted, namesRepo && len(wanted.folders) > 0
}

// anyStartOf is a regex for a path, and for each folder above it.
func anyStartOf(parts []string) string {
	var starts []string
	for i := range parts {
		starts = append(starts, regexp.QuoteMeta(strings.Join(parts[:i+1], "/")))
	}
	return "(" + strings.ReplaceAll(strings.Join(starts, "|"), "/", `\/`) + ")"
}

// firstFile searches at the job's snapshot. It returns nothing if that fails, since the answer is right without a hint.
func (j *job) firstFile(ctx context.Context, source string) follow.File {
	left := lookAsideFor
	if j.due != nil {
		left = min(left, time.Until(*j.due))
	}
	if left <= 0 {
		return follow.File{}
	}
	j.drivenBy.leave() // Otherwise this search could wait for the job's own turn.
	req := &api.SearchRequest{Query: source, Snapshot: FormatSnapshot(j.begin.Snapshot()), Limit: 1, MaxLines: 1, MaxLocations: 1, TimeoutMS: int(budgetMS(left))}
	var found gatheredHits
	_, err := j.searchFor(ctx, j.caller, req, &found, nil)
	if err != nil || len(found.hits) == 0 {
		return follow.File{}
	}
	return found.hits[0].File
}

// whyUnsearched returns a hint for an empty answer whose path isn't in the index, or "".
func (j *job) whyUnsearched(ctx context.Context) string {
	wanted, ok := wantedPathOf(j.query)
	if !ok {
		return ""
	}
	submodule := fmt.Sprintf(`(path:/^\.gitmodules$/ content:/^\s*path\s*=\s*"?%s"?\s*$/)`, anyStartOf(wanted.parts))
	isHidden := slices.ContainsFunc(wanted.folders, func(name string) bool { return strings.HasPrefix(name, ".") })
	path := j.firstFile(ctx, fmt.Sprintf(`%s(%s OR path:/^%s$/)`, wanted.scope, submodule, anyStartOf(wanted.folders))).Path
	switch {
	case path == modulesFile:
		return "That path is in a submodule, whose files aren't in this repository. Search the submodule's own."
	case path != "":
		return fmt.Sprintf("%q is a symbolic link or a file, and links aren't followed. Give the path that it leads to.", path)
	case isHidden && strings.HasPrefix(j.firstFile(ctx, wanted.scope).Commit, api.FolderCommit):
		return "This repository came from a plain folder, whose hidden folders are left out. To index one, push its own path."
	}
	return ""
}
