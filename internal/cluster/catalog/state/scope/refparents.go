package scope

import (
	"bytes"
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/query"
)

// stepsPerSeek is how many unwanted rows are stepped over before the rest of their group is skipped.
const stepsPerSeek = int(cost.CatalogSeek / cost.CatalogStep)

// mostSingledOut take half of cost.MostRefsWork, at two rows each.
const mostSingledOut = 16_000

// findParents returns the repositories that a query's ref: terms choose from. They are the repositories that the query singles
// out, and each repository of an allowed owner or of a large group that has refs, or whose default branch the query asks for by name.
func (c *refChoice) findParents() *roaring.Bitmap {
	parents := c.scope.singledOut()
	if parents.GetCardinality() > mostSingledOut {
		c.setLargeGroupsAside(parents)
	}
	if !c.choosesByName() {
		return parents
	}
	for from, to := range c.readableRanges(rows.TableBranch) {
		for from != nil {
			if c.isTooMuch() {
				return parents
			}
			from = c.walkBranches(from, to, parents)
		}
	}
	return parents
}

// setLargeGroupsAside moves the members of groups from the singled out repositories to c.grouped, but for those that the query names.
func (c *refChoice) setLargeGroupsAside(singledOut *roaring.Bitmap) {
	for _, term := range c.scope.terms {
		if term.group != nil {
			c.grouped.Or(term.group.members)
		}
	}
	for i, term := range c.scope.terms {
		if c.scope.query.Terms[i].Kind == query.Repo {
			c.grouped.Remove(term.id)
		}
	}
	singledOut.AndNot(&c.grouped)
}

// audiencesOfGrouped returns those that c.grouped had at the snapshot, and those of now that the caller can read.
func (c *refChoice) audiencesOfGrouped() (words []access.Word) {
	seen := roaring.New()
	add := func(word access.Word) {
		if word.IsOpening() {
			word = access.Public(c.catalog.Table.Owner(word), 0)
		}
		if seen.CheckedAdd(word.Audience()) {
			words = append(words, word)
		}
	}
	for id := range roaring.Values(&c.grouped) {
		c.work += cost.CatalogList
		add(c.catalog.Table.Word(id, c.scope.content))
		if now := c.catalog.Table.Word(id, c.scope.access); c.scope.reader.CanRead(now) {
			add(now)
		}
	}
	return words
}

// readableRanges yields the ranges of TableBranch or TableAudience that the caller could read at the snapshot, of the owners and the large groups that the query allows.
func (c *refChoice) readableRanges(table byte) iter.Seq2[rows.Key, rows.Key] {
	rowsOf := func(audience access.Word) rows.Key { return rows.In(table).ID(audience.Audience()) }
	return func(yield func(from, to rows.Key) bool) {
		anyOwner, end := c.scope.allowsOwner(repos.NoID), rows.In(table).End()
		if anyOwner && c.scope.then.Admin {
			yield(rows.In(table), end)
			return
		}
		if anyOwner && !yield(rowsOf(access.Public(0, 0)), end) {
			return
		}
		for audience := range c.otherAudiences(anyOwner) {
			if prefix := rowsOf(audience); !yield(prefix, prefix.End()) {
				return
			}
		}
		if anyOwner {
			return
		}
		for _, audience := range c.audiencesOfGrouped() {
			isOfAllowedOwner := c.scope.allowsOwner(c.catalog.Table.Owner(audience))
			if prefix := rowsOf(audience); !isOfAllowedOwner && !yield(prefix, prefix.End()) {
				return
			}
		}
	}
}

// otherAudiences yields the caller's reader lists. Without anyOwner it keeps to the owners that the query names, and adds their public audiences.
func (c *refChoice) otherAudiences(anyOwner bool) iter.Seq[access.Word] {
	return func(yield func(access.Word) bool) {
		// An owner that doesn't exist costs as much as an owner that has nothing for the caller.
		owners, seen := roaring.New(), map[string]bool{}
		for i, term := range c.scope.query.Terms {
			owner := c.scope.terms[i].id
			if anyOwner || term.Kind != query.Org || seen[term.Name] || !c.allowsOwnerCalled(term.Name) {
				continue
			}
			seen[term.Name] = true
			owners.Add(owner)
			if !yield(access.Public(owner, 0)) {
				return
			}
		}
		if !anyOwner && owners.IsEmpty() {
			return
		}
		for list := range roaring.Values(c.readableLists()) {
			audience := access.Private(list)
			if (anyOwner || owners.Contains(c.catalog.Table.Owner(audience))) && !yield(audience) {
				return
			}
		}
	}
}

// allowsOwnerCalled is allowsOwner by name.
func (c *refChoice) allowsOwnerCalled(name string) bool {
	return query.No != c.scope.query.Eval(func(i int) query.Tri { return c.scope.query.Terms[i].HoldsForOwner(name) })
}

// readableLists has the lists of now too, since a ref that is newer than the snapshot is listed only under its repository's present readers.
func (c *refChoice) readableLists() *roaring.Bitmap {
	if !c.scope.then.Admin {
		return roaring.Or(c.scope.then.Lists, c.scope.reader.Lists)
	}
	all := roaring.New()
	all.AddRange(1, uint64(c.catalog.Meta.LastList)+1)
	return all
}

// walkBranches adds the wanted repositories of a range of rows. If it meets a long group that isn't wanted, it returns where to go on.
func (c *refChoice) walkBranches(from, to rows.Key, parents *roaring.Bitmap) (next rows.Key) {
	c.work += cost.CatalogSeek
	var group rows.Key
	wanted, passed := false, 0
	for k, stamped := range c.catalog.Rows.Between(from, to) {
		own, branch, repo := audiences.SplitBranchKey(k)
		if !c.scope.mayMeet(repo) || len(stamped) == rows.StampLen && len(c.catalog.Rows.Version(k, stamped, c.scope.content)) == 0 {
			continue // It has lately left this audience or this name.
		}
		if !bytes.Equal(own, group) {
			group, wanted, passed = append(group[:0], own...), c.wantsBranch(branch), 0
		}
		c.work += cost.CatalogStep
		passed++
		if wanted {
			c.takeParent(repo, string(branch), parents)
		}
		if c.isTooMuch() {
			return nil
		}
		if !wanted && passed == stepsPerSeek {
			return group.End()
		}
	}
	return nil
}

// wantsBranch reports whether the query chooses from the repositories that are listed under a branch's name.
func (c *refChoice) wantsBranch(branch []byte) bool {
	wanted, known := c.wantedBranches[string(branch)]
	if known {
		return wanted
	}
	ref := api.BranchPrefix + string(branch)
	c.chargeTerms(ref)
	wanted = string(branch) == audiences.AnyRef || slices.ContainsFunc(c.scope.query.Terms, func(term query.Term) bool {
		return term.Kind == query.Ref && !term.SelectsDefaults() && term.MatchesRef(ref)
	})
	c.wantedBranches[string(branch)] = wanted
	return wanted
}

// takeParent counts a default branch that is chosen by its name as a ref in scope, since shards must be told of it as of one.
func (c *refChoice) takeParent(repo uint32, branch string, parents *roaring.Bitmap) {
	c.chargeTerms("")
	if !c.scope.namesAllow(repo, c.scope.ownerOf(repo)) {
		return
	}
	parents.Add(repo)
	if branch != audiences.AnyRef {
		c.inScope++
	}
}
