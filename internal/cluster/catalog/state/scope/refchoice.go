package scope

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// refChoice works out what a query with ref: terms selects. Shards know neither the names nor the
// parents of refs, so it tells them, for each ref: and repo: term, the ids for which that holds.
//
// It first finds the repositories to choose from: see findParents. Then it tries the query's names on each one's default
// branch and refs. Like all names, they mean what they did at the snapshot, and what the caller could read then is
// selected even if they can't now, since it still ranks the files that it shares.
//
// All its work is on what the caller can read. It is counted, and the query is refused once it is too much.
type refChoice struct {
	catalog *Sources
	scope   *scope
	// parents is the result of findParents.
	parents *roaring.Bitmap
	// grouped has the members of groups, if they are too many for each one's rows to be read.
	grouped roaring.Bitmap
	// selected and byTerm are for wire.RefScope.
	selected *roaring.Bitmap
	byTerm   []roaring.Bitmap
	// newer has the refs and default branches that only a later snapshot would select. They count only for the reports
	// of lag and damage.
	newer *roaring.Bitmap
	// ofNamed has the members of selected and newer that the caller can read, and whose repositories the query names.
	ofNamed []uint32
	// found says, for each term, that it holds for something that the caller can still read.
	found []bool
	// hasNamedDefault says that a term has selected such a default branch by its name.
	hasNamedDefault bool
	// holds is consider's scratch space.
	holds []query.Tri
	// wantedBranches holds the verdicts of wantsBranch.
	wantedBranches map[string]bool

	// wildcards counts the wildcards in all ref: terms, and inScope counts the refs that are selected so far.
	wildcards, inScope int
	work               time.Duration
}

// candidate is a ref or a default branch.
type candidate struct {
	id, parent, owner uint32
	// ref is its name in full. A default branch has none if no push has named it, or if a ref has that name.
	ref     string
	isNewer bool
}

// chooseRefs is called after resolve.
func (s *scope) chooseRefs() error {
	terms := len(s.terms)
	c := &refChoice{
		catalog: s.catalog, scope: s, selected: roaring.New(), newer: roaring.New(), wantedBranches: map[string]bool{},
		byTerm: make([]roaring.Bitmap, terms), found: make([]bool, terms), holds: make([]query.Tri, terms),
	}
	for _, term := range s.query.Terms {
		if term.Kind == query.Ref {
			c.wildcards += term.Refs.Wildcards()
		}
	}
	c.parents = c.findParents()
	for parent := range roaring.Values(c.parents) {
		if c.isTooMuch() {
			break
		}
		c.considerRepo(parent)
	}
	// The others have no ref, and no default branch whose name the query asks about.
	for id := range roaring.Values(roaring.AndNot(&c.grouped, c.parents)) {
		if c.isTooMuch() {
			break
		}
		c.consider(candidate{id: id, parent: id, owner: s.ownerOf(id)})
	}
	if c.isTooMuch() {
		return api.Errorf(api.CodeTooManyRefs, "Narrow the query with repo: or org:. Without ref:, or with ref:HEAD, it searches all default branches.",
			"there are too many branches and tags in scope; a query may select %d", api.MaxRefsInScope)
	}
	s.choice = c
	return nil
}

func (c *refChoice) isTooMuch() bool {
	return c.inScope > api.MaxRefsInScope || c.work > c.scope.mostWork
}

// choosesByName is false for a query whose only ref: terms are ref:HEAD.
func (c *refChoice) choosesByName() bool {
	return slices.ContainsFunc(c.scope.query.Terms, func(term query.Term) bool { return term.Kind == query.Ref && !term.OnlyDefaults() })
}

func (c *refChoice) considerRepo(parent uint32) {
	owner := c.scope.ownerOf(parent)
	c.chargeTerms("")
	if !c.scope.namesAllow(parent, owner) {
		return
	}
	var taken repos.RefList
	if c.choosesByName() {
		taken = c.considerRefs(parent, owner)
	}
	c.work += cost.CatalogRow
	k := repos.Key(parent)
	stamped, _ := c.catalog.Rows.Bytes(k)
	current := c.catalog.Repos.DecodeBrief(c.catalog.Rows.Version(k, stamped, rows.Now))
	then := current
	if rows.WrittenAt(stamped) > c.scope.content {
		then = c.catalog.Repos.DecodeBrief(c.catalog.Rows.Version(k, stamped, c.scope.content))
	}
	var coming *wire.Commit
	if c.scope.mayKnow(parent) {
		coming = cmp.Or(current, then).GetAcknowledged()
	}
	if then != nil {
		// Until its first push is published it has no files, and goes by the name that it will have.
		c.consider(candidate{id: parent, parent: parent, owner: owner, ref: defaultRef(cmp.Or(then.Indexed, coming), taken)})
	}
	if !c.selected.Contains(parent) && c.scope.mayKnow(parent) {
		c.consider(candidate{id: parent, parent: parent, owner: owner, ref: defaultRef(coming, taken), isNewer: true})
	}
}

