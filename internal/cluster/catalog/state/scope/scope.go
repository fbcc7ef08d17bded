package scope

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// maxScopedOwner bounds the rows read to narrow an org: search. A larger
// owner's files reach most shards anyway.
const maxScopedOwner = 32

// scope is what one caller may see of one snapshot, and what a query's names mean there.
type scope struct {
	viewpoint
	// withheld lists, in order, the repositories that an embargo or a refiling keeps from the caller. The caller may
	// know of a repository that they have just been given, but may not look into it yet.
	withheld []uint32
	// filed is wire.View's.
	filed []*wire.FiledRepo

	query *query.Query // nil if there is none
	terms []namedTerm  // by term
	// ownersLists is the result of listsByOwner.
	ownersLists map[uint32][]uint32
	// repoIDs is wire.BeginRequest's.
	repoIDs map[string]uint32
	// isOfWatch is wire.BeginRequest's ForWatch.
	isOfWatch bool
	// hasNames says that the query has a repo:, org: or topic: term.
	hasNames bool
	// mostWork bounds the finding of its groups, and the choice of its refs.
	mostWork time.Duration
	// groupsWork is what finding its groups is charged.
	groupsWork time.Duration
	// choice is nil unless it has a ref: term.
	choice *refChoice
	// waiting is nil unless something lacks the evidence for the caller to get it.
	waiting *waitingFor
	// histories is nil unless the scope came from ofHistories.
	histories *histories
}

// namedTerm is what a repo:, org: or topic: term stands for.
type namedTerm struct {
	// id is the repository or the owner, or 0 if there is none.
	id uint32
	// newer is the repository that has the name now, if it was made after the snapshot.
	newer uint32
	// repos lists the term's repositories that the caller may read, and lost those that they could read only at the
	// snapshot. A lost one is never shown, but it still ranks the files that it shares. If there are too many to list,
	// many is set instead.
	repos, lost []uint32
	many        bool
	// group is set for a query.Group term, which has no id.
	group *group
}

func (v *Sources) newScope(who identity.Caller, content, access uint64) *scope {
	has := v.rightsAt(who, access)
	had := has
	if content != access {
		had = v.rightsAt(who, content)
	}
	from := viewpoint{catalog: v, content: content, access: access, then: had.Reader, reader: has.Reader}
	s := &scope{viewpoint: from, withheld: v.embargoed(who, had, content)}
	s.addRefilings(who, had)
	return s
}

func (s *scope) withholds(repo uint32) bool {
	_, found := slices.BinarySearch(s.withheld, repo)
	return found || s.histories != nil && s.histories.indexed.withheld.Contains(repo)
}

// resolve looks a query's names up at the content epoch, so that they mean the same on every page.
func (s *scope) resolve(q *query.Query, effort wire.BeginRequest_Effort) (err error) {
	s.mostWork = cost.MostRefsWork
	if effort == wire.BeginRequest_BRIEF {
		s.mostWork = cost.BriefRefsWork
	}
	s.query, s.terms = q, make([]namedTerm, len(q.Terms))
	s.ownersLists = s.listsByOwner(q)
	// A name that exists takes a little longer to look up, so a query mustn't be able to multiply that.
	first := map[string]int{}
	for i, term := range q.Terms {
		if !term.Kind.NamesRepos() {
			continue
		}
		named, name := &s.terms[i], string(rune(term.Kind))+strings.ToLower(term.Name)
		s.hasNames = true
		if earlier, ok := first[name]; ok {
			*named = s.terms[earlier]
			continue
		}
		first[name] = i
		switch term.Kind {
		case query.Org:
			*named = s.resolveOwner(term.Name)
		case query.Repo:
			*named = s.resolveRepo(term.Name)
		}
	}
	s.groupsWork, err = s.findGroups()
	return err
}

func (s *scope) resolveRepo(name string) (named namedTerm) {
	then, holder := s.holdersOf(name)
	if s.isOfWatch && !s.couldRead(then) {
		then = s.renamedFrom(name)
	}
	if s.couldRead(then) {
		named.id = then
	}
	s.addTo(&named, then)
	if s.catalog.Table.Word(holder, s.content) == 0 && s.mayKnow(holder) {
		named.newer = holder
	}
	return named
}

// holdersOf returns the repositories that a name stands for at the snapshot, and now.
func (s *scope) holdersOf(name string) (then, current uint32) {
	if id, isGiven := s.repoIDs[strings.ToLower(name)]; isGiven {
		return id, id
	}
	k := repos.NameKey(name)
	stamped, _ := s.catalog.Rows.Bytes(k)
	return rows.ReadID(s.catalog.Rows.Version(k, stamped, s.content)), rows.ReadID(s.catalog.Rows.Version(k, stamped, rows.Now))
}

