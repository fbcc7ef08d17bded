package searcher

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/wire"
)

// frontier is how far each shard has been searched for a page, and the hits so far. It works
// out what to ask next, and does no I/O. Each round goes on from where the last one stopped.
type frontier struct {
	limit int
	// hits is in order. One beyond limit shows that there is a next page.
	hits []*wire.Hit
	// scans holds one for each shard in scope, in order.
	scans []shardScan
	// cutOff, if set, is a guess at a key by which the page is full.
	cutOff []byte
	// spare is how many hits a round asks for beyond those that the page lacks. See noteDropped.
	spare int
	spreadHits
}

// shardScan is how far one shard has been searched.
type shardScan struct {
	// after is the key up to which the page has every hit of the shard.
	after []byte
	shard uint32
	// asked says that the shard has answered a round, and done that the page has all that it will get from it.
	asked, done bool
	// stopped says that a budget ended its last scan.
	stopped   bool
	oversized int
}

// fallsShortOf reports whether the shard may have another hit up to a key, or at all if that is nil.
func (s *shardScan) fallsShortOf(bound []byte) bool {
	return !s.done && (bound == nil || bytes.Compare(s.after, bound) < 0)
}

func newFrontier(limit int, shards []uint32, after []byte) frontier {
	f := frontier{limit: limit, scans: make([]shardScan, len(shards))}
	for i, shard := range shards {
		f.scans[i] = shardScan{shard: shard, after: after}
	}
	return f
}

func (f *frontier) scanOf(shard uint32) *shardScan {
	// Most searches are of all shards, whose numbers have no gaps.
	if i := int(shard - f.scans[0].shard); i < len(f.scans) && f.scans[i].shard == shard {
		return &f.scans[i]
	}
	i, _ := slices.BinarySearchFunc(f.scans, shard, func(s shardScan, shard uint32) int { return cmp.Compare(s.shard, shard) })
	return &f.scans[i]
}

// bound returns the key past which no hit is wanted for now, or nil.
func (f *frontier) bound() []byte {
	if len(f.hits) <= f.limit {
		return f.cutOff
	}
	last := f.hits[f.limit-1].Key
	if f.cutOff != nil && bytes.Compare(f.cutOff, last) < 0 {
		return f.cutOff
	}
	return last
}

// unfinished returns the scans to go on with. There are none once the page's hits are known.
func (f *frontier) unfinished() (todo []*shardScan) {
	bound := f.bound()
	for i := range f.scans {
		s := &f.scans[i]
		if !s.fallsShortOf(bound) {
			continue
		}
		if todo == nil {
			todo = make([]*shardScan, 0, len(f.scans)-i)
		}
		todo = append(todo, s)
	}
	if len(todo) == 0 && f.cutOff != nil {
		f.cutOff = nil // It may have been too low.
		return f.unfinished()
	}
	return todo
}

// unfinishedAmong returns the scans of those shards that may have more hits.
func (f *frontier) unfinishedAmong(shards []uint32) []*shardScan {
	var todo []*shardScan
	for _, shard := range shards {
		if s := f.scanOf(shard); !s.done {
			todo = append(todo, s)
		}
	}
	return todo
}

// request asks some shards for what the page still lacks.
func (f *frontier) request(todo []*shardScan) *wire.SearchRequest {
	req := &wire.SearchRequest{Until: f.bound(), Shards: make([]uint32, len(todo)), Resume: map[uint32][]byte{}}
	hindmost := slices.MinFunc(todo, func(a, b *shardScan) int { return bytes.Compare(a.after, b.after) })
	req.After = hindmost.after
	for i, s := range todo {
		req.Shards[i] = s.shard
		if !bytes.Equal(s.after, req.After) {
			req.Resume[s.shard] = s.after
		}
	}
	known := 0 // the hits that rank before anything that this round can find
	for known < min(len(f.hits), f.limit) && bytes.Compare(f.hits[known].Key, req.After) <= 0 {
		known++
	}
	req.Limit = uint32(f.limit + 1 - known + f.spare)
	return req
}

// take adds the scans that answer a request.
func (f *frontier) take(req *wire.SearchRequest, scans []*wire.SearchResponse) {
	offered := len(f.hits)
	for _, scan := range scans {
		offered += len(scan.Hits)
		f.hits = f.appendHits(f.hits, scan.Hits)
		reached := scan.Covered
		if len(reached) == 0 && !scan.OutOfBudget {
			reached = req.Until
		}
		reachedEnd := len(reached) == 0 && !scan.OutOfBudget
		for _, shard := range scan.Answered {
			s := f.scanOf(shard)
			s.asked = true
			s.stopped = scan.OutOfBudget
			s.done = s.done || reachedEnd
			if bytes.Compare(reached, s.after) > 0 {
				s.after = reached
			}
			s.oversized = max(s.oversized, int(scan.Oversized[shard]))
		}
	}
	f.hits = f.keepBest(inOrder(f.hits))
	if len(f.hits) < offered && f.mayDropAliases() {
		f.noteDropped(req)
	}
	held := 0
	for i, hit := range f.hits {
		// A file past the page would take the room of the page's own, and those past a piece are fetched when their turn comes.
		if i >= f.limit || held >= pieceBytes {
			hit.File = nil
		}
		held += hit.File.SizeVT()
	}
}

// noteDropped follows a round whose limit went in part to aliases that the page drops. A page's spread blobs may have
// 131,072 of them, so each such round asks for several times as many hits as the last.
func (f *frontier) noteDropped(req *wire.SearchRequest) {
	const growth, mostSpare = 8, 1 << 15
	f.spare = min(growth*int(req.Limit), mostSpare)
}

// inOrder sorts hits, and drops those that twins both found.
func inOrder(hits []*wire.Hit) []*wire.Hit {
	slices.SortStableFunc(hits, func(a, b *wire.Hit) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(hits, func(a, b *wire.Hit) bool { return bytes.Equal(a.Key, b.Key) })
}

// giveUp ends the scans of missing shards.
func (f *frontier) giveUp(missing *roaring.Bitmap) {
	if missing.IsEmpty() {
		return
	}
	for i := range f.scans {
		s := &f.scans[i]
		s.done = s.done || missing.Contains(s.shard)
	}
}

// asked counts the shards that have answered a round.
func (f *frontier) asked() (shards int) {
	for _, s := range f.scans {
		if s.asked {
			shards++
		}
	}
	return shards
}

// oversized counts the files in scope that are too large to be searched.
func (f *frontier) oversized() (files int) {
	for _, s := range f.scans {
		files += s.oversized
	}
	return files
}

func isStopped(s *shardScan) bool { return s.stopped }