// defaultRef returns candidate.ref for a default branch.
func defaultRef(commit *wire.Commit, taken repos.RefList) string {
	ref := api.BranchPrefix + commit.GetBranch()
	if _, isTaken := taken.Find(ref); isTaken || commit.GetBranch() == "" {
		return ""
	}
	return ref
}

// considerRefs returns a repository's refs at the snapshot.
func (c *refChoice) considerRefs(parent, owner uint32) repos.RefList {
	c.work += cost.CatalogSeek
	k := repos.RefListKey(parent)
	stamped, _ := c.catalog.Rows.Bytes(k)
	then := repos.DecodeRefList(c.catalog.Rows.Version(k, stamped, c.scope.content))
	for _, ref := range then {
		one := candidate{id: ref.ID, parent: parent, owner: owner, ref: ref.Name}
		if c.scope.waiting.has(ref.ID) {
			c.considerWithheld(one)
		}
		if c.scope.couldRead(ref.ID) {
			c.work += cost.CatalogStep
			c.consider(one)
		}
	}
	then = slices.DeleteFunc(then, func(ref repos.ListedRef) bool { return !c.scope.couldRead(ref.ID) })
	if rows.WrittenAt(stamped) <= c.scope.content || !c.scope.mayKnow(parent) {
		return then
	}
	for _, ref := range repos.DecodeRefList(c.catalog.Rows.Version(k, stamped, rows.Now)) {
		if !then.Has(ref) && c.scope.mayKnow(ref.ID) {
			c.consider(candidate{id: ref.ID, parent: parent, owner: owner, ref: ref.Name, isNewer: true})
		}
	}
	return then
}

// considerWithheld has the answer say that it leaves out a ref which the query selects.
func (c *refChoice) considerWithheld(one candidate) {
	c.chargeTerms(one.ref)
	if !c.allows(one) {
		return
	}
	c.work += cost.CatalogRow
	c.scope.waiting.note(c.catalog.Repos.Brief(one.parent, c.scope.access))
	for i := range c.found {
		c.found[i] = c.found[i] || c.holdsFor(one, i) == query.Yes
	}
}

// chargeTerms counts trying each of the query's terms on a repository, and on the name of a ref unless that is empty.
func (c *refChoice) chargeTerms(ref string) {
	c.work += time.Duration(len(c.scope.terms))*cost.Test + time.Duration(c.wildcards*len(ref))*cost.WildcardByte
}

// consider selects a candidate, unless the query's names rule it out.
func (c *refChoice) consider(one candidate) {
	c.chargeTerms(one.ref)
	for i := range c.holds {
		c.holds[i] = c.holdsFor(one, i)
		if c.holds[i] == query.Yes && c.scope.mayKnow(one.id) {
			c.found[i] = true
			c.hasNamedDefault = c.hasNamedDefault || one.id == one.parent && asksByName(&c.scope.query.Terms[i])
		}
	}
	isAllowed := c.scope.query.Eval(func(i int) query.Tri { return c.holds[i] }) != query.No
	// A shard may try the terms on any default branch, so it must be told the name of a default branch even if the
	// terms rule it out.
	if !isAllowed && one.id != one.parent {
		return
	}
	isNamed := false
	for i, holds := range c.holds {
		kind := c.scope.query.Terms[i].Kind
		isNamed = isNamed || holds == query.Yes && kind == query.Repo
		if holds == query.Yes && kind != query.Org && !one.isNewer {
			c.byTerm[i].Add(one.id)
		}
	}
	if !isAllowed {
		return
	}
	if isNamed && c.scope.mayKnow(one.id) {
		c.ofNamed = append(c.ofNamed, one.id)
	}
	if one.isNewer {
		c.newer.Add(one.id)
		return
	}
	c.selected.Add(one.id)
	if wire.IsRef(one.id) {
		c.inScope++
	}
}

