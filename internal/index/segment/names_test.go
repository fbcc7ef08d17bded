package segment

import (
	"bytes"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/symbols"
)

func blocksOf(s *Segment, q *Query) (blocks []uint32) {
	c := s.Candidates(q)
	for doc := c.Seek(0); doc != End; doc = c.Seek(doc + 1) {
		blocks = append(blocks, c.Blocks(doc)...)
	}
	return blocks
}

// defineSome makes a definition of every fifth name.
func defineSome(docs []Doc) {
	names := regexp.MustCompile(`[\pL\d_]+`)
	for i := range docs {
		docs[i].Grammars = GrammarsOf(symbols.Shell)
		for n, at := range names.FindAllIndex(docs[i].Text, -1) {
			if n%5 == 0 {
				name := symbols.Definition{Start: at[0], End: at[1], Kind: symbols.Constant}
				docs[i].Definitions = append(docs[i].Definitions, Definition{Definition: name, Grammar: symbols.Shell})
			}
		}
	}
}

func TestWordsAndDefinitionsAreListedInEveryKindOfSegment(t *testing.T) {
	seeded(t, 3, func(t *testing.T, r *rand.Rand) {
		docs := randomDocs(r, 40, 3000)
		defineSome(docs)
		small, indexed := build(t, docs), write(t, docs)
		fromSmall, err := copyAll(small, docs)
		require.NoError(t, err)
		fromIndexed, err := copyAll(indexed, docs)
		require.NoError(t, err)
		for _, s := range []*Segment{small, indexed, fromSmall, fromIndexed} {
			requireDocs(t, s, docs)
			for range 100 {
				requireListed(t, r, s, r.Uint32N(s.stored.blocks))
			}
		}
	})
}

func requireListed(t *testing.T, r *rand.Rand, s *Segment, block uint32) {
	var definitions []Definition
	text := s.AppendDefining(nil, block, &definitions)
	if all := regexp.MustCompile(`\w+`).FindAllString(string(text), -1); len(all) > 0 {
		word := all[r.IntN(len(all))]
		require.Contains(t, blocksOf(s, HoldingWord(word, true)), block, word)
		require.Contains(t, blocksOf(s, HoldingWord(strings.ToUpper(word), false)), block, word)
	}
	if len(definitions) > 0 {
		d := definitions[r.IntN(len(definitions))]
		name := string(text[d.Start:d.End])
		require.Contains(t, blocksOf(s, Defining(name, true)), block, name)
		require.Contains(t, blocksOf(s, Defining(strings.ToUpper(name), false)), block, name)
		require.Contains(t, blocksOf(s, DefiningAny()), block)
	}
}

func TestListsTellWordsFromSubstringsAndCasesApart(t *testing.T) {
	var docs []Doc
	for i, text := range []string{"func getURL() {}\n", "x.getURL()\n", "getUrl\n", "geturl\n", "GETURL\n", "getURLs\n"} {
		docs = append(docs, Doc{Info: Info{Key: Key{Tier: uint8(i)}}, Text: []byte(text)})
		docs[i].Define(GrammarsOf(symbols.Go))
	}
	s := write(t, docs)
	require.Equal(t, []uint32{0}, blocksOf(s, Defining("getURL", true)))
	require.Equal(t, []uint32{0}, blocksOf(s, Defining("geturl", false)))
	require.Empty(t, blocksOf(s, Defining("geturl", true)))
	require.Equal(t, []uint32{0, 1}, blocksOf(s, HoldingWord("getURL", true)))
	require.Equal(t, []uint32{0, 1, 2, 3, 4}, blocksOf(s, HoldingWord("getURL", false)))
	require.True(t, slices.Equal([]uint32{3}, blocksOf(s, HoldingWord("geturl", true))))
}

// Segments of version 2 store every definition, and have no flag.
func TestALineWithTooManyStoredDefinitionsIsReadInPart(t *testing.T) {
	doc := Doc{Text: bytes.Repeat([]byte("a,"), 2*symbols.MaxDefinitions)}
	doc.RawSize, doc.Grammars = uint32(len(doc.Text)), GrammarsOf(symbols.C)|GrammarsOf(symbols.Go)
	for start := 0; start < len(doc.Text); start += 2 {
		doc.Definitions = append(doc.Definitions, Definition{Definition: symbols.Definition{Start: start, End: start + 1, Kind: symbols.Variable}, Grammar: symbols.C})
	}
	s := write(t, []Doc{doc})
	var read []Definition
	require.True(t, bytes.Equal(doc.Text, s.AppendDefining(nil, 0, &read)))
	require.True(t, slices.Equal(doc.Definitions[:symbols.MaxDefinitions], read))
	require.Equal(t, []uint32{0}, s.MayBeCrowded())
	require.Equal(t, GrammarsOf(symbols.C), s.CrowdedFor(0))
}
