package githubapi

import (
	"context"
	"slices"

	"github.com/spur-search/spur/api"
)

const (
	// maxSkipped bounds the items that one request passes before its page. One answer of Spur's has fewer, so a cursor always leads on.
	maxSkipped = 2 * api.MaxLocations
	// linesPerItem keeps a page of long lines within the memory that the gateway reserves for a request.
	linesPerItem = 20
	// usualLocations of each file are asked for, unless a page lies further on. Each page asks for as many, so that all agree on the order.
	usualLocations = 1000
	countTimeoutMS = 3000
)

// place is where one of Spur's pages begins.
type place struct {
	cursor string
	// items counts those that come before it.
	items int
}

// hit is one item: a file at one location.
type hit struct {
	api.Location
	blob  string
	lines []api.Line
	links api.WebURL
}

// page is one of GitHub's pages. Those count locations, where Spur's count distinct files, so it may begin and end inside one of Spur's.
type page struct {
	hits     []hit
	snapshot string
	total    int
	// isIncomplete says that some match is on no page.
	isIncomplete bool
	hasMore      bool
	// next is the last place that isn't after the page's end.
	next place
}

func (s *Server) findPage(ctx context.Context, req request) (*page, error) {
	first, end := req.first(), req.first()+req.perPage
	found := &page{next: req.resume, snapshot: req.snapshot}
	for {
		// One item past the end shows that there are more.
		wanted := end + 1 - found.next.items
		search := api.SearchRequest{
			Query: req.query, Cursor: found.next.cursor, Limit: min(wanted, api.MaxLimit), MaxLines: linesPerItem, MaxLocations: usualLocations, TimeoutMS: api.MaxTimeoutMS,
		}
		// One large answer would reach past the page's end, and so never give a cursor for the next link.
		if req.isNext && first-req.resume.items < api.MaxLimit {
			search.Limit = min(search.Limit, max(req.perPage, defaultPerPage)+1)
		}
		if wanted > usualLocations {
			search.MaxLocations = api.MaxLocations
		}
		if search.Cursor == "" {
			search.Snapshot = req.snapshot
		}
		answer, err := s.spur.Search(ctx, search)
		if err != nil {
			return nil, err
		}
		seen := found.take(answer, first, end)
		found.snapshot, found.hasMore, found.total = answer.Snapshot, seen > end, seen
		found.isIncomplete = found.isIncomplete || hasGap(answer.PartialReasons)
		isCut := slices.Contains(answer.PartialReasons, api.ReasonLocations)
		if isCut && search.MaxLocations == api.MaxLocations {
			found.isIncomplete = true
		}
		// A search that has run out of its budget isn't asked again, since each try may take as long.
		switch isFull := slices.Contains(answer.PartialReasons, api.ReasonLimit); {
		case !isFull && !isCut:
			return found, nil
		case !isFull || found.hasMore:
			return found, s.count(ctx, req.query, found)
		}
		found.next = place{answer.Cursor, seen}
	}
}

// take keeps those of an answer's items that lie in [first, end), and returns how many there are through the answer's end.
func (p *page) take(answer *api.SearchResponse, first, end int) (seen int) {
	seen = p.next.items
	for _, result := range answer.Results {
		for _, at := range result.Locations {
			if first <= seen && seen < end {
				p.hits = append(p.hits, hit{Location: at, blob: result.Blob, lines: result.Lines, links: answer.WebURLs[at.Repo]})
			}
			seen++
		}
	}
	return seen
}

// count replaces the total so far with the whole, or with an estimate of it.
func (s *Server) count(ctx context.Context, query string, found *page) error {
	count, err := s.spur.Count(ctx, api.CountRequest{Query: query, Snapshot: found.snapshot, TimeoutMS: countTimeoutMS})
	if api.HasCode(err, api.CodeTooBroad) {
		found.isIncomplete = true // The page is good all the same.
		return nil
	}
	if err != nil {
		return err
	}
	found.total = max(found.total, int(count.Files))
	found.isIncomplete = found.isIncomplete || hasGap(count.PartialReasons)
	return nil
}

// hasGap reports a reason that no later page makes up for.
func hasGap(reasons []string) bool {
	return slices.ContainsFunc(reasons, func(reason string) bool {
		return !slices.Contains([]string{api.ReasonLimit, api.ReasonLines, api.ReasonLocations, api.ReasonGroups}, reason)
	})
}