func (c *refChoice) holdsFor(one candidate, i int) query.Tri {
	term := &c.scope.query.Terms[i]
	if term.Kind != query.Ref {
		return c.scope.nameHolds(i, one.parent, one.owner)
	}
	if one.id == one.parent && term.SelectsDefaults() || one.ref != "" && term.MatchesRef(one.ref) {
		return query.Yes
	}
	return query.No
}

func (c *refChoice) allows(one candidate) bool {
	return c.scope.query.Eval(func(i int) query.Tri { return c.holdsFor(one, i) }) != query.No
}

// selects reports whether the query may match a readable ref or default branch, at the snapshot or once its pushes are published.
func (c *refChoice) selects(id uint32) bool {
	if c.selected.Contains(id) || c.newer.Contains(id) {
		return true
	}
	if wire.IsRef(id) || c.parents.Contains(id) {
		return false
	}
	// findParents leaves out the default branches that only ref:HEAD or ref:* selects, and the default branches whose
	// names are still pending.
	unlisted := candidate{id: id, parent: id, owner: c.scope.ownerOf(id)}
	// Shards search its files, whatever name it is about to get.
	if c.allows(unlisted) && (!c.choosesByName() || c.catalog.Repos.Brief(id, c.scope.content).GetIndexed() != nil) {
		return true
	}
	if queue := c.catalog.Backlog.ByRepo[id]; len(queue) > 0 {
		unlisted.ref = defaultRef(queue[len(queue)-1].Commit, nil)
	} else if c.catalog.Table.Word(id, rows.Now) == 0 { // Its pushes were dropped with it.
		unlisted.ref = defaultRef(c.catalog.Repos.Brief(id, c.scope.content).GetAcknowledged(), nil)
	}
	return c.allows(unlisted)
}

// hasOtherDefaults is wire.RefScope.OtherDefaults.
func (c *refChoice) hasOtherDefaults() bool {
	const anyOtherOwner = ""
	return c.allowsDefaultsOf(anyOtherOwner) || slices.ContainsFunc(c.scope.query.Terms, func(term query.Term) bool {
		return term.Kind == query.Org && c.allowsDefaultsOf(term.Name)
	})
}

// allowsDefaultsOf reports whether the query allows an owner's default branches, where it names neither them nor their repositories.
func (c *refChoice) allowsDefaultsOf(owner string) bool {
	return query.No != c.scope.query.Eval(func(i int) query.Tri {
		if c.scope.query.Terms[i].Kind == query.Ref {
			return c.holdsFor(candidate{id: repos.NoID, parent: repos.NoID}, i)
		}
		return c.scope.query.Terms[i].HoldsForOwner(owner)
	})
}

func (c *refChoice) encode() *wire.RefScope {
	encoded := &wire.RefScope{Selected: wire.EncodeBitmap(c.selected), OtherDefaults: c.hasOtherDefaults()}
	for i := range c.byTerm {
		encoded.Terms = append(encoded.Terms, &wire.RefTerm{Ids: wire.EncodeBitmap(&c.byTerm[i])})
	}
	return encoded
}

// isAbsent reports whether a ref: term names nothing in the query's scope.
func (c *refChoice) isAbsent(term int) bool {
	return !c.found[term] && !c.scope.query.Terms[term].SelectsDefaults()
}

// named returns the readable refs and default branches that are selected in the repositories which repo: terms name.
func (c *refChoice) named() (names []*wire.RepoName) {
	for _, id := range c.ofNamed {
		c.work += cost.CatalogRow
		if c.newer.Contains(id) {
			names = append(names, &wire.RepoName{Id: id, Name: c.catalog.nameOfLate(repoAt{id, c.scope.access})})
		} else if name := c.scope.describe(id); name != nil {
			names = append(names, name)
		}
	}
	return names
}

// shards returns a superset of the shards on which the query can hold, or nil for all.
func (c *refChoice) shards() *roaring.Bitmap {
	// More than a repository's refs reach most shards anyway.
	if c.selected.GetCardinality() > api.MaxRefs+1 {
		return nil
	}
	shards := roaring.New()
	if c.hasOtherDefaults() {
		shards = c.scope.shards()
	}
	if shards == nil {
		return nil
	}
	for id := range roaring.Values(c.selected) {
		if c.scope.mayRead(id) && shards.GetCardinality() < uint64(c.catalog.Meta.Cluster.Serving().Len()) {
			c.work += cost.CatalogRow
			shards.Or(c.scope.shardsOf([]uint32{id}))
		}
	}
	return shards
}
