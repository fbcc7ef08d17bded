package scope

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// addHistoryCounts says how many of the repositories in scope have a history that the caller can read, and how many
// have none. It does nothing unless s came from ofRepos.ofHistories.
func (s *scope) addHistoryCounts(resp *wire.BeginResponse, ofRepos *scope) {
	if s.histories == nil {
		return
	}
	owners := audiences.Owners{Named: map[uint32]bool{}, Rest: s.allowsOwner(repos.NoID)}
	for i, term := range s.terms {
		if s.query.Terms[i].Kind == query.Org {
			owners.Named[term.id] = s.allowsOwner(term.id)
		}
	}
	count := s.catalog.Census.Count(s.reader, owners, s.access)
	ofRepos.countSingledOut(&count, owners)
	s.countSingledOut(&count, owners)
	with := max(0, count.Histories-s.histories.ofFolders)
	resp.WithHistory = new(uint32(min(with, api.MaxCountedHistories)))
	resp.WithoutHistory = new(uint32(min(max(0, count.Repos-with), api.MaxCountedHistories)))
}

// countSingledOut corrects a count that has gone by owners alone.
func (s *scope) countSingledOut(count *audiences.Tally, owners audiences.Owners) {
	for id := range roaring.Values(s.singledOut()) {
		word := s.catalog.Table.Word(id, s.access)
		if !s.reader.CanRead(word) {
			continue
		}
		if owners.Has(s.catalog.Table.Owner(word)) {
			count.Add(id, -1)
		}
		if s.allowsRepo(id) {
			count.Add(id, 1)
		}
	}
}
