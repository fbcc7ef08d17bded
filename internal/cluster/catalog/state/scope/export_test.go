package scope

import (
	"slices"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// StaleBothWays returns a search's report of stale mirrors, and the ages that the rows alone give for the same search.
func (v *View) StaleBothWays(who identity.Caller, snapshot uint64, q *query.Query, at time.Time) (*wire.Lag, map[string]float64) {
	s := v.catalog.newScope(who, snapshot, v.catalog.Meta.Visible)
	if err := s.resolve(q, wire.BeginRequest_FULL); err != nil {
		panic(err)
	}
	return s.stale(at), s.staleOneByOne(at)
}

// staleOneByOne is what scope.stale must find, from the rows alone.
func (s *scope) staleOneByOne(at time.Time) map[string]float64 {
	found := map[string]float64{}
	for k, name := range s.catalog.Rows.Under(rows.In(rows.TableSyncOf)) {
		repo, report := rows.ReadID(k), &wire.Sync{}
		if !s.catalog.Rows.Get(rows.In(rows.TableSync).Text(string(name)), report) || !s.concerns(repo) {
			continue
		}
		checked := report.CheckedMs
		if i := slices.IndexFunc(report.Failing, func(f *wire.SyncFailure) bool { return f.Repo == repo }); i >= 0 {
			checked = report.Failing[i].CheckedMs
		}
		if age := at.Sub(time.UnixMilli(checked)); age > 10*time.Minute {
			found[s.catalog.nameOfLate(repoAt{repo, s.access})] = age.Seconds()
		}
	}
	return found
}
