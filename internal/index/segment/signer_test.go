package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/search/symbols"
)

// wordyDocs returns docs in order, of up to so many lines of random words.
func wordyDocs(count, lines int) []Doc {
	random := rand.New(rand.NewPCG(1, 2))
	docs := make([]Doc, count)
	for i := range docs {
		docs[i].ID[0], docs[i].ID[1] = byte(i>>8), byte(i)
		for range 1 + random.IntN(lines) {
			docs[i].Text = fmt.Appendf(docs[i].Text, "word%x := Other%x(%d)\n", random.Uint32(), random.Uint32(), i)
		}
	}
	return docs
}

func TestCopiedSignaturesAreThoseOfTheText(t *testing.T) {
	const inputs = 3
	docs := wordyDocs(60, 400)
	var split [inputs + 1][]Doc
	var order []Source
	var kept []Doc
	for i, doc := range docs {
		input := i % inputs
		if i == 7 { // One input is too short for whole signatures.
			input, doc.Text = inputs, []byte("short\n")
		}
		if i%11 != 0 {
			order, kept = append(order, Source{Segment: input, Doc: uint32(len(split[input]))}), append(kept, doc)
		}
		split[input] = append(split[input], doc)
	}
	var segments []*Segment
	for i, own := range split {
		s, err := Build(t.Context(), own)
		require.NoError(t, err)
		require.Equal(t, i < inputs, newColumnReader(s) != nil)
		segments = append(segments, s)
	}
	merged, err := Merge(t.Context(), disk.InMemory, segments, order)
	require.NoError(t, err)
	built, err := Build(t.Context(), kept)
	require.NoError(t, err)
	require.Equal(t, built.stored.data, merged.stored.data)
}

func TestKeptSlotsGiveTheIndexOfTheText(t *testing.T) {
	docs := wordyDocs(80, 400)
	docs[3].Text = append(bytes.Repeat([]byte("one long line, 2026-01-02 "), 400), docs[3].Text...)
	docs[4].Text = []byte("package p\n\nfunc ParseHTTPHeader() {}\n")
	docs[4].Define(GrammarsOf(symbols.GrammarOf("Go")))
	order := make([]Source, len(docs))
	for i := range order {
		order[i].Doc = uint32(i)
	}
	var digests []string
	for _, keepSlots := range []bool{false, true} {
		s, err := buildInMemory(t.Context(), docs, keepSlots)
		require.NoError(t, err)
		s, err = Merge(t.Context(), disk.InMemory, []*Segment{s}, order)
		require.NoError(t, err)
		require.Equal(t, keepSlots, s.stored.blockSlots[s.stored.blocks-1].Load() != nil)
		s, err = Merge(t.Context(), disk.Local().Path(t.TempDir()).Join("segment"), []*Segment{s}, order)
		require.NoError(t, err)
		require.True(t, s.Indexed())
		digests = append(digests, s.Checksums().Digest())
		s.Release()
	}
	require.Equal(t, digests[0], digests[1])
}
