package segment

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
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
	require.Equal(t, built.data, merged.data)
}
