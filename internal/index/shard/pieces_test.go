package shard

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

const pieceRoom = 64 << 10

// firstPiece returns the first piece of a query's only hit, and the bytes that were allocated for it.
func firstPiece(w *world, source string, maxLines uint32) (piece *wire.File, allocated int) {
	hits := w.search(&wire.SearchRequest{View: w.now(source), Limit: 1}, admin).Hits
	require.Len(w.t, hits, 1)
	fetch := &wire.FetchRequest{View: w.now(source), Detail: &wire.Detail{MaxLines: maxLines, MaxLocations: 1}, MaxBytes: pieceRoom}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	piece = w.fetch(fetch, w.want(hits[0]), admin)
	runtime.ReadMemStats(&after)
	return piece, int(after.TotalAlloc - before.TotalAlloc)
}

func TestAPieceKeepsToItsRoomAfterALineHasGivenWayToNames(t *testing.T) {
	padding := strings.Repeat("x", 200)
	for source, line := range map[string]string{"uses:row /./": "var _ = row", `symbol:row /(?s)./`: "func row() {}"} {
		w := newWorld(t, 1)
		w.push(1, map[string]string{"a.go": "package a\n" + strings.Repeat(line+" // "+padding+"\n", 2000)})
		piece, _ := firstPiece(w, source, 2000)
		require.Less(t, piece.SizeVT(), 2*pieceRoom, source)
		require.True(t, piece.MoreLines, "only this piece knows that the first line was left out")
	}
}

func TestAPieceListsOnlyTheUsesThatItMayShow(t *testing.T) {
	text := "package p\n" + strings.Repeat("var _ = f("+strings.Repeat("a,", 500)+")\n", 4000)
	w := newWorld(t, 1)
	w.push(1, map[string]string{"a.go": text})
	piece, allocated := firstPiece(w, "uses:a", 10_000)
	require.Less(t, allocated, 8*len(text))
	for _, line := range unpack(t, piece) {
		require.Len(t, line.Ranges, 500)
	}
}
