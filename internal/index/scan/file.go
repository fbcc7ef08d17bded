package scan

import (
	"bytes"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/lines"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
)

// file verifies: it evaluates the query on one blob at a time, and remembers what reading that has shown.
type file struct {
	query     *compiled
	meter     *meter.Meter
	disk      *disk.Meter
	view      *wire.View
	tester    *locationTester
	uncharged *account
	buffers   *fileBuffers

	// shard is the blob's.
	shard *shardView
	id    blob.ID
	spans locations.Spans
	// truth says, for each term that reads content, whether the content matches.
	truth []query.Tri
	// misses counts each such term's first candidate blocks that were read in vain.
	misses []int
	// inPath remembers which patterns match path, which is tested several times over.
	path   []byte
	inPath []query.Tri

	// symbols says the same for symbol: terms, whose truth stays Maybe, and for uses: terms.
	symbols []symbolTruth
	// definitionOf is by grammar.
	definitionOf [segment.MaxGrammar + 1]bestDefinition
	// phrase says whether the content has the ranking's.
	phrase query.Tri

	found
	// probed means that probe has asked the index, and ruledOut that it ruled some term out.
	probed, ruledOut bool
	// buffered is the block in the text buffer.
	buffered uint32
	// text is the text buffer, and definitions are those in it. They are lent by the request's decodedTexts, or by large if that is set.
	text        []byte
	definitions []segment.Definition
	large       *largeText
	// blocksRead counts the reads into the text buffer, for all blobs.
	blocksRead int

	mayMatch, doesMatch [audiences]matching
}

// fileBuffers are the part of a request's buffers that the file and its ranker use.
type fileBuffers struct {
	decoded           decodedTexts
	definitionClasses []rank.Class
	shared            []uint32
	refs, byClass     []locations.Ref
}

func (b *fileBuffers) reset() {
	clear(b.refs[:cap(b.refs)])
	clear(b.byClass[:cap(b.byClass)])
	b.decoded.forget()
}

func (f *file) init(r *request) {
	f.query, f.meter, f.view, f.tester, f.uncharged = r.query, &r.meter, r.view, &r.tester, &r.uncharged
	f.disk, f.buffers = r.run.Disk, &r.buffers.file
	terms := len(r.query.Terms)
	f.truth, f.inPath = make([]query.Tri, terms), make([]query.Tri, terms)
	f.misses, f.symbols = make([]int, terms), make([]symbolTruth, terms)
	for who := range audiences {
		f.mayMatch[who] = matching{query: f.query, meter: f.meter, file: f, who: who}
		f.doesMatch[who] = matching{query: f.query, meter: f.meter, file: f, who: who, exact: true}
	}
}

func (f *file) matchPath(term int, at locations.Ref, on *account) query.Tri {
	if path := f.tester.pathAt(at); !bytes.Equal(path, f.path) || len(f.path) == 0 {
		f.path = append(f.path[:0], path...)
		for i := range f.inPath {
			f.inPath[i] = query.Maybe
		}
	}
	if f.inPath[term] == query.Maybe {
		holds, steps := f.tester.testAt(term, at, on)
		f.inPath[term] = tri(holds)
		on.countSteps(steps)
	}
	return f.inPath[term]
}

// probe asks the index about every content term, once, and reports whether it ruled any out.
func (f *file) probe() bool {
	if f.probed || len(f.query.contentTerms) == 0 || !f.locate() {
		return f.ruledOut
	}
	f.probed = true
	for _, term := range f.query.contentTerms {
		if f.truth[term] == query.Maybe && f.query.Terms[term].Kind != query.Symbol && !f.cursors.term(term).Has(f.doc) {
			f.truth[term], f.ruledOut = query.No, true
		}
	}
	f.meter.Spend(meter.CostOfSeek)
	return f.ruledOut
}

// verify reads the content, after probe, to settle a term.
func (f *file) verify(term int, on *account) query.Tri {
	if f.truth[term] != query.Maybe || f.meter.Err() != nil {
		return f.truth[term]
	}
	found := false
	if f.query.Terms[term].Pattern.Multiline {
		found = f.matches(term, wholeText, on)
	} else {
		blocks := f.termBlocks(term)
		for i, block := range blocks {
			f.readBlocksAhead(blocks, i)
			found = f.matches(term, block, on)
			if found || f.meter.Err() != nil {
				break
			}
			f.misses[term]++
		}
	}
	if f.meter.Err() == nil {
		f.truth[term] = tri(found)
	}
	return f.truth[term]
}

// wholeText stands for all of a doc's blocks, and noText for none.
const wholeText, noText = lines.WholeText, lines.WholeText - 1

// read puts a block in the text buffer.
func (f *file) read(block uint32) {
	if block == f.buffered {
		return
	}
	f.blocksRead++
	f.returnLarge()
	switch {
	case f.readLarge(block):
	case block == wholeText:
		f.readWhole()
	default:
		f.readBlock(block)
	}
	f.buffered = block
}

// firstLineRead returns the number of the text buffer's first line.
func (f *file) firstLineRead() uint32 {
	if f.buffered == wholeText {
		return 1
	}
	return f.cursors.segment.FirstLine(f.buffered)
}

// readToVerify is read for a block that decides whether or how the file matches. It reports whether to go on.
func (f *file) readToVerify(block uint32, on *account) bool {
	if f.meter.Err() == nil && block != f.buffered {
		f.read(block)
		on.countVerified(f.text)
	}
	return f.meter.Err() == nil
}

func (f *file) matches(term int, block uint32, on *account) bool {
	if !f.readToVerify(block, on) {
		return false
	}
	if f.query.History {
		return on.matchesPatch(on.matcher(term), f.text)
	}
	return on.matches(on.matcher(term), f.text)
}

// eachMatch visits a term's matches in the text buffer, until visit returns false.
func (f *file) eachMatch(term int, visit func(start, end int) bool) {
	// The meter has any error too.
	steps, _ := f.query.Matcher(term).Each(f.text, f.uncharged.inText, visit)
	f.uncharged.countSteps(steps)
}
