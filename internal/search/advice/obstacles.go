package advice

import (
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

var obstacleAdvice = []struct {
	obstacle query.Obstacles
	hint     string
	// qualifier selects the files that are such an obstacle.
	qualifier string
}{
	{query.LossyFiles, "Some files in scope aren't UTF-8, so only their ASCII text can be found", "is:lossy"},
	{query.BinarySources, "Some source files in scope are binary (they hold a NUL, as UTF-16 with no byte-order mark does), so only their paths were searched", "is:binary-source"},
	{query.LFSSources, "Some files in scope are kept in Git LFS, so only their paths and pointers were searched, and not their content", "is:lfs"},
	{query.CROnlyFiles, `Some files in scope end their lines with a lone CR, which ^, $ and \n don't take for a line break`, "is:cr-only"},
	{query.Notebooks, `Some notebooks in scope store their code as JSON strings, in which " is \" and \ is \\, each line is quoted, and é may be \u00e9`, "path:*.ipynb"},
}

// obstacleHints tells of the obstacles that a search found. It suggests no query, since none would find what was wanted.
func obstacleHints(q *query.Query, found query.Obstacles) (hints []string) {
	if found&query.NoDefinitions != 0 {
		kind := query.Uses
		if slices.ContainsFunc(q.Terms, func(t query.Term) bool { return t.Kind == query.Symbol && t.Positive }) {
			kind = query.Symbol
		}
		hints = append(hints, "Many files in scope are in a language whose definitions Spur doesn't know, so "+kind.String()+": finds nothing in them. The name by itself does.")
	}
	for _, o := range obstacleAdvice {
		if found&o.obstacle != 0 {
			hints = append(hints, o.hint+"; "+listing(q, o.qualifier)+" lists them.")
		}
	}
	return hints
}

// listing gives a query for the files in scope that have a qualifier. A scope that is too long to read is left to the reader.
func listing(q *query.Query, qualifier string) string {
	within := scope(q, q.Root)
	if within == "" || brief(within) != within {
		return qualifier
	}
	return within + " " + qualifier
}

// scope gives a query for the files that e's qualifiers don't rule out. It is empty if they rule out none.
func scope(q *query.Query, e *query.Expr) string {
	if e.Op == query.Leaf || e.Op == query.Not {
		if q.ReadsContent(e) {
			return ""
		}
		return q.Format(e)
	}
	var parts []string
	for _, kid := range e.Kids {
		part := scope(q, kid)
		if part != "" {
			parts = append(parts, part)
		} else if e.Op == query.Or {
			return ""
		}
	}
	if e.Op == query.Or {
		return "(" + strings.Join(parts, " OR ") + ")"
	}
	return strings.Join(parts, " ")
}
