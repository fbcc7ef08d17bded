package postings

import "encoding/binary"

const (
	// bufferSize holds a window's part of a bitmap.
	bufferSize = WindowSize/8 + Slack
	// An Elias-Fano list shares the buffer between its three parts. Reading more at a time
	// helps a scan, and hinders a probe.
	skipsBuffer, highsBuffer, lowsBuffer = 32, 128, 128
)

// Source is where lists are stored. A List reads only the pieces that it needs.
type Source interface {
	// Fill copies the bytes at an offset to dst. They are part of the list in [start, end).
	Fill(dst []byte, at, start, end uint64)
}

// piece is some consecutive bytes of a list.
type piece struct {
	data  []byte
	first uint // the offset of data in the list
	loads uint // how many of its bytes a word can be loaded from: none until it is filled
}

// has says whether a word can be loaded from a bit position of the list.
func (p *piece) has(at uint) bool { return at>>3-p.first < p.loads }

// load returns at least span bits from a position that p has.
func (p *piece) load(at uint) uint64 {
	return binary.LittleEndian.Uint64(p.data[at>>3-p.first:]) >> (at & 7)
}

// fill makes p start at a bit position. Past the list's end, bits are ones, which exhausts a damaged list.
func (l *List) fill(p *piece, at uint) {
	p.first, p.loads = at>>3, uint(len(p.data)-7)
	stored := min(uint(len(p.data)), l.size-min(p.first, l.size))
	if stored > 0 {
		l.source.Fill(p.data[:stored], l.start+uint64(p.first), l.start, l.start+uint64(l.size))
	}
	if rest := p.data[stored:]; len(rest) > 0 {
		rest = rest[:min(len(rest), Slack)]
		copy(rest, "\xff\xff\xff\xff\xff\xff\xff\xff")
		p.loads = min(p.loads, stored+1)
	}
}
