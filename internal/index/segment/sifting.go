package segment

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/search/planner"
)

// In a stored sieve, each row of each word misses the processor's cache. So a sift takes a batch of words through one
// row after another, and their reads wait together. Most rows are set by some trigram that nearly every path has. So a
// long sift first tries all its rows on a sample, and then reads the rarest first. It looks only at the lines that it was asked about.
const (
	wordsInBatch = 32
	// A sample is worth its reads for so many lines.
	linesWorthSample = 8 * wordsInBatch * 16
)

// storedSifting is one Sift of a stored sieve.
type storedSifting struct {
	words   StoredWords
	scratch *Scratch
}

// batch is some of the lines of some words, none of which is zero.
type batch struct {
	count int
	words [wordsInBatch]uint32
	lines [wordsInBatch]uint64
}

// fill takes words of a subset from a line on, at least so many lines apart, and returns the line to go on from.
func (b *batch) fill(among *Subset, line, apart uint32) uint32 {
	for b.count = 0; b.count < wordsInBatch && line != End; b.count++ {
		b.words[b.count], b.lines[b.count] = line/64, among.word(line/64)
		line = among.Seek(line&^63 + apart)
	}
	return line
}

func (b *batch) len() (lines int) {
	for _, word := range b.lines[:b.count] {
		lines += bits.OnesCount64(word)
	}
	return lines
}

func (f storedSifting) sift(m *mesh, among *Subset, pass func(word uint32, lines uint64)) {
	var b batch
	line := among.Seek(0)
	if among.size >= linesWorthSample {
		b.fill(among, line, uint32(len(among.pages))*numbersPerPage/wordsInBatch&^63+64)
		m = new(f.ordered(m, &b))
	}
	for line != End {
		f.scratch.spendNowAndThen()
		line = b.fill(among, line, 64)
		f.preloadFew(m, &b)
		f.keep(m, &b)
		for i, word := range b.words[:b.count] {
			pass(word, b.lines[i])
		}
	}
}

// preloadFew asks for the leading rows of a batch that is too small to keep the processor's reads busy with one.
func (f storedSifting) preloadFew(m *mesh, b *batch) {
	for i := 0; i < b.count && b.count <= wordsInBatch/4; i++ {
		for _, row := range m.leading[:min(len(m.leading), leadingRows)] {
			f.words.Preload(b.words[i]*grams.SieveRows + uint32(row))
		}
	}
}

// ordered returns a copy of a mesh, in which the rows and the kids that pass fewest of a sample's lines come first.
func (f storedSifting) ordered(m *mesh, sample *batch) mesh {
	type tried struct {
		mesh
		passed int
	}
	parts := make([]tried, 0, len(m.rows)+len(m.kids))
	for i := range m.rows {
		parts = append(parts, tried{mesh: mesh{op: planner.Literal, rows: m.rows[i : i+1]}})
	}
	for i := range m.kids {
		parts = append(parts, tried{mesh: f.ordered(&m.kids[i], sample)})
	}
	for i := 0; i < len(parts) && m.op != planner.Or; i++ {
		kept := *sample
		f.keep(&parts[i].mesh, &kept)
		parts[i].passed = kept.len()
	}
	slices.SortStableFunc(parts, func(a, b tried) int { return cmp.Compare(a.passed, b.passed) })
	next := mesh{op: m.op}
	for _, part := range parts {
		if m.op == planner.Literal {
			next.rows = append(next.rows, part.rows...)
		} else {
			next.kids = append(next.kids, part.mesh)
		}
	}
	return next
}

// keep drops the lines of a batch that don't pass a mesh.
func (f storedSifting) keep(m *mesh, b *batch) {
	switch m.op {
	case planner.Literal:
		for i := 0; i < len(m.rows) && b.count > 0; i++ {
			f.keepRow(m.rows[i], b)
		}
	case planner.And:
		for i := 0; i < len(m.kids) && b.count > 0; i++ {
			f.keep(&m.kids[i], b)
		}
	case planner.Or:
		f.keepAny(m.kids, b)
	case planner.All:
	default:
		b.count = 0
	}
}

func (f storedSifting) keepRow(row uint16, b *batch) {
	places := f.scratch.sievePlaces[:b.count]
	for i := range places {
		places[i] = b.words[i]*grams.SieveRows + uint32(row)
	}
	f.words.PreloadAll(places)
	for i, place := range places {
		b.lines[i] &= f.words.At(place)
	}
	f.scratch.work += costOfRow * b.count
	b.dropEmpty()
}

func (f storedSifting) keepAny(kids []mesh, b *batch) {
	var passed [wordsInBatch]uint64
	var kept batch // Inside the loop, it would be on the heap.
	for i := range kids {
		at := 0
		kept = *b
		f.keep(&kids[i], &kept)
		for j, word := range kept.words[:kept.count] {
			for b.words[at] != word {
				at++
			}
			passed[at] |= kept.lines[j]
		}
	}
	b.lines = passed
	b.dropEmpty()
}

func (b *batch) dropEmpty() {
	kept := 0
	for i, lines := range b.lines[:b.count] {
		b.words[kept], b.lines[kept] = b.words[i], lines
		if lines != 0 {
			kept++
		}
	}
	b.count = kept
}
