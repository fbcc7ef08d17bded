package scan

import (
	"math"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
)

// A charge decides refusals, reasons and each caller's share, so it must tell nothing of what the caller can't read.
// But plans are chosen from sizes that include everything. So only this is charged, which is the same under every plan:
//
//   - The audit of each candidate: a file that has a live, readable location where the query may hold, going by
//     the qualifiers and by all of its grams. Whether a block has those depends on that block alone.
//     An audit reads in a fixed order, with DFAs that nothing else has used.
//   - Each hit, and what it shows.
//
// A search audits a file when it reaches the file's due key, wherever it first met it. So a budget stops every plan at the same key.

const (
	noLimit = time.Duration(math.MaxInt64)
	// expectedPerByte is for text that a DFA passes with the states that it has.
	expectedPerByte = cost.TextByte + cost.MatchStep
	// blocksPerRead of a file come with one read from disk.
	blocksPerRead = 8
	// pathsPerBatch are listed at a time.
	pathsPerBatch = 64
)

// candidateTier returns the best tier at which the index lets the file match. It is not ok if the file is no candidate.
func (f *file) candidateTier() (tier uint8, ok bool) {
	tier, ok = f.hitTier(false)
	if ok && f.probe() {
		return f.hitTier(false)
	}
	return tier, ok
}

// dueRank returns the rank of a candidate's due key, given its candidateTier and the best rank that the index lets it have.
// Few of the files that may have a phrase do, so they aren't read whole for it.
func (f *file) dueRank(tier uint8, best Rank) Rank {
	switch {
	case f.hasSymbol:
		return RankOf(rank.Other, tier)
	case best.class() == rank.Phrase:
		return f.rankFrom(rank.Phrase+1, tier, false)
	}
	return best
}

// grammarMayDefine narrows copyMayDefine to what the lists would say if the copy had been read by one grammar alone.
// The others may be those of private locations. Few copies have several.
func (f *file) grammarMayDefine(class rank.Class, grammar symbols.Grammar) bool {
	if f.cursors.segment.Info(f.doc).Grammars == segment.GrammarsOf(grammar) {
		return true
	}
	for _, term := range f.termsOf[class] {
		for _, block := range f.nameBlocks(term, class) {
			if f.readToVerify(block) && f.namePlans().content[term][class].FindsIn(f.text, f.definitions, grammar) {
				return true
			}
		}
	}
	return false
}

// audit settles a candidate's terms, until it can't match. It stops the request once that has been charged over a limit.
func (f *file) audit(limit time.Duration) {
	if f.auditQualifiers(limit) {
		f.auditText()
	}
}

// auditQualifiers is the first part of an audit. It reports whether to go on with the rest.
func (f *file) auditQualifiers(limit time.Duration) bool {
	f.chargeLimit, f.buffered = limit, noText
	return (!f.hasSymbol || f.auditSymbols()) && (!f.hasWeakPath || f.auditPaths())
}

// auditSymbols goes through the locations that the file is due for. The lists of definitions don't
// make a candidate, so only if one of those passes does every plan come to the file in time.
func (f *file) auditSymbols() bool {
	dueTier := locations.Tiers
	for {
		best := f.best(false, 1)
		if len(best) == 0 || f.Tier(best[0]) > dueTier {
			return false
		}
		at := best[0]
		dueTier = f.Tier(at)
		isOpen := func(term int) bool {
			return f.Terms[term].Kind == query.Symbol && f.symbolKnown(term, at) == query.Maybe
		}
		next := slices.IndexFunc(f.contentTerms, isOpen)
		if next < 0 {
			return f.err == nil
		}
		// A plan may pass over a file for any term's lists, so nothing is charged until all of those admit it.
		unlisted := slices.IndexFunc(f.contentTerms, func(term int) bool {
			return isOpen(term) && !f.symbols[term].listed.Covers(segment.GrammarsOf(grammarAt(at)))
		})
		if unlisted >= 0 {
			f.lookUpSymbol(f.contentTerms[unlisted], at)
		} else {
			f.auditing = true
			f.verifySymbol(f.contentTerms[next], at)
		}
		f.auditing, f.buffered = false, noText
	}
}

// lookUpSymbol settles a symbol: term that is looked up by name. It rules another out if the
// lists would, had the copy been read by the location's grammar alone.
func (f *file) lookUpSymbol(term int, at locations.Ref) {
	if f.patterns[term].byName {
		f.verifySymbol(term, at)
		return
	}
	grammar := segment.GrammarsOf(grammarAt(at))
	f.symbols[term].listed |= grammar
	admitted := f.readBy(grammar) && slices.ContainsFunc(f.termBlocks(term), func(block uint32) bool {
		return f.cursors.segment.Info(f.doc).Grammars == grammar || !f.readToVerify(block) || f.definesAnyBy(grammarAt(at))
	})
	if !admitted && f.err == nil {
		f.symbols[term].asked |= grammar
	}
}

// auditPaths tests the candidate locations in order of path, until one passes.
func (f *file) auditPaths() bool {
	var last locations.Event
	for {
		f.audience, f.exact = reader, false
		f.refs = f.spans.Page(f.view.ContentEpoch, f, last, pathsPerBatch, f.refs)
		f.auditing, f.exact, f.path = true, true, nil
		passes := slices.ContainsFunc(f.refs, func(at locations.Ref) bool {
			f.countTest()
			return f.err != nil || f.evalKnown(at, true) != query.No
		})
		f.auditing = false
		if passes || len(f.refs) < pathsPerBatch {
			return passes && f.err == nil
		}
		last = f.refs[len(f.refs)-1].Event()
	}
}

func (f *file) auditText() {
	before := f.blocksRead
	ruledOut := false
	for _, term := range f.contentTerms {
		if f.Terms[term].Kind == query.Symbol || f.truth[term] != query.Maybe {
			continue
		}
		if ruledOut && len(f.best(false, 1)) == 0 {
			break
		}
		f.auditing = true
		ruledOut = f.verify(term) != tri(f.Terms[term].Positive)
		f.auditing = false
	}
	// Which reads the cache serves depends on what else is stored, so they go by a rule.
	if blocks := f.blocksRead - before; blocks > 0 && f.reading.fromDisk {
		f.work.DiskReads += uint64(1 + blocks/blocksPerRead)
	}
}

// expectedWork guesses from the index what auditText would be charged, if no term matched.
func (f *file) expectedWork() time.Duration {
	if len(f.contentTerms) == 0 || !f.locate() {
		return cost.Candidate
	}
	blocks := 0
	for _, term := range f.contentTerms {
		if f.Terms[term].Kind != query.Symbol {
			blocks += len(f.cursors.term(term).Blocks(f.doc))
		}
	}
	first, end := f.cursors.segment.Blocks(f.doc)
	blockSize := f.cursors.segment.Info(f.doc).RawSize / max(1, end-first)
	return cost.Candidate + time.Duration(blocks)*time.Duration(blockSize)*expectedPerByte
}
