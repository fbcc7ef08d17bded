package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCandidatesCoverEveryMatch(t *testing.T) {
	seeded(t, 12, func(t *testing.T, r *rand.Rand) {
		shape := [][2]int{{0, 0}, {3, 3000}, {60, 2000}, {150, 5000}, {6000, 60}, {10, 60_000}}[r.IntN(6)]
		docs := randomDocs(r, shape[0], shape[1])
		for _, s := range []*Segment{build(t, docs), write(t, docs)} {
			requireDocs(t, s, docs)
			requireCover(t, r, s, docs, 60)
		}
	})
}

// mergeOrder keeps docs as keep says, which may change their tiers.
func mergeOrder(inputs [][]Doc, keep func(*Doc) bool) (order []Source, docs []Doc) {
	from := map[Key]Source{}
	for i, input := range inputs {
		for n, doc := range input {
			if keep(&doc) {
				docs, from[doc.Key] = append(docs, doc), Source{i, uint32(n), doc.Tier}
			}
		}
	}
	sortDocs(docs)
	for _, doc := range docs {
		order = append(order, from[doc.Key])
	}
	return order, docs
}

func TestMergeEqualsBuildingAfresh(t *testing.T) {
	seeded(t, 12, func(t *testing.T, r *rand.Rand) {
		var inputs []*Segment
		var contents [][]Doc
		for range r.IntN(6) {
			docs := randomDocs(r, r.IntN(60), 10<<r.IntN(11))
			contents = append(contents, docs)
			inputs = append(inputs, []func(testing.TB, []Doc) *Segment{build, build, write}[r.IntN(3)](t, docs))
		}
		order, docs := mergeOrder(contents, func(doc *Doc) bool {
			if r.IntN(5) == 0 {
				doc.Tier = uint8(r.IntN(256))
			}
			return r.IntN(5) > 0
		})
		merged, err := Merge(t.Context(), []string{"", t.TempDir() + "/merged"}[r.IntN(2)], inputs, order)
		require.NoError(t, err)
		defer merged.Release()
		requireDocs(t, merged, docs)
		fresh := build
		if !merged.small() {
			fresh = write
		}
		require.True(t, slices.Equal(fresh(t, docs).data, merged.data), "the bytes differ")
	})
}
