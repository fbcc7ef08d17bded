package scan

import (
	"sync"

	"github.com/spur-search/spur/internal/index/arena"
	"github.com/spur-search/spur/internal/search/rank"
)

// piece is the part [from, to) of a partition, whose blobs all enter a scan at one rank.
type piece struct {
	partition
	from, to uint32
	rank     Rank
}

// stream is some pieces of a source, in order of both place and rank. So one pass gives their candidates in key order.
type stream struct {
	source source
	pass   pass // nil until the scan reaches the stream
	pieces []piece
	// It has reached at, in pieces[current].
	current   int
	at        uint32
	candidate bool // at is one
	// seen counts the candidates so far.
	seen int
	// The locations of preloaded more have been asked for, which runner has found.
	preloaded int
	runner    *stream
}

func (s *stream) ended() bool { return s.current == len(s.pieces) }

func (s *stream) key() key { return key{s.pieces[s.current].rank, s.source.id(s.at)} }

func (s *stream) found() found { return found{s.pass.cursors(), s.at} }

// fromNext returns a second pass over the rest of a stream by content.
func (s *stream) fromNext() *stream {
	return &stream{source: s.source, pieces: s.pieces, current: s.current, at: s.at + 1}
}

// advance moves to the next candidate or resting place, and reports whether there is one.
func (s *stream) advance() bool {
	if s.pass == nil {
		s.pass = s.source.open()
	} else if s.candidate {
		s.at = s.pass.after(s.at)
		s.seen++
	}
	for s.enterPiece() {
		next, candidate := s.pass.next(s.at, s.pieces[len(s.pieces)-1].to)
		s.at, s.candidate = next, candidate
		if s.enterPiece() && s.at == next {
			return true
		}
	}
	return false
}

// enterPiece moves on until it is in a piece, and reports whether one was left.
func (s *stream) enterPiece() bool {
	for !s.ended() && s.at >= s.pieces[s.current].to {
		s.current++
	}
	if s.ended() {
		return false
	}
	s.at = max(s.at, s.pieces[s.current].from)
	return true
}

// cut divides a source into as few streams as it can. Its blobs are in a class or a later one, and match in no tier before floor.
// A later page must also look at the partitions before the one that it starts in, since their
// blobs may rank worse than their bounds. But it reads only the range of ids that it covers, so it
// costs about as much as a first page.
func (s *scan) cut(src source, class rank.Class, floor uint8, private bool) []stream {
	pieces := s.space.piecesOfSource[:0]
	add := func(p piece) {
		if p.rank == s.to.rank {
			p.to = min(p.to, src.seek(p.partition, s.to.id))
		}
		if p.rank <= s.to.rank && p.from < p.to {
			pieces = append(pieces, p)
		}
	}
	for _, whole := range s.partitionsOf(src, private) {
		if bound := RankOf(class, max(whole.tier, floor)); !s.unranked && bound > s.from.rank {
			add(piece{whole, whole.first, whole.end, bound})
			continue
		}
		split := src.seek(whole, s.from.id)
		add(piece{whole, whole.first, split, s.from.rank + 1})
		add(piece{whole, split, whole.end, s.from.rank})
	}
	s.space.piecesOfSource = pieces
	streams := s.space.streamsOfSource[:0]
	for rest := s.space.pieces.Clone(pieces); len(rest) > 0; {
		rising := 1
		for rising < len(rest) && rest[rising].rank > rest[rising-1].rank {
			rising++
		}
		streams = append(streams, stream{source: src, pieces: rest[:rising], at: rest[0].from})
		rest = rest[rising:]
	}
	s.space.streamsOfSource = streams
	return s.space.streams.Clone(streams)
}

// partitionsOf returns a source's, which last until the next call.
func (s *scan) partitionsOf(src source, private bool) []partition {
	s.space.partitions = s.space.partitions[:0]
	if content, ok := src.(*contentSource); ok && s.unranked {
		s.space.partitions = content.appendSeenPartitions(s.space.partitions)
	} else {
		s.space.partitions = src.appendPartitions(s.space.partitions, private)
	}
	return s.space.partitions
}

// streamSpace is the memory of one scan's streams, which is used again for another's.
type streamSpace struct {
	streams arena.Arena[stream]
	pieces  arena.Arena[piece]
	// These are scratch space for one source.
	partitions      []partition
	piecesOfSource  []piece
	streamsOfSource []stream
	// held is readAhead's.
	held []entry
}

var streamSpaces = sync.Pool{New: func() any { return new(streamSpace) }}

func (space *streamSpace) release() {
	space.streams.Reset()
	space.pieces.Reset()
	clear(space.streamsOfSource[:cap(space.streamsOfSource)])
	streamSpaces.Put(space)
}
