package scan

import (
	"bytes"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/blob"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/shard/locations"
	"github.com/spur-search/spur/internal/search/query"
)

// source is a segment or a run: a list of blobs, sorted by a lower bound on their keys.
type source interface {
	size() uint32
	key(n uint32) segment.Key
	seekKey(segment.Key) uint32
	// weight measures the blobs before n by about what verifying them would cost.
	weight(n uint32) float64
	// bound is key, unless the blob has been promoted.
	bound(n uint32) segment.Key
	// open starts a pass over the candidates. Passes are independent.
	open() pass
}

// pass moves forward through a source.
type pass interface {
	// next returns the first candidate from n on. After some work in vain it may
	// return just the place that it has reached.
	next(n uint32) (at uint32, candidate bool)
	// after returns where to go on from a candidate.
	after(n uint32) uint32
	// cursors returns the pass's place in the postings, if it is over a segment.
	cursors() *cursors
}

type contentSource struct {
	*request
	*Content
	expr  *query.Expr
	spare *cursors // unused so far
}

func (s *contentSource) size() uint32                   { return s.Len() }
func (s *contentSource) key(doc uint32) segment.Key     { return s.Key(doc) }
func (s *contentSource) seekKey(key segment.Key) uint32 { return s.SeekKey(key) }

func (s *contentSource) weight(doc uint32) float64 {
	if doc == 0 {
		return 0
	}
	_, blocks := s.Blocks(doc - 1)
	return float64(blocks)
}

func (s *contentSource) bound(doc uint32) segment.Key {
	key := s.Key(doc)
	for tier, docs := range s.Promoted {
		if _, ok := slices.BinarySearch(docs, doc); ok {
			key.Tier = min(key.Tier, tier)
		}
	}
	return key
}

func (s *contentSource) open() pass {
	p := &contentPass{own: s.spare}
	if s.spare = nil; p.own == nil {
		p.own = s.newCursors(s.Segment)
	}
	p.docs = iterate(s.expr, func(term int) segment.Iterator { return p.own.term(term) })
	return p
}

type contentPass struct {
	own  *cursors
	docs segment.Iterator // nil for all
}

func (p *contentPass) next(doc uint32) (uint32, bool) {
	if p.docs == nil {
		return doc, true
	}
	return p.docs.Seek(doc), true
}

func (p *contentPass) after(doc uint32) uint32 { return doc + 1 }
func (p *contentPass) cursors() *cursors       { return p.own }

// placeSource is the locations of a run where expr holds, or else those that lists can read.
type placeSource struct {
	*request
	*locations.Run
	expr  *query.Expr
	spare []segment.Iterator // by term, unused so far
	lists *roaring.Bitmap
}

func (s *placeSource) size() uint32                   { return s.Positions() }
func (s *placeSource) seekKey(key segment.Key) uint32 { return s.SeekKey(key) }

func (s *placeSource) weight(position uint32) float64 { return float64(position) }

func (s *placeSource) bound(position uint32) segment.Key { return s.key(position) }

func (s *placeSource) key(position uint32) segment.Key {
	at := s.At(position)
	return segment.Key{Tier: at.Tier(), ID: at.Blob()}
}

func (s *placeSource) open() pass { return &placePass{s, s.iterator()} }

func (s *placeSource) iterator() segment.Iterator {
	if s.expr == nil {
		return s.readable(s.Run, 0, s.Positions(), s.lists)
	}
	if it := iterate(s.expr, func(term int) segment.Iterator {
		if it := s.spare[term]; it != nil {
			s.spare[term] = nil
			return it
		}
		return s.positions(term, s.Run)
	}); it != nil {
		return it
	}
	return s.All()
}

type placePass struct {
	source    *placeSource
	positions segment.Iterator
}

// next tests paths only. Whether a location is live, readable and in the right
// repository is left to file, which doesn't have to walk a crowd to tell.
func (p *placePass) next(position uint32) (uint32, bool) {
	const patience = clockEvery / costOfTest / 4
	s := p.source
	for range patience {
		if position = p.positions.Seek(position); position == segment.End {
			break
		}
		at := s.At(position)
		if s.expr == nil || s.expr.Eval(func(term int) query.Tri {
			if readsRepo(s.Terms[term].Kind) {
				return query.Maybe
			}
			return tri(s.holdsAt(term, at))
		}) != query.No {
			return position, true
		}
		s.spend(costOfTest)
		if s.canRead(at) {
			s.chargeTest()
			s.chargeSteps(len(at.Path()) * len(s.Terms))
		}
		position = s.SkipPath(position)
	}
	return position, false
}

func (p *placePass) after(position uint32) uint32 { return p.source.SkipBlob(position) }
func (p *placePass) cursors() *cursors            { return nil }

