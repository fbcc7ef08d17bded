package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

var packedLines = PackLines([]Line{
	{Number: 1, Text: []byte("añb"), Ranges: []uint32{0, 1, 3, 4}, After: [][]byte{{}, []byte("c")}},
	{Number: 70_000, Offset: 300, Ranges: []uint32{0, 0}, Before: [][]byte{[]byte("d")}},
})

func TestPackedLinesUnpackAndJoin(t *testing.T) {
	want := []api.Line{
		{Number: 1, Text: "añb", Ranges: [][2]int{{0, 1}, {3, 4}}, After: []string{"", "c"}},
		{Number: 70_000, Offset: 300, Ranges: [][2]int{{0, 0}}, Before: []string{"d"}},
	}
	for copies := range 3 {
		got, err := UnpackLines(append(slices.Repeat(packedLines, copies), PackLines(nil)...), slices.Repeat([]api.Line{{Before: []string{"stale"}}}, 3))
		require.NoError(t, err)
		require.Equal(t, slices.Repeat(want, copies), got)
	}
}

func TestLinesThatAreCutShortAreAnError(t *testing.T) {
	for end := 1; end < len(packedLines); end++ {
		_, err := UnpackLines(packedLines[:end], nil)
		require.Error(t, err, end)
	}
}

func FuzzUnpackLines(f *testing.F) {
	f.Add(packedLines)
	f.Fuzz(func(t *testing.T, packed []byte) {
		lines, _ := UnpackLines(packed, nil)
		require.LessOrEqual(t, len(lines), len(packed))
	})
}
