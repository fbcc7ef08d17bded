package scan

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/wire"
)

// mostGathered candidates take 640 KB, and a scan holds up to twice as many. Reading so many in vain takes a third of a second or more.
const mostGathered = 1 << 14

// datedKey is a file's place in a search with sort:updated: the complement of its date, and its id. So the undated come last.
type datedKey [wire.DatedKeyLen]byte

func newDatedKey(d date.Date, id blob.ID) (k datedKey) {
	binary.BigEndian.PutUint32(k[:], ^uint32(d))
	copy(k[len(k)-len(id):], id[:])
	return k
}

func (k *datedKey) id() blob.ID { return blob.ID(k[len(k)-len(blob.ID{}):]) }

// newestSearch is a search with sort:updated. A file's date is that of its newest matching location, among those that it ranks by.
//
// No index is in order of date. So the search first gathers every candidate, with the newest date that the index lets it have,
// and then reads them in that order until its page is full. One that turns out to be older goes back into the queue.
//
// Gathering is charged for each candidate that the caller can read, and goes in order of id. So a budget stops every plan at the same
// file, and the share of all ids before that file tells what the whole would take. A search that is stopped there has covered nothing.
type newestSearch struct {
	*search
	queue datedQueue
	// dropped is nil unless the queue has overflowed. It is then the first key that is left to another request.
	dropped []byte
	// candidates counts all that are in the window, and audited those that have been read.
	candidates, audited int
	// gathering is what that was charged.
	gathering time.Duration
}

type datedEntry struct {
	key   datedKey
	shard *shardView
	// isExact says that the file is a hit at this key.
	isExact bool
}

func (a datedEntry) compare(b datedEntry) int { return bytes.Compare(a.key[:], b.key[:]) }

type datedQueue []datedEntry

func (q datedQueue) Len() int           { return len(q) }
func (q datedQueue) Less(i, j int) bool { return q[i].compare(q[j]) < 0 }
func (q datedQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }

// Push is never called, and Pop moves nothing through its interface value, which would allocate.
func (q *datedQueue) Push(any) {}

func (q *datedQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}

// findNewest fills in the response's hits, and how far they reach.
func (s *search) findNewest() {
	n := newestSearch{search: s}
	defer s.meter.LiftSpendLimit()
	share := n.gather()
	n.gathering = s.meter.Charged()
	if s.meter.Err() != nil {
		n.reportStop(nil, bounded(float64(n.gathering)/share), 0)
		return
	}
	heap.Init(&n.queue)
	for len(n.queue) > 0 && !n.isDropped(&n.queue[0].key) {
		first := n.queue[0]
		first.shard.guard(n.takeFirst)
		if s.meter.Err() != nil {
			n.reportStop(first.key[:], n.gathering, n.restOfReading())
		}
		if s.meter.Err() != nil || s.resp.Covered != nil {
			return
		}
	}
	if n.dropped != nil {
		s.meter.Stop(meter.ErrBudget)
		n.reportStop(n.dropped, n.gathering, n.restOfReading())
	}
}

// gather queues the candidates, and returns the share of all ids that it has gone through.
func (n *newestSearch) gather() (share float64) {
	share = 1
	n.job.eachByID(n.request.shards, func() (stop bool) {
		f := &n.job.file
		if !n.samples(f.id) {
			return false
		}
		if _, isCandidate := n.job.ranker.bestCandidate(); !isCandidate {
			return false
		}
		// The lists of definitions don't make a candidate, so only some plans come to a file that they rule out.
		if !n.request.query.hasSymbol {
			n.meter.ChargeCandidate()
		}
		n.enqueue(n.job.ranker.datesOf(false))
		if n.budgetIsUsed() {
			share = shareBefore(key{id: f.id}, 0)
			n.meter.Stop(meter.ErrBudget)
		}
		return false
	})
	return share
}

// enqueue takes the dates that the job's file may have.
func (n *newestSearch) enqueue(dates dateRange) {
	f := &n.job.file
	first, last := newDatedKey(dates.newest, f.id), newDatedKey(dates.oldest, f.id)
	if !dates.isSet || n.isPassed(&last) || n.isBeyond(&first) {
		return
	}
	// An earlier request has paid for its audit, but it may have proved older. It must not count towards the queue's size, or no request might get past it.
	isExact := n.isPassed(&first)
	if isExact {
		var isHit bool
		first, isHit = n.exactKey()
		if !isHit || n.isPassed(&first) {
			return
		}
	}
	n.candidates++
	if n.isDropped(&first) {
		return
	}
	n.queue = append(n.queue, datedEntry{first, f.shard, isExact})
	if len(n.queue) == 2*mostGathered {
		slices.SortFunc(n.queue, datedEntry.compare)
		n.dropped, n.queue = bytes.Clone(n.queue[mostGathered].key[:]), n.queue[:mostGathered]
	}
}

