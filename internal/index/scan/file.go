package scan

import (
	"bytes"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
)

// file evaluates the query on one blob at a time, of the shard that the request is reading.
// It is the locations.Filter that makes the whole query hold at one location.
type file struct {
	*request
	id    blob.ID
	spans locations.Spans
	// truth says, for each term that reads content, whether the content matches.
	truth []query.Tri
	// misses counts each such term's first candidate blocks that were read in vain.
	misses []int
	// inPath remembers which patterns match path, which is tested several times over.
	path   []byte
	inPath []query.Tri

	// symbols says the same for symbol: terms, whose truth stays Maybe.
	symbols []symbolTruth
	// definitionOf is by grammar.
	definitionOf [segment.MaxGrammar + 1]bestDefinition
	// hit is the location that hitTier last found.
	hit locations.Ref
	// lastNamed is the location that classOfPath last gave a class.
	lastNamed      locations.Ref
	lastNamedClass rank.Class
	// phrase says whether the content has the ranking's.
	phrase query.Tri

	found
	// probed means that probe has asked the index, and ruledOut that it ruled some term out.
	probed, ruledOut bool
	// buffered is the block in the text buffer.
	buffered uint32

	// What Test asks for.
	audience audience
	exact    bool // read content if need be; otherwise accept what may match
	class    rank.Class
}

func newFile(r *request) file {
	n := len(r.Terms)
	return file{
		request: r, class: anyClass,
		truth: make([]query.Tri, n), inPath: make([]query.Tri, n), misses: make([]int, n), symbols: make([]symbolTruth, n),
	}
}

// audience is whose locations count.
type audience uint8

const (
	reader audience = iota // the caller at both epochs
	ranker                 // the caller at the content epoch
)

// best returns the reader's first limit locations that satisfy the query, or if not exact,
// that may. They last until the next call.
func (f *file) best(exact bool, limit int) []locations.Ref {
	f.audience, f.exact = reader, exact
	f.refs = f.spans.Best(f.view.ContentEpoch, f, limit, f.refs)
	return f.refs
}

// Test implements locations.Filter.
func (f *file) Test(at locations.Ref) locations.Verdict {
	if !f.spend(costOfTest) {
		return locations.Stop
	}
	if !f.admits(at) {
		return locations.Reject
	}
	if f.class != anyClass && !f.mayBeIn(f.class, at) {
		return locations.RejectPath
	}
	f.countTest()
	result := f.evalKnown(at, true)
	if result == query.Maybe && f.exact {
		result = f.evalExact(at)
	}
	otherClass := result != query.No && f.exact && f.class != anyClass && f.classAt(at) != f.class
	switch {
	case f.err != nil:
		return locations.Stop
	case otherClass:
		return locations.RejectPath
	case result != query.No:
		return locations.Accept
	case f.readsRepo && f.evalKnown(at, false) != query.No:
		return locations.Reject
	default:
		return locations.RejectPath
	}
}

// Skip implements locations.Filter, for all that embed the request.
func (r *request) Skip() locations.Verdict {
	if !r.spend(costOfTest) {
		return locations.Stop
	}
	return locations.Reject
}

// Tier implements locations.Filter, likewise. A repository that is being made public is filed as private, and ranks as public.
func (r *request) Tier(at locations.Ref) uint8 {
	word := at.Word()
	if word.IsOpening() {
		word = access.Public(0, r.view.StarsOfOpening(at.Repo())).With(word.IsFork(), word.IsArchived())
	}
	return at.Flags().Tier(word)
}

func (f *file) admits(at locations.Ref) bool {
	if f.audience == ranker {
		return f.couldRead(at)
	}
	return f.canRead(at)
}

// evalKnown evaluates the query without reading content, for the location or for any with its path.
func (f *file) evalKnown(at locations.Ref, thisRepo bool) query.Tri {
	return f.Eval(func(term int) query.Tri {
		switch kind := f.Terms[term].Kind; {
		case kind == query.Content, kind == query.Text && f.truth[term] == query.Yes:
			return f.truth[term]
		case kind == query.Text && f.truth[term] == query.Maybe && !f.exact:
			return query.Maybe // A bound needn't fetch the path, which could only make that Yes.
		case kind == query.Text:
			return max(f.truth[term], f.matchPath(term, at))
		case kind == query.Symbol:
			return f.symbolKnown(term, at)
		case kind == query.Path && !f.exact && f.patterns[term].weakPath != nil:
			return f.mayHoldAt(term, at)
		case kind == query.Path:
			return f.matchPath(term, at)
		case !thisRepo && readsRepo(kind):
			return query.Maybe
		default:
			return tri(f.holdsAt(term, at))
		}
	})
}

