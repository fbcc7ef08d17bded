package locations

import (
	"context"

	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
)

// Filing is what a change of access gives each location of a repository, from an epoch on. With Word 0 it ends them.
type Filing struct {
	Word  access.Word
	Owner uint32
	Epoch uint64
}

// Holds reports whether a location is filed so already.
func (f Filing) Holds(at Ref) bool { return at.Word() == f.Word && at.Owner() == f.Owner }

// Of returns the event that files a location anew.
func (f Filing) Of(at Ref) Event {
	e := at.Event()
	e.Withdraws = !f.Word.IsPublic() && f.Word.List() != e.Word.List()
	e.Word, e.Owner, e.Epoch = f.Word, f.Owner, f.Epoch
	if f.Word == 0 {
		e.Date, e.Arrived = date.Unknown, 0
	} else if at.run.holding == OfHistories {
		e.Arrived = at.Arrived()
	}
	return e
}

// OfStaged returns the event that publishes one of a push's. A tombstone only gets the epoch.
func (f Filing) OfStaged(e Event) Event {
	e.Epoch = f.Epoch
	if e.Word != 0 {
		e.Word, e.Owner = f.Word, f.Owner
	}
	return e
}

// IsWorthRefiling reports whether Refile is quicker than Build for so many of the run's positions.
// It takes a few nanoseconds for each of the others, and a run of its own costs every search a little.
func (r *Run) IsWorthRefiling(positions int) bool {
	const least, leastShare = 2048, 256
	return positions >= least && positions*leastShare >= r.ranked.Len()
}

// Refile makes a run that gives a Filing to some live positions, which must be increasing and have one Word.
// It is stored as for Build.
//
// The log waits for it, so it spares the two slow parts of Build. The events are in order already. And the new run
// borrows the old one's index of paths, in which its own are in the same order, with others' between them.
// That loan is only in memory. The run's files have no index, and its Paths need one until a merge has given it one.
func (r *Run) Refile(ctx context.Context, base disk.Path, positions []uint32, to Filing) (*Run, error) {
	events := segment.NewSubset(uint32(r.Len()))
	for _, position := range positions {
		events.Add(r.ranked.At(position))
	}
	was := r.At(positions[0]).Word()
	wasPublic := was.IsPublic()
	// Among private lines, the time to read a list would tell strangers of paths that they can't see.
	mayBorrow := wasPublic || !to.Word.IsPublic()
	refiled, err := r.refile(ctx, base, &events, mayBorrow, to.Of)
	if err != nil {
		return nil, err
	}
	if mayBorrow {
		refiled.Paths.borrow(&r.Paths, positions)
	}
	refiled.onlyReranks = wasPublic && to.Word.IsPublic() && was.IsFork() == to.Word.IsFork()
	return refiled, nil
}

// RefileAll is Refile for all events of a push's run, which no search has seen.
func (r *Run) RefileAll(ctx context.Context, base disk.Path, to Filing) (*Run, error) {
	events := segment.NewSubset(uint32(r.Len()))
	events.AddRange(0, uint32(r.Len()))
	refiled, err := r.refile(ctx, base, &events, true, func(at Ref) Event { return to.OfStaged(at.Event()) })
	if err != nil {
		return nil, err
	}
	refiled.Paths.borrow(&r.Paths, nil)
	return refiled, nil
}

func (r *Run) refile(ctx context.Context, base disk.Path, events *segment.Subset, willBorrow bool, filed func(Ref) Event) (*Run, error) {
	return build(ctx, base, func(b *builder) error {
		b.omitsIndex = willBorrow && r.Paths.index != nil
		for n := events.Seek(0); n != segment.End; n = events.Seek(n + 1) {
			e := filed(r.event(n))
			if err := b.add(&e); err != nil {
				return err
			}
		}
		return nil
	})
}

// OnlyReranks reports whether each event is known to follow a public one, and to be public too.
// Such a run changes nothing of who may see what content, or of its labels.
func (r *Run) OnlyReranks() bool { return r.onlyReranks }

// HasLongPaths reports whether some path is longer than Windows allows, which few real ones are.
// A few thousand such locations can take tens of megabytes.
func (r *Run) HasLongPaths() bool {
	return r.summary.longestPath > longestUsualPath || r.Files.long != nil
}

const longestUsualPath = 256
