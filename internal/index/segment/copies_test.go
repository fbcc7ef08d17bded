package segment

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// everyOtherSeen returns a segment in which one doc in 19 has a word, and a sight of the even docs.
func everyOtherSeen(t *testing.T, word string) (*Segment, *Sight) {
	const docs = 60_000
	texts := slices.Repeat([][]byte{[]byte("other\n")}, docs)
	for i := 0; i < docs; i += 19 {
		texts[i] = []byte(word + "\n")
	}
	s := write(t, docsOf(texts))
	sight := s.NewSight(DocRange{End: docs})
	for doc := uint32(0); doc < docs; doc += 2 {
		sight.Add(s.Extent(doc))
	}
	return s, &sight
}

func TestAListThatManyTermsShareIsCopied(t *testing.T) {
	s, sight := everyOtherSeen(t, "qzj")
	scratch := new(Scratch)
	view := s.Seeing(scratch, sight)
	find := func() []uint32 { return blocksOf(view, Compile(literal("qzj"), false)) }
	want := find()
	require.Greater(t, len(want), earnedBySet)
	require.Empty(t, scratch.copies, "one term doesn't earn a copy of a long list")

	for range 2 {
		for range 2 * usualSets {
			require.Equal(t, want, find())
		}
		require.Equal(t, len(want), scratch.copiedBlocks)
		scratch.forgetCopies()
	}
}

func TestCopiesAreForgottenPastTheirBound(t *testing.T) {
	var scratch Scratch
	var first, second seenList
	scratch.keepCopy(&first, make([]uint32, mostCopied))
	scratch.keepCopy(&second, []uint32{1})
	require.False(t, first.isCopied)
	require.True(t, second.isCopied)
	require.Equal(t, 1, scratch.copiedBlocks)
}
