package segment

import (
	"encoding/base64"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/test/tier"
)

func TestAMergeHoldsNoLongLineWhole(t *testing.T) {
	tier.Integration(t)
	const lineBytes = 6 << 20
	// What the pools must allocate varies with collections, and with the threads that use them. So
	// each merge begins with empty pools, and runs on one thread with no collection.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	random := rand.NewChaCha8([32]byte{})
	allocatedToMerge := func(lines, size int) int {
		var docs []Doc
		var inputs []*Segment
		var order []Source
		for i := range lines {
			raw := make([]byte, size*3/4)
			_, _ = random.Read(raw)
			docs = append(docs, Doc{Info: Info{Key: Key{ID: blob.ID{byte(i)}}}, Text: base64.StdEncoding.AppendEncode(nil, raw)})
			inputs, order = append(inputs, write(t, docs[i:])), append(order, Source{Segment: i})
		}
		var before, after runtime.MemStats
		runtime.GC()
		runtime.GC() // A pool keeps its items through one collection.
		runtime.ReadMemStats(&before)
		merged, err := Merge(t.Context(), tempPath(t), inputs, order)
		runtime.ReadMemStats(&after)
		require.NoError(t, err)
		defer merged.Release()
		for i, doc := range docs {
			require.Equal(t, blobOf(doc.Text), blobOf(merged.AppendText(nil, uint32(i))))
		}
		return int(after.TotalAlloc - before.TotalAlloc)
	}
	forShortLines := allocatedToMerge(4, lineBytes/6)
	require.Less(t, allocatedToMerge(4, lineBytes), forShortLines+lineBytes)
}

func blobOf(text []byte) blob.ID {
	id, _ := blob.Hash(text)
	return id
}
