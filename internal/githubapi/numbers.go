package githubapi

import (
	"context"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/lru"
)

// Some clients follow no link, and ask for each page by its number. Their pages must not mix two commits either.
//
// So a gateway remembers the snapshot of each caller's first page, and answers the later ones there. But the next page
// may go to another gateway. gh takes its number from the Link header, so that number carries a check: a hash of
// the items so far, with their commits. Whoever answers finds those items again, and fails if they have changed.

const (
	// walkAge is long past a snapshot's, so that a slow client's next page fails, and doesn't begin anew.
	walkAge = time.Hour
	// checkedAge is enough for gh, which asks for its next page at once.
	checkedAge = 30 * time.Second
	// walksBytes holds some tens of thousands.
	walksBytes = 8 << 20

	// A checked number is check × checkedPages + page. It is above any plain one, and fits the 32 bits that gh may have for it.
	checkedPages          = 1000
	leastCheck, mostCheck = 100, 2_000_000
)

// checkOf returns the check for a digest of items.
func checkOf(digest uint64) int { return leastCheck + int(digest%(mostCheck-leastCheck)) }

// splitNumber returns a check of zero for a plain number.
func splitNumber(number int) (check, page int) {
	if number < leastCheck*checkedPages {
		return 0, number
	}
	return number / checkedPages, number % checkedPages
}

// hasCheckedNext reports whether the link to the next page has a checked number, in place of a snapshot.
func (r request) hasCheckedNext() bool {
	return r.isGh && r.page+1 < checkedPages && r.first()+r.perPage <= maxSkipped
}

// snapshotsAfter returns where to look for a page, in order, given the snapshot of an earlier one. "" is the newest.
func (r request) snapshotsAfter(earlier string) []string {
	switch {
	case r.page == 1 || earlier == "":
		return []string{""}
	case r.check == 0:
		return []string{earlier}
	}
	return []string{"", earlier} // An earlier run of the search may have left it.
}

// findNumbered is findPage, and keeps a page that is asked for by its number to the commits of those before it.
func (s *Server) findNumbered(ctx context.Context, req request, caller string) (*page, error) {
	if req.isLinked() {
		return s.findPage(ctx, req)
	}
	key := walk{caller, req.query, req.check}
	earlier := s.walks.of(key)
	for _, snapshot := range req.snapshotsAfter(earlier.snapshot) {
		pinned := req
		pinned.snapshot = snapshot
		found, err := s.findPage(ctx, pinned)
		if api.HasCode(err, api.CodeSnapshotExpired) && !earlier.hasFirstPage {
			s.walks.forget(key) // The next run's first page may go to another gateway again.
		}
		if err != nil {
			return nil, err
		}
		if req.check != 0 && req.check != checkOf(found.digestOfEarlier) {
			continue
		}
		now := remembered{snapshot: found.snapshot, hasFirstPage: req.page == 1}
		if req.hasCheckedNext() {
			s.walks.remember(walk{caller, req.query, checkOf(found.digest.Sum64())}, now, checkedAge)
		}
		// `gh api` can look like gh's search, and yet count its pages itself.
		if snapshot == "" && req.check == 0 {
			s.walks.remember(key, now, walkAge)
		}
		return found, nil
	}
	return nil, errChanged()
}

func errChanged() error {
	return api.Errorf(api.CodeSnapshotExpired, "Search again from the first page.", "the results have changed since the page before")
}

// walk names the pages that one caller asks for by number.
type walk struct {
	caller, query string
	check         int
}

type remembered struct {
	snapshot     string
	hasFirstPage bool
	until        time.Time
}

// walks is safe for concurrent use.
type walks struct{ snapshots *lru.Cache[walk, remembered] }

// of returns no snapshot if no earlier page is remembered.
func (w walks) of(key walk) remembered {
	if found, ok := w.snapshots.Get(key); ok && time.Now().Before(found.until) {
		return found
	}
	return remembered{}
}

func (w walks) remember(key walk, page remembered, age time.Duration) {
	page.until = time.Now().Add(age)
	w.snapshots.Add(key, page, len(key.caller)+len(key.query)+len(page.snapshot))
}

func (w walks) forget(key walk) { w.snapshots.Take(key) }
