package searcher

import (
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// wideRefsAtOnce is how many queries a gateway may have at the catalogs that choose among all repositories' refs, or select groups of repositories. Each may take
// cost.MostRefsWork, which is known only afterwards, and a catalog has no priorities. One caller may have half of what is free.
const wideRefsAtOnce = 12

func hasWideRefs(q *query.Query) bool {
	return (q.HasRefs() || q.HasGroups() || q.History) && !q.Requires(func(term int) bool { return q.Terms[term].Kind == query.Repo })
}

// beginWithinRoom is beginInTurn, once the catalogs have room for the query.
func (s *Searcher) beginWithinRoom(d *driver, req *wire.BeginRequest, q *query.Query) (*Begun, error) {
	if !hasWideRefs(q) {
		return s.beginInTurn(d, req)
	}
	ctx, cancel := d.queueContext()
	defer cancel()
	place, err := s.wideRefs.Enter(ctx, admit.CallerOf(req.Credentials), admit.Need{Memory: 1})
	if err != nil {
		return nil, err
	}
	defer place.Leave()
	return s.beginInTurn(d, req)
}
