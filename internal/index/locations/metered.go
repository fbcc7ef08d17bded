package locations

import (
	"slices"
	"weak"

	"github.com/spur-search/spur/internal/index/disk"
)

// CountingOn returns the stack for one request, whose reads from disk are counted on a meter. Runs that may miss
// the cache are replaced by views, which last as long as they do. So what outlasts the request must name a run by its Key.
func (s Stack) CountingOn(meter *disk.Meter) Stack {
	if !slices.ContainsFunc(s, (*Run).mayMiss) {
		return s
	}
	own := slices.Clone(s)
	for i, r := range own {
		if r.mayMiss() {
			own[i] = r.countingOn(meter)
		}
	}
	return own
}

func (r *Run) mayMiss() bool { return r.Files.paged != nil && r.Files.paged.MayMiss() }

func (r *Run) countingOn(meter *disk.Meter) *Run {
	view := r.newView()
	view.Lists.run, view.Lists.firstRows, view.Paths, view.Files = view, r.Lists.firstRows, r.Paths, r.Files
	view.Paths.run = view
	if r.Paths.lines == &r.lines {
		view.Paths.lines = &view.lines
	}
	t := &view.tables
	t.blobs.Meter, t.fanout.Meter, t.groups.Meter, t.events.Meter, t.paths.Meter, t.dates.Meter = meter, meter, meter, meter, meter, meter
	t.ranked.Meter, t.lines.Meter, t.keys.Meter, t.postings.Meter, t.sieve.Meter, t.arrivals.Meter = meter, meter, meter, meter, meter, meter
	return view
}

// newView returns a run with the same tables, and no Lists, Paths or Files.
func (r *Run) newView() *Run {
	view := &Run{
		origin: r.origin, summary: r.summary, tables: r.tables, languages: r.languages, attributeValues: r.attributeValues,
		holding: r.holding, onlyReranks: r.onlyReranks, earlierVersion: r.earlierVersion,
	}
	view.SetStamp(r.Stamp())
	return view
}

// Key names the run in a cache, and doesn't keep it in memory. All views of a run have the same.
func (r *Run) Key() weak.Pointer[Run] { return weak.Make(r.origin) }
