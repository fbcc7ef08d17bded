package scan

import (
	"math"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
)

// costMeter decides what a file is charged.
//
// A charge decides refusals, reasons and each caller's share, so it must tell nothing of what the caller can't read.
// Masks hide such files from a plan, but not how pushes, private ones too, have divided the shard into segments and runs.
// Plans follow that division. So only this is charged, which is the same under every plan:
//
//   - The audit of each candidate: a file that has a live, readable location where the query may hold, going by
//     the qualifiers and by all of its grams. Whether a block has those depends on that block alone.
//     An audit reads in a fixed order, with DFAs that nothing else has used.
//   - Each hit, and what it shows.
//
// A search audits a file when it reaches the file's due key, wherever it first met it. So a budget stops every plan at the same key.
type costMeter struct {
	query   *compiled
	meter   *meter.Meter
	file    *file
	account account
}

const (
	noLimit = time.Duration(math.MaxInt64)
	// expectedPerByte is for text that a DFA passes with the states that it has.
	expectedPerByte = cost.TextByte + cost.MatchStep
	// blocksPerRead of a file come with one read from disk.
	blocksPerRead = 8
	// pathsPerBatch are listed at a time.
	pathsPerBatch = 64
)

// dueRank returns the rank of a candidate's due key, given its bestCandidate and the best rank that the index lets it have.
// Few of the files that may have a phrase do, so they aren't read whole for it.
func (k *ranker) dueRank(hit locations.Ref, best Rank) Rank {
	switch {
	case k.query.hasSymbol:
		return RankOf(rank.Other, k.file.tierOf(hit))
	case best.class() == rank.Phrase:
		return k.rankFrom(rank.Phrase+1, hit, false)
	}
	return best
}

// audit settles a candidate's terms, until it can't match. It stops the request once that has been charged over a limit.
func (a *costMeter) audit(limit time.Duration) {
	if a.auditQualifiers(limit) {
		a.auditText()
	}
}

// auditQualifiers is the first part of an audit. It reports whether to go on with the rest.
func (a *costMeter) auditQualifiers(limit time.Duration) bool {
	a.account.limit, a.file.buffered = limit, noText
	return (!a.query.hasSymbol || a.auditSymbols()) && (!a.query.hasWeakPath || a.auditPaths())
}

// auditSymbols goes through the locations that the file is due for. The lists of definitions don't
// make a candidate, so only if one of those passes does every plan come to the file in time.
func (a *costMeter) auditSymbols() bool {
	dueTier := locations.Tiers
	for {
		best := a.file.best(false, 1)
		if len(best) == 0 || a.file.tierOf(best[0]) > dueTier {
			return false
		}
		at := best[0]
		dueTier = a.file.tierOf(at)
		isOpen := func(term int) bool {
			return a.query.Terms[term].Kind == query.Symbol && a.file.symbolKnown(term, at) == query.Maybe
		}
		next := slices.IndexFunc(a.query.contentTerms, isOpen)
		if next < 0 {
			return a.meter.Err() == nil
		}
		// A plan may pass over a file for any term's lists, so nothing is charged until all of those admit it.
		unlisted := slices.IndexFunc(a.query.contentTerms, func(term int) bool {
			return isOpen(term) && !a.file.symbols[term].listed.Covers(segment.GrammarsOf(grammarAt(at)))
		})
		if unlisted >= 0 {
			a.lookUpSymbol(a.query.contentTerms[unlisted], at)
		} else {
			a.file.verifySymbol(a.query.contentTerms[next], at, &a.account)
		}
		a.file.buffered = noText
	}
}

// lookUpSymbol settles a symbol: term that is looked up by name. It rules another out if the
// lists would, had the copy been read by the location's grammar alone.
func (a *costMeter) lookUpSymbol(term int, at locations.Ref) {
	if a.query.patterns[term].byName {
		a.file.verifySymbol(term, at, a.file.uncharged)
		return
	}
	grammar := segment.GrammarsOf(grammarAt(at))
	a.file.symbols[term].listed |= grammar
	admitted := a.file.readBy(grammar) && slices.ContainsFunc(a.file.termBlocks(term), func(block uint32) bool {
		return a.file.cursors.segment.Info(a.file.doc).Grammars == grammar || !a.file.readToVerify(block, a.file.uncharged) || a.file.definesAnyBy(grammarAt(at))
	})
	if !admitted && a.meter.Err() == nil {
		a.file.symbols[term].asked |= grammar
	}
}

// auditPaths tests the candidate locations in order of path, until one passes.
func (a *costMeter) auditPaths() bool {
	var last locations.Event
	for {
		a.file.buffers.refs = a.file.spans.Page(a.file.view.ContentEpoch, a.file.matchingFor(reader, false), last, pathsPerBatch, a.file.buffers.refs)
		a.file.path = nil
		passes := slices.ContainsFunc(a.file.buffers.refs, func(at locations.Ref) bool {
			a.account.countTest()
			return a.meter.Err() != nil || a.file.matchingFor(reader, true).evalKnown(at, true, &a.account) != query.No
		})
		if passes || len(a.file.buffers.refs) < pathsPerBatch {
			return passes && a.meter.Err() == nil
		}
		last = a.file.buffers.refs[len(a.file.buffers.refs)-1].Event()
	}
}

func (a *costMeter) auditText() {
	before := a.file.blocksRead
	ruledOut := false
	for _, term := range a.query.contentTerms {
		if a.query.Terms[term].Kind == query.Symbol || a.file.truth[term] != query.Maybe {
			continue
		}
		if ruledOut && len(a.file.best(false, 1)) == 0 {
			break
		}
		ruledOut = a.file.verify(term, &a.account) != tri(a.query.Terms[term].Positive)
	}
	// Which reads the cache serves depends on what else is stored, so they go by a rule.
	if blocks := a.file.blocksRead - before; blocks > 0 && a.file.shard.fromDisk {
		a.meter.Work().DiskReads += uint64(1 + blocks/blocksPerRead)
	}
	if a.query.hasUses {
		a.auditUses()
	}
}

// expectedWork guesses from the index what auditText would be charged, if no term matched.
func (a *costMeter) expectedWork() time.Duration {
	if len(a.query.contentTerms) == 0 || !a.file.locate() {
		return cost.Candidate
	}
	blocks, lexing := 0, time.Duration(0)
	for _, term := range a.query.contentTerms {
		if a.query.Terms[term].Kind != query.Symbol {
			blocks += len(a.file.cursors.term(term).Blocks(a.file.doc))
		}
		if a.query.Terms[term].Kind == query.Uses && a.file.truth[term] != query.No {
			lexing += a.expectedForUses()
		}
	}
	first, end := a.file.cursors.segment.Blocks(a.file.doc)
	blockSize := a.file.cursors.segment.Info(a.file.doc).RawSize / max(1, end-first)
	return cost.Candidate + time.Duration(blocks)*time.Duration(blockSize)*expectedPerByte + lexing
}
