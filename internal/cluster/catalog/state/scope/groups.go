package scope

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// group is what a glob of repositories, a subgroup or a topic stands for. It may lack those that the query's names rule out.
type group struct {
	// members are the repositories that the term selects at the snapshot, and that the caller could read then. One that
	// they have lost since stays, because it still ranks the files that it shares.
	members *roaring.Bitmap
	// newer are the readable ones that were made after the snapshot. They count only for the reports of lag and damage.
	newer *roaring.Bitmap
	// hasMoved says that a repository which the caller can still read has joined or left the group since the snapshot.
	hasMoved bool
}

func (g *group) has(repo uint32) bool { return g.members.Contains(repo) || g.newer.Contains(repo) }

// groupFinder turns a query's groups into sets of ids, since shards know neither names nor topics.
//
// The names that a term allows, within those that the whole query allows, are a few ranges in the order of names. The
// finder reads those ranges in the public's index and in that of each of the caller's reader lists. A walk through all
// names would often be shorter, but its time would tell how hidden names begin.
//
// So all its work is on what the caller can read. It is counted, and the query is refused once it is too much.
type groupFinder struct {
	catalog *Sources
	scope   *scope
	// allowed is a superset of the names in which the query can hold.
	allowed query.NameStarts
	// lists are the caller's reader lists that may have such a name, in order.
	lists []uint32
	// selected has the members of all groups so far.
	selected *roaring.Bitmap
	// ownerIDs has the answers of ownerID.
	ownerIDs map[string]uint32
	work     time.Duration
	// isInNewRange says that no row of the last prefix has been charged.
	isInNewRange bool
}

// findGroups fills in the terms that are groups. It returns what that work is charged.
func (s *scope) findGroups() (time.Duration, error) {
	if !s.query.HasGroups() {
		return 0, nil
	}
	if from := s.catalog.Meta.ListedFrom; from == 0 || s.content < from {
		return 0, rpc.Unavailable("an upgrade is still listing the repositories by name")
	}
	f := &groupFinder{catalog: s.catalog, scope: s, allowed: s.query.NameStarts(), selected: roaring.New(), ownerIDs: map[string]uint32{}}
	f.findLists()
	for i := range s.query.Terms {
		if term := &s.query.Terms[i]; term.Kind == query.Group {
			found := f.find(term)
			if err := f.checkLimits(); err != nil {
				return 0, err
			}
			s.terms[i] = s.termOfGroup(found)
		}
	}
	return f.work, nil
}

func (f *groupFinder) checkLimits() error {
	if f.selected.GetCardinality() > api.MaxReposInGroups {
		return api.Errorf(api.CodeTooManyRepos, "Narrow the glob, or add org: or repo:. Alone, org:OWNER searches any number of repositories.",
			"the query's globs, subgroups and topics select over %d repositories", api.MaxReposInGroups)
	}
	if f.work > f.scope.mostWork {
		return api.Errorf(api.CodeTooBroad, "Begin each glob with its owner and as much of the name as you know, as in repo:acme/pay-*, or add org:.",
			"the query's globs and topics would have to be tried on too many repositories")
	}
	return nil
}

// findLists has the lists of now too, since a repository that is newer than the snapshot is listed only under its present readers.
func (f *groupFinder) findLists() {
	if f.scope.then.Admin {
		return
	}
	all := roaring.Or(f.scope.then.Lists, f.scope.reader.Lists).ToArray()
	f.work += time.Duration(len(all)) * cost.CatalogList
	owners := roaring.New()
	for _, start := range f.allowed {
		owners.Add(f.ownerID(start))
	}
	f.lists = all
	if !owners.Contains(repos.NoID) {
		f.lists = slices.DeleteFunc(all, func(list uint32) bool { return !owners.Contains(f.catalog.Table.Owner(access.Private(list))) })
	}
}

// ownerID returns the owner of all names with a start, or repos.NoID if they may have any.
// An owner that doesn't exist costs as much as one that has nothing for the caller.
func (f *groupFinder) ownerID(start string) uint32 {
	name, _, isWhole := strings.Cut(start, "/")
	if !isWhole {
		return repos.NoID
	}
	id, isKnown := f.ownerIDs[name]
	if !isKnown {
		f.work += cost.CatalogRow
		id = f.catalog.Repos.OwnerID(name)
		f.ownerIDs[name] = id
	}
	return id
}

func (f *groupFinder) find(term *query.Term) *group {
	found := &group{members: roaring.New(), newer: roaring.New()}
	topic, glob := term.Repos.Topic, term.Repos.Glob
	if topic != "" && limits.CheckTopic(topic) != nil {
		return found
	}
	nameAt, perByte := len(f.keyOf(topic, "")), time.Duration(glob.Wildcards())*cost.WildcardByte
	var members []uint32
	moves := moves{scope: f.scope}
	for k, stamped := range f.catalog.Rows.UnderEach(f.prefixes(topic, term.NameStarts().Within(f.allowed))) {
		isChanged := rows.WrittenAt(stamped) > f.scope.content
		if !isChanged && len(stamped) == rows.StampLen {
			continue // It has lately left this audience, name or topic.
		}
		name := rows.TrimText(k[nameAt:])
		matches := glob.Match(name)
		// A row that hasn't changed is that of a repository which the caller reads, or did at the snapshot.
		// So its name can rule it out before the access table is asked, which misses the CPU's caches.
		var then, newer uint32
		if matches || isChanged {
			then, newer = f.holdersOf(k, stamped)
		}
		if !isChanged || then != 0 || newer != 0 {
			f.chargeRow(time.Duration(len(name)) * perByte)
		}
		if f.work > f.scope.mostWork || len(members) > api.MaxReposInGroups {
			break
		}
		if !matches {
			continue
		}
		if then != 0 {
			members = append(members, then)
		}
		if newer != 0 {
			found.newer.Add(newer)
		}
		if isChanged && topic == "" {
			moves.note(then, rows.ReadID(f.catalog.Rows.Version(k, stamped, f.scope.access)))
		}
	}
	slices.Sort(members)
	found.members.AddMany(members)
	found.hasMoved = moves.changeGroup()
	f.selected.Or(found.members)
	return found
}

