package visibility

import (
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
)

func TestACallersListsAreFoundAmongARunsWhateverTheirNumbers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	listsOf := func(count int) *roaring.Bitmap {
		lists := roaring.New()
		for range count {
			lists.Add(random.Uint32N(8 * locations.ManyLists))
		}
		return lists
	}
	counts := []int{0, 20, 2000, 2 * locations.ManyLists, 20}
	var r Request // Each caller's request has the memory of the one before.
	for _, ownCount := range counts {
		own := listsOf(ownCount)
		r.Start(nil, Caller{Ranker: access.Reader{Lists: own}}, nil, nil)
		for _, filedCount := range counts {
			filed := listsOf(filedCount)
			if !own.IsEmpty() {
				filed.Add(own.Maximum())
			}
			want := roaring.And(own, filed).ToArray()
			require.Equal(t, want, append([]uint32{}, r.ownListsAmong(filed.ToArray(), filed)...), "%d among %d", ownCount, filedCount)
		}
		r.Reset()
	}
}
