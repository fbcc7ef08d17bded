package locations

import (
	"context"
	"slices"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/table"
)

// Merge makes one run of consecutive ones, without the events that no epoch from horizon
// on can see. If no older run lies under them, tombstones up to horizon go too.
// The result is stored as for Build. On disk, it takes memory that hardly grows with the runs.
func Merge(ctx context.Context, base disk.Path, runs Stack, horizon uint64, oldest bool) (*Run, error) {
	all := make(Spans, len(runs))
	for i, r := range runs {
		if err := r.Files.checkMemory(); err != nil { // Or a bit that flipped in memory would get a good checksum.
			return nil, err
		}
		all[i] = Span{run: r.inOrder(table.PastCache), end: uint32(r.Len())}
	}
	merged, err := build(ctx, base, func(b *builder) error {
		if err := b.addMerged(all, horizon, oldest); err != nil {
			return err
		}
		if !oldest {
			b.inheritWithdrawals(runs...)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := merged.Files.inheritWarmth(ctx, runs); err != nil {
		for _, file := range merged.Files.Stored(base) {
			file.Path.Remove()
		}
		merged.Release()
		return nil, err
	}
	return merged, nil
}

func (b *builder) addMerged(all Spans, horizon uint64, oldest bool) error {
	var last Event
	for n, m := 0, newMerger(all); len(m) > 0; n++ {
		b.pacer.Did(perRow)
		e := &m[0].event
		isHidden := n > 0 && (last.Epoch == e.Epoch || last.Epoch <= horizon) && compareLocations(&last, e) == 0
		if !isHidden {
			last = *e
		}
		var err error
		if isHidden || oldest && e.Word == 0 && e.Epoch <= horizon {
			err = b.ctx.Err()
		} else {
			err = b.add(e)
		}
		if err != nil {
			return err
		}
		m.skipTo(m[0].at.n + 1)
	}
	return nil
}

// inheritWithdrawals keeps a sweep due. What an event of some runs Withdraws may lie in an older run still, and the event itself doesn't say so.
func (b *builder) inheritWithdrawals(runs ...*Run) {
	for _, r := range runs {
		if b.summary.expiring == 0 && r.summary.expiring > 0 {
			b.summary.expire(r.stamped(r.summary.lastExpiry))
		}
	}
}

// merger yields the events of several spans in a run's order. Its first cursor is the next.
type merger []*cursor

type cursor struct {
	at    Ref
	event Event
	end   uint32
	span  int // higher is newer
}

func compareCursors(a, b *cursor) int {
	if c := compareLocations(&a.event, &b.event); c != 0 {
		return c
	}
	return b.span - a.span
}

func newMerger(spans Spans) merger {
	var m merger
	for i, s := range spans {
		if s.first < s.end {
			at := s.run.event(s.first)
			m = append(m, &cursor{at, at.Event(), s.end, i})
		}
	}
	slices.SortFunc(m, compareCursors)
	return m
}

// skipTo moves the first cursor to a later event of its run. One run usually holds
// most events, so the cursor seldom has to sink.
func (m *merger) skipTo(n uint32) {
	all := *m
	c := all[0]
	if n <= c.at.n || n >= c.end {
		*m = all[1:]
		return
	}
	c.at = c.at.run.event(n)
	c.event = c.at.Event()
	for i := 1; i < len(all) && compareCursors(all[i], c) < 0; i++ {
		all[i-1], all[i] = all[i], c
	}
}
