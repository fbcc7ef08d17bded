package visibility

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestALentListShowsOnlyTheRepositoryThatItIsLentFor(t *testing.T) {
	files := []file{
		{repo: 1, path: "public", text: "1\n", born: 1, died: never},
		{repo: 3, path: "lent", text: "2\n", born: 1, died: never},
		{repo: 4, path: "own", text: "3\n", born: 1, died: never},
		{repo: 3 + besideRepo, path: "beside", text: "4\n", born: 1, died: never},
	}
	parts, view, caller := newParts(t, files), at(1), readerOf(4)
	view.Filed = []*wire.FiledRepo{{Id: 3, Word: uint32(wordOf(3)), Lent: true}}
	v := look(t, parts, view, caller)
	require.Equal(t, []string{"lent", "own", "public"}, slices.Sorted(maps.Keys(visibleLocations(v))))
	require.Equal(t, []bool{true, false}, []bool{seesText(v, files[1]), seesText(v, files[3])})
	require.False(t, v.MayGlance())
	require.False(t, caller.Reader.CanRead(wordOf(3)), "the caller's own lists have changed")

	all := visibleLocations(look(t, parts, at(1), readerOf(3)))
	require.Equal(t, []bool{true, false}, []bool{v.CanRead(all["lent"]), v.CanRead(all["beside"])})
}
