package segment

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// everyOtherSeen returns a segment in which one doc in 19 has a word, and a mask of the even docs.
func everyOtherSeen(t *testing.T, word string) (*Segment, *Mask) {
	const docs = 60_000
	texts := slices.Repeat([][]byte{[]byte("other\n")}, docs)
	for i := 0; i < docs; i += 19 {
		texts[i] = []byte(word + "\n")
	}
	s := write(t, docsOf(texts))
	mask := s.NewMask(DocRange{End: docs})
	for doc := uint32(0); doc < docs; doc += 2 {
		mask.Add(s.Extent(doc))
	}
	return s, &mask
}

func TestAListThatManyTermsShareIsCopied(t *testing.T) {
	s, mask := everyOtherSeen(t, "qzj")
	scratch := new(Scratch)
	view := s.Seeing(scratch, mask)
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

// besidePublished returns a segment whose first docs have so many hidden ones with a word, and whose last have very many that are visible.
// It also returns the visible blocks that have the word among the first.
func besidePublished(t testing.TB, word string, hidden, first uint32) (_ *Segment, _ *Mask, found []uint32) {
	const docs, published = 100_000, 12_000
	all := make([]Doc, docs)
	isHidden := func(doc uint32) bool { return doc%2 == 1 && doc < first }
	for doc := range uint32(docs) {
		all[doc].Text = []byte("other\n")
		binary.BigEndian.PutUint32(all[doc].ID[:], doc)
		if doc%100 == 0 && doc < first {
			found = append(found, doc)
		}
		if isHidden(doc) && doc/2 < hidden || doc%100 == 0 && doc < first || doc >= docs-published {
			all[doc].Text = []byte(word + "\n")
		}
	}
	s := write(t, all)
	mask := s.NewMask(DocRange{End: docs})
	for doc := range uint32(docs) {
		if !isHidden(doc) {
			mask.Add(s.Extent(doc))
		}
	}
	return s, &mask, found
}

// The published files keep the list from being copied, and lie where the query doesn't look, so they cost it nothing.
func TestPublishingAGuessBuysNoFurtherReadsOfItsHiddenBlocks(t *testing.T) {
	const first = 200
	workAfterEachPart := func(hidden uint32) (work []int) {
		s, mask, want := besidePublished(t, "qzj", hidden, first)
		scratch := new(Scratch)
		view := s.Seeing(scratch, mask)
		for part := range 4 * mostSets {
			if part == 3*mostSets {
				scratch.forgetCopies()
			}
			require.Equal(t, want, view.finder.bind(Compile(literal("qzj"), false).root).appendRange(nil, 0, first))
			work = append(work, scratch.work)
		}
		return work
	}
	right, wrong := workAfterEachPart(first/2), workAfterEachPart(0)
	// Each try at a copy decodes the hidden blocks too.
	const tries = 6
	last := len(right) - 1
	require.LessOrEqual(t, right[last]-wrong[last], (mostSets+tries)*(right[0]-wrong[0]))
}
