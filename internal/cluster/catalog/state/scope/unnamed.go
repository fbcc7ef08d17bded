package scope

import (
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/search/query"
)

// mostUnnamedWork bounds the look for default branches with no name, which no table lists.
// It passes all that a query can select, and reads about a thousand others.
const mostUnnamedWork = 2*api.MaxRefsInScope*cost.CatalogStep + 1000*cost.CatalogRow

// findUnnamed looks for a repository that a query for default branches by name omits, because no push has named the
// repository's default branch. It tries the repositories that the query chooses from, and then others in scope until it
// gives up. It counts only work on what the caller can read.
func (c *refChoice) findUnnamed() (name string, gaveUp bool) {
	if !c.asksForDefaultsByName() {
		return "", false
	}
	limit := c.work + mostUnnamedWork
	for id := range c.reposInScope {
		if !c.scope.mayKnow(id) {
			continue
		}
		if c.work > limit {
			return "", !c.hasOtherDefaults()
		}
		if name := c.nameIfUnnamed(id); name != "" {
			return name, false
		}
	}
	return "", false
}

// asksForDefaultsByName is false for ref:v1, which no one would take for a default branch.
func (c *refChoice) asksForDefaultsByName() bool {
	return c.hasNamedDefault || slices.ContainsFunc(c.scope.query.Terms, func(term query.Term) bool {
		return asksByName(&term) && (term.MatchesRef(api.BranchPrefix+"main") || term.MatchesRef(api.BranchPrefix+"master"))
	})
}

func asksByName(term *query.Term) bool {
	return term.Kind == query.Ref && term.Positive && !term.SelectsDefaults()
}

func (c *refChoice) reposInScope(yield func(uint32) bool) {
	for id := range roaring.Values(c.parents) {
		if !yield(id) {
			return
		}
	}
	for from, to := range c.readableRanges(rows.TableAudience) {
		c.work += cost.CatalogSeek
		for k := range c.catalog.Rows.Between(from, to) {
			if !yield(rows.ReadID(k[len(audiences.Key(0)):])) {
				return
			}
		}
	}
}

func (c *refChoice) nameIfUnnamed(id uint32) string {
	c.work += cost.CatalogStep
	unnamed := candidate{id: id, parent: id, owner: c.scope.ownerOf(id)}
	if c.selected.Contains(id) || !c.scope.namesAllow(id, unnamed.owner) || c.allows(unnamed) {
		return ""
	}
	c.work += cost.CatalogRow
	repo := c.catalog.Repos.Brief(id, c.scope.content)
	indexed := repo.GetIndexed()
	// A plain folder has no branch to name.
	if indexed == nil || indexed.Branch != "" || strings.HasPrefix(indexed.Id, api.FolderCommit) {
		return ""
	}
	return repo.Name
}
