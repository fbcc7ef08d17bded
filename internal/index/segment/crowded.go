package segment

import (
	"github.com/spur-search/spur/internal/search/symbols"
)

// A doc is crowded, for a grammar, if that finds symbols.MaxDefinitions in it or more. Only so many are read. Segments
// of version 2 store them all, and have no flag. But they are read a block at a time, so only a long line can lose any.

const (
	// leastCrowdedText allows a letter and a comma for each definition.
	leastCrowdedText = 2 * symbols.MaxDefinitions
	// leastCrowdedRecord allows the three bytes that a stored definition takes at least.
	leastCrowdedRecord = 3 * symbols.MaxDefinitions
)

// MayBeCrowded returns the few docs for which CrowdedFor may be any grammar. The first call reads the table of docs.
func (s *Segment) MayBeCrowded() []uint32 {
	if known := s.stored.mayBeCrowded.Load(); known != nil {
		return *known
	}
	var docs []uint32
	for doc := range s.stored.docs {
		if le.Uint32(s.stored.docRow(doc)[docRawSize:]) >= leastCrowdedText && s.seemsCrowded(doc) {
			docs = append(docs, doc)
		}
	}
	s.stored.mayBeCrowded.Store(&docs)
	return docs
}

func (s *Segment) seemsCrowded(doc uint32) bool {
	if s.Info(doc).Flags&Crowded != 0 {
		return true
	}
	for block, end := s.Blocks(doc); block < end; block++ {
		if from, to := s.stored.extent(block, block+1); to-from >= leastCrowdedRecord && s.reader.header(block).definitionBytes >= leastCrowdedRecord {
			return true
		}
	}
	return false
}

// CrowdedFor returns the grammars by which a doc has more definitions than are read. The first call for a doc reads them.
func (s *Segment) CrowdedFor(doc uint32) Grammars {
	if known, ok := s.stored.crowdedFor.Load(doc); ok {
		return known.(Grammars)
	}
	var counts definitionCounts
	all := s.Info(doc).Grammars
	for block, end := s.Blocks(doc); block < end && counts.full() != all; block++ {
		s.reader.readDefinitions(nil, s.reader.header(block), 0, &counts)
	}
	s.stored.crowdedFor.Store(doc, counts.full())
	return counts.full()
}

// definitionCounts is how many definitions of each grammar have been read for one text.
type definitionCounts [MaxGrammar + 1]int32

func (counts *definitionCounts) full() (full Grammars) {
	for grammar, count := range counts {
		if count >= symbols.MaxDefinitions {
			full |= GrammarsOf(symbols.Grammar(grammar))
		}
	}
	return full
}
