package searcher

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/panics"
	"github.com/spur-search/spur/internal/search/advice"
	"github.com/spur-search/spur/internal/search/follow"
	"github.com/spur-search/spur/internal/search/query"
)

const (
	// lookAsideFor is plenty for a search of paths. A hint is worth no longer wait.
	lookAsideFor = 2 * time.Second
	modulesFile  = ".gitmodules"
	// A path is common if some of commonPathShards shards have a file there.
	commonPathShards = 12
)

// wantedPath is a path to which a query that found nothing is confined.
//
// The index has no mark for a folder that a push left out, but the repository shows it: .gitmodules names a submodule, and
// a symbolic link is a file where the folder should be. So the hint comes from another search, by the same caller at the same snapshot.
type wantedPath struct {
	// scope has the parts of the query that choose repositories and refs.
	scope string
	// term is the path: term.
	term string
	// parts are its whole names, and folders those of them that more follows.
	parts, folders []string
}

// wantedPathOf prefers a path that has a folder. Of several that an OR joins, it takes one.
func wantedPathOf(q *query.Query) (wanted wantedPath) {
	isPath := func(i int) bool { return q.Terms[i].Kind == query.Path }
	for _, term := range q.Terms {
		if term.Kind != query.Path || !term.Positive || len(wanted.folders) > 0 {
			continue
		}
		if parts, folders := term.Pattern.Parts(); len(parts) > 0 {
			wanted = wantedPath{term: term.String(), parts: parts, folders: folders}
		}
	}
	if len(wanted.parts) == 0 || !q.Requires(isPath) {
		return wantedPath{}
	}
	wanted.scope = scopeOf(q, q.Root, false)
	return wanted
}

// scopeOf writes a query for the repositories and refs in which an expression, or its negation, may hold. It is "" for all.
func scopeOf(q *query.Query, e *query.Expr, isNegated bool) string {
	switch e.Op {
	case query.Not:
		return scopeOf(q, e.Kids[0], !isNegated)
	case query.Leaf:
		term := q.Terms[e.Term]
		if term.Implied || !slices.Contains([]query.Kind{query.Repo, query.Org, query.Group, query.Ref, query.Fork, query.Archived}, term.Kind) {
			return ""
		}
		if isNegated {
			return "NOT " + term.String()
		}
		return term.String()
	}
	var parts []string
	needsAll := (e.Op == query.And) != isNegated
	for _, kid := range e.Kids {
		part := scopeOf(q, kid, isNegated)
		if part != "" {
			parts = append(parts, part)
		} else if !needsAll {
			return ""
		}
	}
	switch {
	case len(parts) < 2:
		return strings.Join(parts, "")
	case needsAll:
		return "( " + strings.Join(parts, " ") + " )"
	}
	return "( " + strings.Join(parts, " OR ") + " )"
}

// anyStartOf is a regex for a path, and for each folder above it.
func anyStartOf(parts []string) string {
	var starts []string
	for i := range parts {
		starts = append(starts, regexp.QuoteMeta(strings.Join(parts[:i+1], "/")))
	}
	return "(" + strings.ReplaceAll(strings.Join(starts, "|"), "/", `\/`) + ")"
}

// filesFor returns advice.Facts.FirstFiles.
func (j *job) filesFor(ctx context.Context) func(source string, limit int) []advice.File {
	return func(source string, limit int) (files []advice.File) {
		for _, hit := range j.firstHits(ctx, source, limit, largerAnswer{}) {
			file := advice.File{Repo: hit.Repo, Path: hit.Path, Language: hit.Language}
			if len(hit.Lines) > 0 {
				file.Line = hit.Lines[0].Text
			}
			files = append(files, file)
		}
		return files
	}
}

// firstFile is for a query of paths that the gateway has written itself.
func (j *job) firstFile(ctx context.Context, source string) follow.File {
	if hits := j.firstHits(ctx, source, 1, largerAnswer{isCheap: true}); len(hits) > 0 {
		return hits[0].File
	}
	return follow.File{}
}

