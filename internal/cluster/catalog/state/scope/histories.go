package scope

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/cluster/catalog/state/awaited"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// histories is what a scope has because its query has type:diff.
type histories struct {
	// alone has those whose rows are read: the ones that the query confines itself to, or else those that have changed since
	// the snapshot. indexed has the others.
	alone   *roaring.Bitmap
	indexed indexedHistories
	// withheld lists, in order, those that are in scope, that the caller may know of, and that no search of the snapshot
	// may show. Of the indexed ones that have no patches, it has only the first.
	withheld []uint32
	// damaged is the same for those that have lost data.
	damaged []uint32
	// embargoed is what the scope withheld for the caller's own sake.
	embargoed []uint32
	// ofFolders counts those that would be withheld, but whose repositories are plain folders. Those have no history to wait for.
	ofFolders int32
}

// ofHistories takes a resolved scope. For a query with type:diff, it returns one in which each name stands for the histories
// of its repositories. From there on a history is any repository, to this package and to shards. One that the caller can't read counts as none.
func (s *scope) ofHistories() (*scope, error) {
	if !s.query.History {
		return s, nil
	}
	own := new(*s)
	own.terms, own.histories = slices.Clone(s.terms), &histories{}
	for i, term := range s.terms {
		switch s.query.Terms[i].Kind {
		case query.Repo:
			own.terms[i] = own.historyOfRepo(term)
		case query.Org:
			own.terms[i].repos, own.terms[i].lost = nil, nil
			for _, repo := range slices.Concat(term.repos, term.lost) {
				then, _ := own.historyOf(repo)
				own.addTo(&own.terms[i], then)
			}
		case query.Group:
			if err := own.chargeHistories(term.group.members.GetCardinality()+term.group.newer.GetCardinality(), cost.CatalogSeek); err != nil {
				return nil, err
			}
			own.terms[i] = own.termOfGroup(own.historiesOfGroup(term.group))
		}
	}
	if s.query.Requires(func(i int) bool { return s.query.Terms[i].Kind == query.Repo }) {
		own.histories.alone = own.singledOut()
	} else if err := own.takeIndexedHistories(); err != nil {
		return nil, err
	}
	own.withholdHistories()
	return own, nil
}

// chargeHistories comes before some work for each of so many. No query is refused for that work, but a brief call leaves it to a long one.
func (s *scope) chargeHistories(count uint64, each time.Duration) error {
	s.groupsWork += time.Duration(count) * each
	if s.mostWork < cost.MostRefsWork && s.groupsWork > s.mostWork {
		return api.Errorf(api.CodeTooBroad, "Narrow it with repo: or org:.", "the query's histories take more than brief work")
	}
	return nil
}

// historyOf returns a repository's history that the caller could read at the snapshot, and a readable one that is newer. Either may be 0.
func (s *scope) historyOf(repo uint32) (then, newer uint32) {
	if repo == 0 {
		return 0, 0
	}
	return s.readableHistories(s.catalog.Repos.HistoryID(repo, s.content), s.catalog.Repos.HistoryID(repo, rows.Now))
}

// readableHistories is historyOf, given the repository's histories at the snapshot and now.
func (s *scope) readableHistories(atSnapshot, current uint32) (then, newer uint32) {
	if s.couldRead(atSnapshot) {
		then = atSnapshot
	}
	if s.catalog.Table.Word(current, s.content) == 0 && s.mayKnow(current) {
		newer = current
	}
	return then, newer
}

func (s *scope) historyOfRepo(repo namedTerm) (named namedTerm) {
	named.id, named.newer = s.historyOf(repo.id)
	if repo.newer != 0 {
		_, named.newer = s.historyOf(repo.newer)
	}
	s.addTo(&named, named.id)
	return named
}

func (s *scope) historiesOfGroup(of *group) *group {
	found := &group{members: roaring.New(), newer: roaring.New()}
	for atSnapshot, current := range s.catalog.Repos.HistoryIDs(roaring.Or(of.members, of.newer), s.content) {
		then, newer := s.readableHistories(atSnapshot, current)
		found.members.Add(then)
		found.newer.Add(newer)
	}
	found.members.Remove(0)
	found.newer.Remove(0)
	return found
}

