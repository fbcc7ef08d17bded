package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

func TestAQuotedPathMayHoldALineBreak(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, map[string]string{"one\ntwo.txt": "a", "one two.txt": "b"})
	require.Equal(t, []string{"1:one\ntwo.txt"}, w.find("path:\"one\ntwo\"", admin))
}

func TestAWholePathIsFoundByItsName(t *testing.T) {
	for _, others := range []int{0, 100, 2000} { // Each size of run has its own kind of index.
		w := newWorld(t, 1)
		files := map[string]string{"src": "a", "SRC": "b", "\u017Frc": "c", "lib/src": "d", "lib/x": "e", "one\nsrc\ntwo": "f", "src.go": "g", "é": "h", "É": "i", "src\r": "j"}
		for i := range others {
			files[fmt.Sprint("lib/src/file", i)] = fmt.Sprint(i)
		}
		w.push(1, files)
		require.NoError(t, maintainNow(t.Context(), w.shards[0]))
		for _, who := range []scan.Run{admin, member()} {
			require.ElementsMatch(t, []string{"1:src", "1:SRC", "1:\u017Frc", "1:one\nsrc\ntwo"}, w.find("path:/^src$/", who))
			require.ElementsMatch(t, []string{"1:SRC"}, w.find("path:/^SRC$/ case:yes", who))
			require.ElementsMatch(t, []string{"1:lib/src", "1:lib/x"}, w.find(`path:/^(lib|lib\/src|lib\/x)$/`, who))
			require.ElementsMatch(t, []string{"1:é", "1:É"}, w.find("path:/^é$/", who))

			resp, err := scan.Search(t.Context(), w.shards, &wire.SearchRequest{View: view("path:/^lib$/", w.epoch(), w.epoch()), Limit: 10}, who)
			require.NoError(t, err)
			require.Empty(t, resp.Hits)
			require.Zero(t, resp.Work.Tests, "the files in a folder of that name are no candidates")
		}
	}
}
