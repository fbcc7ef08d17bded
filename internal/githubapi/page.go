package githubapi

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/api"
)

const (
	// maxSkipped bounds the items that one request passes before its page. One answer of Spur's has fewer, so a cursor always leads on.
	maxSkipped = 2 * api.MaxLocations
	// linesPerItem keeps a page of long lines within the memory that the gateway reserves for a request.
	linesPerItem = 20
	// usualLocations of each file are asked for, unless a page needs more. Each page asks for as many, so that all agree on the order.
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
	// It has the search's items from first to before end, and seen counts those that have been read.
	first, end, seen int
	hits             []hit
	// described counts the hits that have their lines.
	described int
	// file is the first that was cut, or else the last. lacksLines says that a hit's locations left no room for its lines.
	file       fileRun
	lacksLines bool
	// digest is of the items that have been read, up to the page's end, and digestOfEarlier of those before the page.
	digest          *xxhash.Digest
	digestOfEarlier uint64

	snapshot string
	total    int
	// isUncounted says that the total is too low.
	isUncounted bool
	// next is the last place that isn't after the page's end.
	next place
}

func (p *page) hasMore() bool { return p.seen > p.end || p.file.isCut }

// findPage returns an error in place of a page that would leave anything out.
func (s *Server) findPage(ctx context.Context, req request) (*page, error) {
	found := &page{first: req.first(), end: req.first() + req.perPage, seen: req.resume.items, next: req.resume, snapshot: req.snapshot, digest: xxhash.New()}
	for {
		answer, err := s.search(ctx, req.searchFor(found), found)
		if err != nil {
			return nil, err
		}
		// The order of such a file's items depends on how many of them are asked for.
		if file := found.file; file.isCut && file.results > 1 && file.first < found.end && !req.needsAllLocations {
			req.needsAllLocations = true
			return s.findPage(ctx, req)
		}
		if err := req.checkWhole(answer, found); err != nil {
			return nil, err
		}
		found.snapshot, found.total = answer.Snapshot, found.seen
		isFull, isCut := slices.Contains(answer.PartialReasons, api.ReasonLimit), slices.Contains(answer.PartialReasons, api.ReasonLocations)
		switch {
		case found.seen == 0 && !isFull:
			return found, s.checkCanMatch(ctx, req, answer)
		case !isFull && !isCut:
			return found, nil
		case !isFull || found.hasMore():
			return found, s.count(ctx, req.query, found)
		}
		found.next = place{answer.Cursor, found.seen}
	}
}

// searchFor returns the search that brings a page's next items.
func (r request) searchFor(found *page) api.SearchRequest {
	// One item past the end shows that there are more.
	wanted := found.end + 1 - found.seen
	search := api.SearchRequest{
		Query: r.query, Cursor: found.next.cursor, Limit: min(wanted, api.MaxLimit), MaxLines: linesPerItem, MaxLocations: usualLocations, TimeoutMS: api.MaxTimeoutMS,
	}
	// One large answer would reach past the page's end, and so never give a cursor for the next link.
	if r.isNext && found.first-r.resume.items < api.MaxLimit {
		search.Limit = min(search.Limit, max(r.perPage, defaultPerPage)+1)
	}
	if wanted > usualLocations || r.needsAllLocations {
		search.MaxLocations = api.MaxLocations
	}
	if search.Cursor == "" {
		search.Snapshot = r.snapshot
	}
	return search
}

// count replaces the total so far with the whole, or with an estimate of it. The page is good even if that fails.
func (s *Server) count(ctx context.Context, query string, found *page) error {
	count, err := s.spur.Count(ctx, api.CountRequest{Query: query, Snapshot: found.snapshot, TimeoutMS: countTimeoutMS})
	if api.HasCode(err, api.CodeTooBroad) {
		found.isUncounted = true
		return nil
	}
	if err != nil {
		return err
	}
	found.total, found.isUncounted = max(found.total, int(count.Files)), firstGap(count.PartialReasons) != ""
	return nil
}