// stream is a stretch of a source whose candidates enter a scan in key order.
type stream struct {
	source source
	pass   pass // nil until the scan reaches the stream
	// It covers [first, end), and has reached at.
	first, at, end uint32
	candidate      bool // at is one
	// If fixed, all of it has one tier in the source, and enters the scan at this one instead.
	fixed bool
	tier  uint8
	// charged is the cost of its candidates so far.
	charged time.Duration
	// Of the candidates seen, how many were read; and how many more the scout has prefetched.
	seen, read, lead int
	scout            *stream
}

// before returns the end of the part of the stream that enters before a key.
func (s *stream) before(key segment.Key) uint32 {
	switch {
	case s.fixed && s.tier > key.Tier:
		return s.first
	case s.fixed && s.tier < key.Tier:
		return s.end
	case s.fixed:
		key.Tier = s.source.key(s.first).Tier
	}
	return min(max(s.first, s.source.seekKey(key)), s.end)
}

func (s *stream) key() segment.Key {
	key := s.source.key(s.at)
	if s.fixed {
		key.Tier = s.tier
	}
	return key
}

// advance moves to the next candidate or resting place, and reports whether there is one.
func (s *stream) advance() bool {
	if s.pass == nil {
		s.pass = s.source.open()
	} else if s.candidate {
		s.at = s.pass.after(s.at)
	}
	if s.at < s.end {
		s.at, s.candidate = s.pass.next(s.at)
	}
	s.at = min(s.at, s.end)
	return s.at < s.end
}

// window is the keys that a scan covers: from from on, and before to.
type window struct {
	from, to segment.Key
	unranked bool
}

// beyond is after every key that a file can have.
var beyond = segment.Key{Tier: locations.Tiers}

func newWindow(after, until []byte, unranked bool) window {
	w := window{to: beyond, unranked: unranked}
	if len(after) > 0 {
		w.from = firstKeyAfter(after)
	}
	if len(until) > 0 {
		w.to = firstKeyAfter(until)
	}
	if end := (segment.Key{Tier: 1}); unranked && end.Compare(w.to) < 0 {
		w.to = end
	}
	return w
}

func encodeKey(key segment.Key) []byte {
	return append(append(make([]byte, 0, 1+len(key.ID)), key.Tier), key.ID[:]...)
}

// firstKeyAfter takes bytes of any length.
func firstKeyAfter(encoded []byte) segment.Key {
	if encoded[0] >= beyond.Tier {
		return beyond
	}
	key := segment.Key{Tier: encoded[0]}
	if copy(key.ID[:], encoded[1:]) < len(key.ID) {
		return key
	}
	for i := len(key.ID) - 1; i >= 0; i-- {
		if key.ID[i]++; key.ID[i] != 0 {
			return key
		}
	}
	key.Tier++
	return key
}

// lastKeyBefore inverts firstKeyAfter. A lone zero comes before every key.
func lastKeyBefore(key segment.Key) []byte {
	encoded := encodeKey(key)
	for i := len(encoded) - 1; i >= 0; i-- {
		if encoded[i]--; encoded[i] != 0xff {
			return encoded
		}
	}
	return []byte{0}
}

// entry returns the first key in or after the window that a blob with this bound may have.
func (w *window) entry(bound segment.Key) segment.Key {
	if w.unranked || bound.Compare(w.from) < 0 {
		if bound.Tier = w.from.Tier; bytes.Compare(bound.ID[:], w.from.ID[:]) < 0 {
			bound.Tier++
		}
	}
	return bound
}

// sorted reports whether entry keeps the order of a source.
func (w *window) sorted() bool { return !w.unranked && w.from == segment.Key{} }

// cut divides a source into streams, in each of which entry keeps the order. A late page must
// look at the tiers before its own, as their blobs may rank worse than their bounds. But it
// reads only the ids that it covers, so it costs about what a first page does.
func (w *window) cut(src source, add func(stream)) {
	if main := (stream{end: src.size()}); !w.unranked {
		if !w.sorted() {
			main.first = src.seekKey(w.from)
		}
		if w.to != beyond {
			main.end = src.seekKey(w.to)
		}
		add(main)
	}
	if w.sorted() {
		return
	}
	// enter adds a tier's ids in [first, end), as entering at another.
	enter := func(tier, as uint8, first blob.ID, end segment.Key) {
		if as == w.to.Tier && (segment.Key{Tier: tier, ID: w.to.ID}).Compare(end) < 0 {
			end = segment.Key{Tier: tier, ID: w.to.ID}
		}
		if as <= w.to.Tier {
			add(stream{first: src.seekKey(segment.Key{Tier: tier, ID: first}), end: src.seekKey(end), fixed: true, tier: as})
		}
	}
	for tier := range locations.Tiers {
		if w.unranked || tier < w.from.Tier {
			enter(tier, w.from.Tier, w.from.ID, segment.Key{Tier: tier + 1})
		}
		if !w.unranked && tier <= w.from.Tier {
			enter(tier, w.from.Tier+1, blob.ID{}, segment.Key{Tier: tier, ID: w.from.ID})
		}
	}
}