// chargeRow prices a range at a seek only once it has a row. Most of a caller's lists have none of a topic, and the walk is then past them already.
func (f *groupFinder) chargeRow(matching time.Duration) {
	f.work += cost.CatalogStep + matching
	if f.isInNewRange {
		f.work += cost.CatalogSeek - cost.CatalogMiss
		f.isInNewRange = false
	}
}

// holdersOf returns the repositories of a row for group.members and for group.newer. Either may be 0.
func (f *groupFinder) holdersOf(k rows.Key, stamped []byte) (then, newer uint32) {
	s := f.scope
	if id := rows.ReadID(f.catalog.Rows.Version(k, stamped, s.content)); s.couldRead(id) {
		then = id
	}
	if rows.WrittenAt(stamped) <= s.content {
		return then, 0
	}
	if id := rows.ReadID(f.catalog.Rows.Version(k, stamped, rows.Now)); f.catalog.Table.Word(id, s.content) == 0 && s.mayKnow(id) {
		newer = id
	}
	return then, newer
}

// keyOf returns the prefix of the public's rows, or of the admin's, that have a topic unless that is "", and whose names have a start.
func (f *groupFinder) keyOf(topic, start string) rows.Key {
	const public = 0
	name := rows.In(rows.TableName).Raw([]byte(start))
	switch isAdmin := f.scope.then.Admin; {
	case isAdmin && topic == "":
		return name
	case isAdmin:
		return audiences.TopicKey(audiences.AdminsList, topic, name)
	case topic == "":
		return audiences.ListedKey(public, name)
	}
	return audiences.TopicKey(public, topic, name)
}

// prefixes yields, in order, those of the caller's rows for a topic and some names. It ends early once the work is too much.
func (f *groupFinder) prefixes(topic string, starts query.NameStarts) iter.Seq[rows.Key] {
	return func(yield func(rows.Key) bool) {
		seek := func(prefix rows.Key) bool {
			f.work += cost.CatalogMiss
			f.isInNewRange = true
			return f.work <= f.scope.mostWork && yield(prefix)
		}
		keys, owners := make([]rows.Key, len(starts)), make([]uint32, len(starts))
		for i, start := range starts {
			keys[i], owners[i] = f.keyOf(topic, start), f.ownerID(start)
			if !seek(keys[i]) {
				return
			}
		}
		for _, list := range f.lists {
			f.work += time.Duration(len(starts)) * cost.CatalogList
			if f.work > f.scope.mostWork {
				return
			}
			owner := f.catalog.Table.Owner(access.Private(list))
			for i, key := range keys {
				if (owners[i] == owner || owners[i] == repos.NoID) && !seek(audiences.InList(key, list)) {
					return
				}
			}
		}
	}
}

// moves collects the repositories of a group's rows that have changed since the snapshot. A rename within the group,
// or a change of readers, takes a repository from one row to another.
type moves struct {
	scope         *scope
	before, after roaring.Bitmap
}

func (m *moves) note(before, after uint32) {
	m.before.Add(before)
	m.after.Add(after)
}

func (m *moves) changeGroup() bool {
	return slices.ContainsFunc(roaring.Xor(&m.before, &m.after).ToArray(), m.scope.mayRead)
}

// termOfGroup lists a group's readable repositories if they are few, so that only their shards are asked.
func (s *scope) termOfGroup(g *group) namedTerm {
	term := namedTerm{group: g}
	for id := range roaring.Values(g.members) {
		s.addTo(&term, id)
		if len(term.repos) > maxScopedOwner {
			return namedTerm{group: g, many: true}
		}
	}
	return term
}

// encodeGroups returns wire.View.Groups.
func (s *scope) encodeGroups() (groups [][]byte) {
	for _, term := range s.terms {
		if term.group != nil {
			groups = append(groups, wire.EncodeBitmap(term.group.members))
		}
	}
	return groups
}

// listsOf returns the reader lists that a group's repositories have at the snapshot.
func (vp *viewpoint) listsOf(g *group) *roaring.Bitmap {
	lists := roaring.New()
	for id := range roaring.Values(g.members) {
		lists.Add(vp.catalog.Table.Word(id, vp.content).List())
	}
	return lists
}

// singledOut returns the repositories that the query names or has in a group. It treats all others of one owner alike.
func (s *scope) singledOut() *roaring.Bitmap {
	ids := roaring.New()
	for i, term := range s.terms {
		switch s.query.Terms[i].Kind {
		case query.Repo:
			ids.AddMany([]uint32{term.id, term.newer})
		case query.Group:
			ids.Or(term.group.members)
			ids.Or(term.group.newer)
		}
	}
	ids.Remove(0)
	return ids
}