// listedHistories yields the rows that those of histories.alone have under some keys, as they are stored.
func (s *scope) listedHistories(keyOf func(uint32) rows.Key) iter.Seq2[uint32, []byte] {
	return func(yield func(uint32, []byte) bool) {
		for id := range roaring.Values(s.histories.alone) {
			stamped, exists := s.catalog.Rows.Bytes(keyOf(id))
			if exists && s.isInScope(id) && !yield(id, stamped) {
				return
			}
		}
	}
}

// withholdHistories leaves out each history that has been withheld at any epoch from the snapshot's to the newest.
// So a rewrite holds from its acknowledgement, which comes before it is visible, and for every earlier snapshot too.
func (s *scope) withholdHistories() {
	s.histories.embargoed, s.withheld = s.withheld, slices.Clone(s.withheld)
	for id, stamped := range s.listedHistories(repos.WithheldKey) {
		if s.isClearedBy(stamped) {
			continue
		}
		s.withheld = append(s.withheld, id)
		if !s.mayKnow(id) {
			continue
		}
		switch s.branchOf(id) {
		case awaited.WithCommits:
			s.histories.withheld = append(s.histories.withheld, id)
		case awaited.PlainFolder:
			s.histories.ofFolders++
		}
	}
	indexed := &s.histories.indexed
	s.withheld = slices.AppendSeq(s.withheld, roaring.Values(&indexed.withPatches))
	s.histories.withheld = slices.AppendSeq(s.histories.withheld, roaring.Values(&indexed.listed))
	s.histories.ofFolders += indexed.ofFolders
	slices.Sort(s.histories.withheld)
	slices.Sort(s.withheld)
	s.withheld = slices.Compact(s.withheld)
}

// isClearedBy takes a history's stored row under repos.WithheldKey, and reports whether it has been clear since the snapshot.
func (vp *viewpoint) isClearedBy(stamped []byte) bool {
	return len(stamped) == rows.StampLen && rows.WrittenAt(stamped) <= vp.content
}

// isRewritten reports a history that no search of the snapshot may show, whether or not it is in scope.
func (vp *viewpoint) isRewritten(id uint32) bool {
	if !wire.IsHistory(id) {
		return false
	}
	stamped, exists := vp.catalog.Rows.Bytes(repos.WithheldKey(id))
	return exists && !vp.isClearedBy(stamped)
}

// branchOf returns the greater of the kinds that a history's branch has at the snapshot, and now.
func (s *scope) branchOf(history uint32) awaited.Branch {
	s.groupsWork += cost.CatalogRow
	parent := s.catalog.Repos.Brief(history, rows.Now).GetParent()
	return max(awaited.BranchAt(s.catalog.Repos.Brief(parent, rows.Now).GetAcknowledged()), awaited.BranchAt(s.catalog.Repos.Brief(parent, s.content).GetIndexed()))
}

// rankByWithheldSince lets the histories that have been withheld since a search's first page go on ordering its results, as
// damaged ones do. A patch that another history shares would otherwise come again. head is the log's at that page, or 0.
func (s *scope) rankByWithheldSince(view *wire.View, head uint64) error {
	if s.histories == nil || head < s.content {
		return nil
	}
	since := roaring.New()
	for _, id := range s.histories.withheld {
		if !s.histories.alone.Contains(id) {
			continue // It was withheld at the snapshot already.
		}
		then := s.catalog.Repos.Brief(id, s.content)
		wasShown := then != nil && repos.IsUpToRewrites(then, then.Indexed) && then.Rewrites == s.catalog.Repos.Brief(id, head).GetRewrites()
		if wasShown && !slices.Contains(s.histories.embargoed, id) && !slices.Contains(s.histories.damaged, id) {
			since.Add(id)
		}
	}
	if since.IsEmpty() {
		return nil
	}
	damaged, err := wire.DecodeBitmap(view.DamagedSince)
	if err != nil {
		return err
	}
	view.Withheld, view.DamagedSince = slices.DeleteFunc(slices.Clone(view.Withheld), since.Contains), wire.EncodeBitmap(roaring.Or(damaged, since))
	return nil
}

