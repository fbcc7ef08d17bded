package segment

import (
	"bytes"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/search/planner"
)

// Sieve is an index of short lines. It has their Signatures, and may admit too many lines, never too few. It is safe for concurrent use.
//
// Unless it is stored, it lives in memory, and a word of 64 lines is signed by the first request that needs one of them, for all others.
type Sieve struct {
	lines uint32
	// readLine replaces a doc's text and definitions.
	readLine func(line uint32, into *Doc)
	pages    []sievePage
	// width is the words in a row of a page.
	width uint32
	// stored takes the place of all that, unless it is nil.
	stored StoredWords
}

// sievePageWords make a row of a page one line of the processor's cache.
const sievePageWords = 8

type sievePage struct {
	signing sync.Mutex
	// signed has a bit for each word that may be read.
	signed atomic.Uint32
	Signatures
}

// NewSieve takes the number of lines, and a function that replaces a doc's text and definitions with one's.
func NewSieve(lines uint32, readLine func(line uint32, into *Doc)) *Sieve {
	return &Sieve{lines: lines, readLine: readLine, pages: make([]sievePage, lines/64/sievePageWords+1), width: min(lines/64+1, sievePageWords)}
}

// StoredWords is a table of SieveBlocks, with one for each 64 lines, read a word at a time.
type StoredWords interface {
	At(n uint32) uint64
	// Preload asks the processor for a word.
	Preload(n uint32)
	// PreloadAll is Preload for several.
	PreloadAll(words []uint32)
}

// NewStoredSieve returns a sieve that signs nothing.
func NewStoredSieve(words StoredWords) *Sieve { return &Sieve{stored: words} }

// SieveBlock has the signatures of 64 lines: in each row, a bit for each line.
type SieveBlock [grams.SieveRows]uint64

// SieveLine is the signature of one line: a bit for each row.
type SieveLine [grams.SieveRows / 32]uint32

// Set adds the block's nth line.
func (b *SieveBlock) Set(n uint32, line *SieveLine) {
	for i, rows := range line {
		for ; rows != 0; rows &= rows - 1 {
			b[32*i+bits.TrailingZeros32(rows)] |= 1 << n
		}
	}
}

// SieveSigner works out signatures for a stored sieve.
type SieveSigner struct{ space signingSpace }

// Sign returns that of a doc with one line.
func (s *SieveSigner) Sign(line *Doc) (signature SieveLine) {
	for _, row := range s.space.rowsOf(line) {
		signature[row/32] |= 1 << (row % 32)
	}
	return signature
}

// signingSpace is scratch space for sign.
type signingSpace struct {
	line         Doc
	last, folded []byte
	slots        []uint32
	rows         []uint16
}

// rowsOf returns the rows that a line sets. They last until the next call.
func (space *signingSpace) rowsOf(line *Doc) []uint16 {
	if !bytes.Equal(line.Text, space.last) {
		space.last, space.folded = append(space.last[:0], line.Text...), planner.Fold(space.folded[:0], line.Text)
		space.slots = grams.AppendTrigrams(appendDefinitionSlots(space.slots[:0], line.Text, line.Definitions, 0), space.folded)
		space.rows = grams.AppendSieveRows(space.rows[:0], space.slots)
	}
	return space.rows
}

// sign fills a word of the rows, unless another request has.
func (s *Sieve) sign(word uint32, sc *Scratch) {
	const costOfLine = 500
	page, column, space := &s.pages[word/sievePageWords], word%sievePageWords, &sc.signing
	page.signing.Lock()
	defer page.signing.Unlock()
	if page.signed.Load()>>column&1 != 0 {
		return
	}
	if page.rows == nil {
		page.Signatures = newSieveSignatures(s.width)
	}
	space.last = space.last[:0]
	for line := word * 64; line < min(word*64+64, s.lines); line++ {
		s.readLine(line, &space.line)
		for _, row := range space.rowsOf(&space.line) {
			page.rows[page.start(row)+8*column+line%64/8] |= 1 << (line % 8)
		}
		sc.work += costOfLine
	}
	page.signed.Or(1 << column)
}

// Signatures signs all lines, and returns their signatures. It is not ok if they are stored, or take more than a page.
func (s *Sieve) Signatures(sc *Scratch) (_ Signatures, ok bool) {
	if s.stored != nil || s.lines > 64*sievePageWords {
		return Signatures{}, false
	}
	for word := range (s.lines + 63) / 64 {
		s.sign(word, sc)
	}
	return s.pages[0].Signatures, true
}

// Sift passes on those of some lines that may satisfy a query, a few at a time. found may overwrite them.
func (s *Sieve) Sift(q *Query, among *Subset, sc *Scratch, found func(lines []uint32)) {
	m, lines := q.root.keptMesh(ofSieve), sc.takeBlocks()
	pass := func(word uint32, bits uint64) {
		lines = appendBits(lines[:0], word*64, bits)
		sc.work += costOfDecode * len(lines)
		found(lines)
	}
	if s.stored != nil {
		storedSifting{s.stored, sc}.sift(m, among, pass)
	} else {
		for line := among.Seek(0); line != End; line = among.Seek(line&^63 + 64) {
			pass(line/64, s.sift(m, line/64, among.word(line/64), sc))
		}
	}
	sc.giveBlocks(lines)
}

// spendNowAndThen lets a long sift yield.
func (sc *Scratch) spendNowAndThen() {
	const spendEvery = 10_000
	if sc.work >= spendEvery {
		sc.spend()
	}
}

// sift returns which of a word's lines pass. Once the request is to stop, all of an unsigned word do.
func (s *Sieve) sift(m *mesh, word uint32, lines uint64, sc *Scratch) uint64 {
	sc.spendNowAndThen()
	page, column := &s.pages[word/sievePageWords], word%sievePageWords
	if page.signed.Load()>>column&1 == 0 {
		if sc.stopped {
			return lines
		}
		s.sign(word, sc)
	}
	return page.keep(m, column, lines, sc)
}
