package searcher

import (
	"fmt"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// scanned is a scan of one shard. A key is one letter.
func scanned(shard uint32, hits, covered string) *wire.SearchResponse {
	scan := &wire.SearchResponse{Answered: []uint32{shard}, Covered: []byte(covered)}
	for _, key := range []byte(hits) {
		scan.Hits = append(scan.Hits, &wire.Hit{Key: []byte{key}})
	}
	return scan
}

func outOfBudget(scan *wire.SearchResponse) *wire.SearchResponse {
	scan.OutOfBudget = true
	return scan
}

func keysOf(hits []*wire.Hit) string {
	var keys strings.Builder
	for _, hit := range hits {
		keys.Write(hit.Key)
	}
	return keys.String()
}

// transcript plays a page's rounds.
type transcript struct {
	*testing.T
	frontier
}

// round checks the next request, written as each shard's window and then the limit, and answers it.
func (tr *transcript) round(want string, scans ...*wire.SearchResponse) {
	tr.Helper()
	todo := tr.unfinished()
	require.NotEmpty(tr, todo)
	req := tr.request(todo)
	var got strings.Builder
	for _, shard := range req.Shards {
		after, resumed := req.Resume[shard]
		if !resumed {
			after = req.After
		}
		fmt.Fprintf(&got, "%d(%s,%s] ", shard, after, req.Until)
	}
	fmt.Fprint(&got, req.Limit)
	require.Equal(tr, want, got.String())
	tr.take(req, scans)
}

func (tr *transcript) ends(hits string) {
	tr.Helper()
	require.Empty(tr, tr.unfinished())
	require.Equal(tr, hits, keysOf(tr.hits))
}

func pageOfThree(t *testing.T) *transcript {
	return &transcript{t, newFrontier(3, []uint32{0, 1, 2}, nil)}
}

func TestWholeScansInterleaveAndTwinsCountOnce(t *testing.T) {
	tr := pageOfThree(t)
	tr.round("0(,] 1(,] 2(,] 4", scanned(0, "ac", ""), scanned(1, "b", ""), scanned(1, "b", ""), scanned(2, "", ""))
	tr.ends("abc")
}

func TestOnlyAShardThatFallsShortOfThePageIsAskedAgain(t *testing.T) {
	tr := pageOfThree(t)
	tr.round("0(,] 1(,] 2(,] 4", scanned(0, "ab", "b"), scanned(1, "ef", "f"), scanned(2, "g", ""))
	tr.round("0(b,e] 2", scanned(0, "cd", "d"))
	tr.ends("abcdefg")
}

func TestAShardOutOfBudgetGoesOnFromWhereItStopped(t *testing.T) {
	tr := pageOfThree(t)
	tr.round("0(,] 1(,] 2(,] 4", outOfBudget(scanned(0, "a", "b")), scanned(1, "cd", ""), outOfBudget(scanned(2, "e", "f")))
	tr.round("0(b,d] 3", outOfBudget(scanned(0, "", "")))
	tr.round("0(b,d] 3", scanned(0, "", ""))
	tr.ends("acde")
}

func TestACutOffThatWasTooLowIsDropped(t *testing.T) {
	tr := pageOfThree(t)
	tr.cutOff = []byte("c")
	tr.round("0(,c] 1(,c] 2(,c] 4", scanned(0, "a", ""), scanned(1, "", ""), scanned(2, "c", ""))
	tr.round("0(c,] 1(c,] 2(c,] 2", scanned(0, "x", ""), scanned(1, "", ""), scanned(2, "", ""))
	tr.ends("acx")
}

func TestAShardThatIsSilentIsAskedUntilItIsGivenUp(t *testing.T) {
	tr := pageOfThree(t)
	tr.round("0(,] 1(,] 2(,] 4", scanned(0, "a", ""), scanned(2, "b", ""))
	tr.round("1(,] 4")
	tr.giveUp(roaring.BitmapOf(1))
	tr.ends("ab")
}

func TestAnExportPassesNoKeyThatAShardHasNotCovered(t *testing.T) {
	for want, scans := range map[string][]*wire.SearchResponse{
		"abcd to ": {scanned(0, "ad", ""), scanned(1, "bc", ""), scanned(1, "bc", "")},
		"abc to c": {scanned(0, "ac", "c"), scanned(1, "be", "e"), scanned(2, "d", "")},
		"a to b":   {outOfBudget(scanned(0, "a", "b")), scanned(1, "cd", "")},
	} {
		joined := joinScans(&fanout.Found{Scans: scans})
		require.Equal(t, want, keysOf(joined.Hits)+" to "+string(joined.Covered))
	}
}
