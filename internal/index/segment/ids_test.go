package segment

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
)

func TestIDsFromANarrowRangeAreFoundInFewSteps(t *testing.T) {
	docs := make([]Doc, 4000)
	for i := range docs {
		docs[i].ID, _ = blob.Hash(fmt.Append(nil, i))
		docs[i].ID[0] = 0x40
	}
	slices.SortFunc(docs, func(a, b Doc) int { return a.Compare(b.Key) })
	s := build(t, docs)
	steps := 0
	for want := range docs {
		doc, ok := s.Find(docs[want].ID)
		require.True(t, ok)
		require.EqualValues(t, want, doc)
		table := &s.stored.ids
		for place := table.home(&docs[want].ID); table.entries[place] != 0; place = table.after(place) {
			steps++
		}
	}
	require.Less(t, steps, 20*len(docs))
}