func (f *file) matchPath(term int, at locations.Ref) query.Tri {
	if path := at.Path(); !bytes.Equal(path, f.path) || f.path == nil {
		f.path = path
		for i := range f.inPath {
			f.inPath[i] = query.Maybe
		}
	}
	if f.inPath[term] == query.Maybe {
		f.pathSteps = 0
		f.inPath[term] = tri(f.holdsAt(term, at))
		f.countSteps(f.pathSteps)
	}
	return f.inPath[term]
}

// evalExact settles a Maybe of evalKnown: by the index if it can, then by reading content.
func (f *file) evalExact(at locations.Ref) query.Tri {
	if f.probe() {
		if result := f.evalKnown(at, true); result != query.Maybe {
			return result
		}
	}
	if len(f.contentTerms) == 1 && !f.hasSymbol {
		f.verify(f.contentTerms[0])
		return f.evalKnown(at, true)
	}
	return f.Eval(func(term int) query.Tri {
		kind := f.Terms[term].Kind
		if kind == query.Symbol {
			return f.verifySymbol(term, at)
		}
		if kind != query.Content && f.holdsAt(term, at) {
			return query.Yes
		}
		if !readsContent(kind) {
			return query.No
		}
		return f.verify(term)
	})
}

// Narrow implements locations.Filter.
func (f *file) Narrow(remainder locations.Remainder) segment.Iterator {
	f.probe()
	size := remainder.Size
	kids := []segment.Iterator{f.seen(remainder.Run)}
	if it := iterate(f.Root, func(term int) segment.Iterator {
		if readsContent(f.Terms[term].Kind) && f.truth[term] != query.No {
			return nil
		}
		return f.positions(term, remainder.Run)
	}); it != nil {
		kids = append(kids, it)
		size = min(size, it.Estimate())
	}
	if f.class.Basis() == rank.ByPath {
		kids = append(kids, f.named(f.class, remainder.Run))
	}
	who := f.run.Ranker
	if who.Admin || size < testsPerLookup {
		return segment.And(kids...)
	}
	if lists := remainder.ListsAmong(who.Lists); lists == nil || lists.GetCardinality()*testsPerLookup <= uint64(size) {
		public := remainder.With(locations.ByReaders, 0).Within(remainder.First, remainder.End)
		kids = append(kids, segment.Or(&public, f.listed(remainder.Run, remainder.First, remainder.End, lists)))
	}
	return segment.And(kids...)
}

// probe asks the index about every content term, once, and reports whether it ruled any out.
func (f *file) probe() bool {
	if f.probed || len(f.contentTerms) == 0 || !f.locate() {
		return f.ruledOut
	}
	f.probed = true
	for _, term := range f.contentTerms {
		if f.truth[term] == query.Maybe && f.Terms[term].Kind != query.Symbol && !f.cursors.term(term).Has(f.doc) {
			f.truth[term], f.ruledOut = query.No, true
		}
	}
	f.spend(costOfSeek)
	return f.ruledOut
}

// verify reads the content, after probe, to settle a term.
func (f *file) verify(term int) query.Tri {
	if f.truth[term] != query.Maybe || f.err != nil {
		return f.truth[term]
	}
	found := false
	if f.Terms[term].Pattern.Multiline {
		found = f.matches(term, wholeText)
	} else {
		for _, block := range f.termBlocks(term) {
			found = f.matches(term, block)
			if found || f.err != nil {
				break
			}
			f.misses[term]++
		}
	}
	if f.err == nil {
		f.truth[term] = tri(found)
	}
	return f.truth[term]
}

// wholeText stands for all of a doc's blocks, and noText for none.
const wholeText, noText = segment.End, segment.End - 1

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
func (f *file) readToVerify(block uint32) bool {
	if f.err == nil && block != f.buffered {
		f.read(block)
		f.countVerified()
	}
	return f.err == nil
}

func (f *file) matches(term int, block uint32) bool {
	if !f.readToVerify(block) {
		return false
	}
	found, steps, err := f.matcher(term).MatchYield(f.text, f.inText)
	f.countSteps(steps)
	return found && err == nil
}