// named returns the readable repositories that repo: terms name.
func (s *scope) named() (names []*wire.RepoName) {
	for i, term := range s.terms {
		if s.query.Terms[i].Kind != query.Repo {
			continue
		}
		if name := s.describe(term.id); name != nil {
			if s.isRewritten(term.id) { // Under NOT it is out of scope, and so isn't withheld.
				name.Commit, name.Since = "", 0
			}
			names = append(names, name)
		} else if repo := s.catalog.Repos.Brief(term.newer, rows.Now); repo != nil {
			names = append(names, &wire.RepoName{Id: repo.Id, Name: s.shownName(repo.Name)})
		}
	}
	return names
}

// absent returns the terms that name nothing that the caller may know of.
func (s *scope) absent() (terms []uint32) {
	for i, term := range s.terms {
		kind := s.query.Terms[i].Kind
		if kind == query.Ref && s.choice.isAbsent(i) {
			terms = append(terms, uint32(i))
		}
		found := term.many || len(term.repos) > 0 || term.newer != 0
		if !found && (kind == query.Repo || kind == query.Org && !s.hasNewRepo(term.id) || kind == query.Group && term.group.newer.IsEmpty()) {
			terms = append(terms, uint32(i))
		}
	}
	return terms
}

// hasNewRepo reports whether an owner has a readable repository whose first push the snapshot lacks.
func (s *scope) hasNewRepo(owner uint32) bool {
	for repo := range s.catalog.waiting(s.content) {
		if s.mayKnow(repo.id) && s.ownerOf(repo.id) == owner {
			return true
		}
	}
	return false
}

// describe returns a repository's name and commit, or nil if the caller may not read it.
func (s *scope) describe(id uint32) *wire.RepoName {
	if !s.mayRead(id) {
		return nil
	}
	k := repos.Key(id)
	stamped, _ := s.catalog.Rows.Bytes(k)
	current := s.catalog.Repos.DecodeBrief(s.catalog.Rows.Version(k, stamped, s.access))
	if current == nil {
		return nil // Only if the database has failed.
	}
	name := &wire.RepoName{Id: id, Name: current.Name, Word: current.Word, WebUrl: current.WebUrl}
	switch written := binary.BigEndian.Uint64(stamped); {
	case s.withholds(id):
	case written <= s.content:
		name.Commit, name.Since = current.Indexed.GetId(), written
	case s.content == s.access:
		name.Commit = current.Indexed.GetId()
	default:
		then := s.catalog.Repos.DecodeBrief(s.catalog.Rows.Version(k, stamped, s.content))
		name.Commit = then.GetIndexed().GetId()
		if then.GetName() != current.Name {
			name.FormerName = then.GetName()
		}
		if then.GetWord() != current.Word {
			name.FormerWord = then.GetWord()
		}
	}
	if wire.IsHistory(id) {
		name.Name, name.FormerName = nameOfParent(name.Name), nameOfParent(name.FormerName)
		name.Parent = current.Parent
	}
	return name
}

// confine returns a superset of the shards, or of the reader lists, on which e can hold. ofTerm gives a new set for each
// term, or nil if the term can hold anywhere. The result is nil if e can hold anywhere.
func confine(e *query.Expr, ofTerm func(term int) *roaring.Bitmap) *roaring.Bitmap {
	switch e.Op {
	case query.And:
		var common *roaring.Bitmap
		for _, kid := range e.Kids {
			set := confine(kid, ofTerm)
			if common == nil {
				common = set
			} else if set != nil {
				common.And(set)
			}
		}
		return common
	case query.Or:
		all := roaring.New()
		for _, kid := range e.Kids {
			set := confine(kid, ofTerm)
			if set == nil {
				return nil
			}
			all.Or(set)
		}
		return all
	case query.Leaf:
		return ofTerm(e.Term)
	}
	return nil
}

// shards returns a superset of the shards on which the query can hold, or nil for all. It leaves out what only refChoice selects.
func (s *scope) shards() *roaring.Bitmap {
	return confine(s.query.Root, func(i int) *roaring.Bitmap {
		term := &s.query.Terms[i]
		if named := s.terms[i]; term.Kind.NamesRepos() && !named.many {
			return s.shardsOf(named.repos)
		}
		if term.Kind == query.Ref && !term.SelectsDefaults() {
			return roaring.New()
		}
		return nil
	})
}

func (s *scope) shardsOf(ids []uint32) *roaring.Bitmap {
	all := roaring.New()
	for _, id := range ids {
		if !s.withholds(id) {
			all.Or(repos.ShardsOf(s.catalog.Repos.Brief(id, s.content)).In(s.catalog.Meta.Cluster.Serving().Span))
		}
	}
	return all
}

// adminScope is the scope of a first page that the admin asks for.
func (v *Sources) adminScope() *scope {
	return v.newScope(identity.Caller{Admin: true}, v.Meta.Visible, v.Meta.Visible)
}
