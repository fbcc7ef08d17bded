package searcher

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/wire"
)

func TestACutOrMistypedCursorIsRefused(t *testing.T) {
	j := &job{
		Searcher: New(Config{}),
		begin:    &wire.BeginResponse{Cluster: &wire.Cluster{Id: "c"}, View: &wire.View{Query: "word", Format: release.Format, ContentEpoch: 7}},
		gaps:     gaps{missing: roaring.BitmapOf(3), outOfBudget: true},
	}
	p := &page{job: j, driver: new(driver)}
	cursor, err := p.cursor(make([]byte, wire.KeyLen), nil)
	require.NoError(t, err)
	parse := func(cursor string) error {
		_, err := parseCursor(&api.SearchRequest{Query: "word", Cursor: cursor})
		return err
	}
	require.NoError(t, parse(cursor))
	for _, keyLen := range []int{21, wire.KeyLen} { // The first release's keys were shorter.
		position := j.position(make([]byte, keyLen))
		position.Classes = 0
		earlier, err := formatCursor(position)
		require.NoError(t, err)
		require.True(t, api.HasCode(parse(earlier), api.CodeSnapshotExpired), "an earlier release's keys are in another order")
	}
	for i := 1; i < len(cursor); i++ {
		require.True(t, api.HasCode(parse(cursor[:i]), api.CodeInvalidRequest), "cut at %d", i)
		other := "A"
		if cursor[i-1] == 'A' {
			other = "B"
		}
		require.True(t, api.HasCode(parse(cursor[:i-1]+other+cursor[i:]), api.CodeInvalidRequest), "changed at %d", i-1)
	}
}

func TestACursorOfTooManyPlacesIsRefusedBeforeItIsDecoded(t *testing.T) {
	places := make([]*wire.ExportPlace, 100_000)
	for i := range places {
		places[i] = &wire.ExportPlace{}
	}
	cursor, err := formatCursor(&wire.ExportCursor{Places: places})
	require.NoError(t, err)
	allocations := testing.AllocsPerRun(1, func() { _, err = parseExportCursor(&api.ExportRequest{Query: "word", Cursor: cursor}) })
	require.True(t, api.HasCode(err, api.CodeInvalidRequest))
	require.Less(t, allocations, 1000.0)
}

// Shards tell the holder of such a cursor which of the repositories that they have lost may match.
func TestACursorVouchesOnlyForAKnownFirstPageAndItsOwnKey(t *testing.T) {
	s := New(Config{})
	cursorAt := func(view *wire.View) *wire.Cursor {
		view.Query, view.ContentEpoch = "word", 7
		j := &job{Searcher: s, begin: &wire.BeginResponse{Cluster: new(wire.Cluster), View: view}, gaps: gaps{missing: roaring.New()}}
		return j.signedPosition(make([]byte, wire.KeyLen))
	}
	require.EqualValues(t, 7, s.firstPageEpoch("word", cursorAt(&wire.View{AccessEpoch: 7})))
	require.EqualValues(t, 7, s.firstPageEpoch("word", cursorAt(&wire.View{AccessEpoch: 9, NotesLost: true})))
	require.EqualValues(t, 8, s.firstPageEpoch("word", cursorAt(&wire.View{AccessEpoch: 9, FirstPageEpoch: 8})))

	moved := cursorAt(&wire.View{AccessEpoch: 7})
	moved.After[0]++
	require.Zero(t, s.firstPageEpoch("word", moved))
}