// pathIsCommon reports whether a few of a wide search's shards have files at its path, in its scope. The path is then no likely
// cause of an empty answer. To rule such causes out would take more searches of all shards.
func (j *job) pathIsCommon(ctx context.Context) bool {
	wanted := wantedPathOf(j.query)
	if len(j.shards) <= fewShards || len(wanted.parts) == 0 {
		return false
	}
	source := wanted.scope + " " + wanted.term
	if j.query.ExactCase {
		source += " case:yes"
	}
	return len(j.firstHits(ctx, source, 1, largerAnswer{sampleSize: commonPathShards})) > 0
}

// firstHits searches at the job's snapshot, on the shards that whole chooses. It returns nothing if that fails, since the answer is right without a hint.
// Once the job's driver has left, several may run at once.
func (j *job) firstHits(ctx context.Context, source string, limit int, whole largerAnswer) []follow.Hit {
	left := lookAsideFor
	if j.due != nil {
		left = min(left, time.Until(*j.due))
	}
	if left <= 0 {
		return nil
	}
	j.drivenBy.leave() // Otherwise this search could wait for the job's own turn.
	req := &api.SearchRequest{Query: source, Snapshot: FormatSnapshot(j.begin.Snapshot()), Limit: limit, MaxLines: 1, MaxLocations: 1, TimeoutMS: int(budgetMS(left))}
	var found gatheredHits
	// As a part of another answer it gets no hint, which could take this same search again.
	whole.missing = roaring.New()
	_, err := j.searchFor(ctx, j.caller, req, &found, &whole)
	if err != nil {
		return nil
	}
	return found.hits
}

// askWhyUnsearched is advice.Facts.AskWhyUnsearched.
func (j *job) askWhyUnsearched(ctx context.Context, pathIsCommon func() bool) (await func() string) {
	wanted := wantedPathOf(j.query)
	namesRepo := j.query.Requires(func(i int) bool { return j.query.Terms[i].Kind == query.Repo })
	if len(wanted.parts) == 0 || len(wanted.folders) == 0 && !namesRepo || pathIsCommon() {
		return func() string { return "" }
	}
	j.drivenBy.leave()
	hint := make(chan string, 1)
	go func() {
		defer close(hint)
		// A panic is logged, and costs only the hint.
		_ = panics.Catch(func() error {
			hint <- j.whyUnsearched(ctx, wanted, namesRepo)
			return nil
		})
	}()
	return func() string { return <-hint }
}

// whyUnsearched returns a hint for an empty answer whose path isn't in the index, or "". It usually takes one search, since
// it begins with the likelier end: a few repositories seldom have a sign, and a whole cluster seldom lacks files at a path.
func (j *job) whyUnsearched(ctx context.Context, wanted wantedPath, namesRepo bool) string {
	hasFiles := sync.OnceValue(func() bool { return j.firstFile(ctx, wanted.scope+" "+wanted.term).Path != "" })
	if !isConfined(j.query) && hasFiles() {
		return ""
	}
	signs := fmt.Sprintf(`(path:/^\.gitmodules$/ content:/^\s*path\s*=\s*"?%s"?\s*$/)`, anyStartOf(wanted.parts))
	if len(wanted.folders) > 0 {
		signs = fmt.Sprintf(`(%s OR path:/^%s$/)`, signs, anyStartOf(wanted.folders))
	}
	isHidden := slices.ContainsFunc(wanted.folders, func(name string) bool { return strings.HasPrefix(name, ".") })
	found := j.firstFile(ctx, wanted.scope+" "+signs)
	switch {
	case found.Path == "" && !isHidden:
		return ""
	case !namesRepo && hasFiles():
		// Among many repositories, some will have a submodule or a link by any common name. That is no likely cause if others have files there.
		return ""
	case found.Path == modulesFile:
		return fmt.Sprintf("In %s, that path is in a submodule, whose files aren't in its parent. Search the submodule's own repository.", found.Repo)
	case found.Path != "" && hasFiles(): // The path is that of a folder further down.
		return ""
	case found.Path != "":
		return fmt.Sprintf("In %s, %q is a symbolic link or a file, and links aren't followed. Give the path that it leads to.", found.Repo, found.Path)
	}
	found = j.firstFile(ctx, wanted.scope+" path:/./")
	if strings.HasPrefix(found.Commit, api.FolderCommit) {
		return found.Repo + " came from a plain folder, whose hidden folders are left out. To index one, push its own path."
	}
	return ""
}