func (n *newestSearch) isPassed(k *datedKey) bool { return bytes.Compare(k[:], n.req.After) <= 0 }

func (n *newestSearch) isBeyond(k *datedKey) bool {
	return len(n.req.Until) > 0 && bytes.Compare(k[:], n.req.Until) > 0
}

func (n *newestSearch) isDropped(k *datedKey) bool {
	return n.dropped != nil && bytes.Compare(k[:], n.dropped) >= 0
}

// exactKey reads the job's file if need be. It is not ok if the file is no hit in the window's reach.
func (n *newestSearch) exactKey() (_ datedKey, ok bool) {
	if _, isHit := n.job.ranker.oneOfBestTier(n.job.file.matchingFor(reader, true)); !isHit {
		return datedKey{}, false
	}
	own := newDatedKey(n.job.ranker.datesOf(true).newest, n.job.file.id)
	return own, !n.isBeyond(&own)
}

// takeFirst makes the queue's first file a hit, drops it, or moves it to its true key.
func (n *newestSearch) takeFirst() {
	e, budgetIsUsed := &n.queue[0], n.budgetIsUsed()
	n.job.file.start(e.shard, e.key.id(), found{})
	own, isHit := e.key, true
	if !e.isExact {
		before := n.meter.Charged()
		n.audit()
		n.audited++
		own, isHit = n.exactKey()
		if !isHit && n.meter.Charged() > before {
			n.meter.ChargeCandidate()
		}
	}
	switch {
	case n.meter.Err() != nil:
	case !isHit:
		heap.Pop(&n.queue)
	case own != e.key:
		e.key, e.isExact = own, true
		heap.Fix(&n.queue, 0)
	case budgetIsUsed:
		n.meter.Stop(meter.ErrBudget)
	default:
		n.addHit(bytes.Clone(own[:]))
		heap.Pop(&n.queue)
	}
}

// restOfReading estimates what the candidates that are left would be charged, by those that have been read.
func (n *newestSearch) restOfReading() time.Duration {
	if n.request.query.hasSymbol { // How many it has gathered depends on the plan.
		return n.meter.Charged()
	}
	each := max(cost.Candidate, (n.meter.Charged()-n.gathering)/time.Duration(max(1, n.audited)))
	return bounded(float64(each) * float64(max(1, n.candidates-n.audited)))
}

// reportStop takes the first key that the search hasn't covered, or nil if it has covered none. Another request would gather again, and then read on.
func (n *newestSearch) reportStop(at []byte, gathering, reading time.Duration) {
	if !n.meter.StoppedEarly() {
		return
	}
	if errors.Is(n.meter.Err(), meter.ErrBudget) { // What the clock has stopped says nothing of the rest.
		n.meter.Work().RemainingUs, n.meter.Work().DoubtfulUs = uint64(max(1, (gathering+reading).Microseconds())), uint64(reading.Microseconds())
	}
	n.request.resume()
	n.resp.OutOfBudget, n.resp.Covered = true, bytesBefore(bytes.Clone(at))
	if bytes.Compare(n.resp.Covered, n.req.After) < 0 {
		n.resp.Covered = n.req.After
	}
}

// dateRange has the dates of some locations. As a Filter, it tests only those that would widen it.
type dateRange struct {
	*matching
	newest, oldest date.Date
	isSet          bool
	// onlyNewest leaves oldest meaningless.
	onlyNewest bool
}

// datesOf returns those of the locations that the file ranks by, and that match, or if not exact, that may. If exact, it has only the newest.
func (k *ranker) datesOf(exact bool) dateRange {
	who := reader
	if k.file.shard.visible.RanksByMore() {
		who = readerThen
	}
	k.dates = dateRange{matching: k.file.matchingFor(who, exact), onlyNewest: exact}
	k.file.spans.Each(k.file.view.ContentEpoch, &k.dates, k.dates.add)
	return k.dates
}

// Test implements locations.Filter.
func (r *dateRange) Test(at locations.Ref) locations.Verdict {
	if d := at.Date(); r.isSet && d <= r.newest && (r.onlyNewest || d >= r.oldest) {
		return r.Skip()
	}
	return r.matching.Test(at)
}

func (r *dateRange) add(at locations.Ref) {
	d := at.Date()
	if !r.isSet {
		r.oldest, r.isSet = d, true
	}
	r.newest, r.oldest = max(r.newest, d), min(r.oldest, d)
}