// addWithheldHistories names those that an answer lacks, and lists all whose patches a watch must come back for.
func (s *scope) addWithheldHistories(resp *wire.BeginResponse) {
	if s.histories == nil {
		return
	}
	for _, id := range s.histories.withheld[:min(len(s.histories.withheld), api.MaxWithheld)] {
		resp.WithheldHistories = append(resp.WithheldHistories, s.shownName(s.catalog.nameOfLate(repoAt{id, s.access})))
	}
	slices.Sort(resp.WithheldHistories)
	if !s.isOfWatch {
		resp.UnsearchedHistories = slices.Concat(s.histories.withheld, s.histories.damaged) // A gateway of format 7 doesn't say what it asks for.
		return
	}
	resp.LastArrivals, resp.HiddenFrom = map[uint32]uint64{}, map[uint32]uint64{}
	for _, id := range slices.Concat(s.withheld, s.histories.damaged) {
		if !wire.IsHistory(id) || !s.concerns(id) {
			continue
		}
		history := s.catalog.Repos.Brief(id, s.content)
		if history.GetIndexed() == nil {
			continue
		}
		resp.UnsearchedHistories = append(resp.UnsearchedHistories, id)
		resp.LastArrivals[id] = cmp.Or(history.LastArrival, s.lastWriteInFormat7(id))
		if history.HiddenFrom != 0 {
			resp.HiddenFrom[id] = history.HiddenFrom
		}
	}
}

// shownName returns the name by which an answer calls a repository, a ref or a history.
func (s *scope) shownName(name string) string {
	if s.histories == nil {
		return name
	}
	return nameOfParent(name)
}

func nameOfParent(name string) string {
	parent, _ := api.SplitLongName(name)
	return parent
}

// trailingHistories returns since when each history that concerns the caller has lacked a commit of its branch.
// If they are very many, it only counts some that have done so for long.
func (s *scope) trailingHistories() (since map[uint32]time.Time, others uint32) {
	if s.histories == nil {
		return nil, 0
	}
	since = map[uint32]time.Time{}
	note := func(id uint32, from awaited.Since) {
		since[id] = s.catalog.acceptedAt(time.UnixMilli(from.Ms), min(from.AgeUs, s.catalog.Meta.AgeUs))
	}
	for id, from := range s.histories.indexed.trailing {
		note(id, from)
	}
	for id, stamped := range s.listedHistories(repos.TrailingKey) {
		value := s.catalog.Rows.Version(repos.TrailingKey(id), stamped, s.content)
		if len(value) == 0 {
			value = stamped[rows.StampLen:]
		}
		if len(value) > 0 && s.mayKnow(id) && s.branchOf(id) == awaited.WithCommits {
			row := &wire.Trailing{}
			s.catalog.Rows.Decode(value, row)
			note(id, awaited.Since{Ms: row.SinceMs, AgeUs: row.SinceAgeUs})
		}
	}
	return since, s.histories.indexed.otherTrailing
}

// addHistoryState completes a repository's current row, and hides its setting from a caller who can't read the history.
func (s *scope) addHistoryState(repo *wire.Repo) {
	history := s.catalog.Repos.HistoryOf(repo)
	if history == nil || !s.mayKnow(history.Id) {
		repo.History = wire.HistorySetting_HISTORY_OFF
		return
	}
	isLost := s.catalog.Damage.NeedsFullPush(history.Id)
	repo.HistoryState = &wire.HistoryState{Withheld: isLost || !repos.IsUpToRewrites(history, history.Acknowledged), Rewritten: repos.IsRewritten(history)}
	// A host may still serve a purged commit to whoever knows its id.
	if !isLost && (s.reader.Admin || !repo.HistoryState.Withheld) {
		repo.HistoryState.Commit = history.Acknowledged.GetId()
	}
	if s.reader.Admin && s.catalog.Meta.HasFormat(patch.RecordFormat) {
		repo.HistoryState.Chain = new("")
		if !isLost {
			repo.HistoryState.Chain = new(repos.ChainOf(history.Acknowledged))
		}
	}
}

// lastWriteInFormat7 bounds the arrivals of a history that has had no patch since.
func (vp *viewpoint) lastWriteInFormat7(history uint32) uint64 {
	stamped, _ := vp.catalog.Rows.Bytes(repos.Key(history))
	return min(rows.WrittenAt(stamped), cmp.Or(vp.catalog.Meta.RecordsFrom, rows.Now))
}
