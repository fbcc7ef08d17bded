package shard

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

// version3World has files in which version 3 missed a definition, and one whose language it took from a string.
// testdata/v3-definitions is the replica that its release saved after it.
func version3World(t *testing.T) *world {
	w := newWorld(t, 1)
	w.push(1, map[string]string{
		"bits.cc":  "template <int N> enable_if_t<N >= 64, bool> wide() { return true; }\nint lowest() { return 0; }\n",
		"units.py": "meter = meters = Unit()\n",
		"page.inc": strings.Repeat("puts(\"<table width=1><tr><td><a href=x><b>\");\n", 3) + "static int count = sizeof(void *);\n",
	})
	return w
}

func TestVersion3sFilesGainDefinitionsAndAreClassifiedAnew(t *testing.T) {
	w := version3World(t)
	w.openStored("testdata/v3-definitions")
	require.False(t, slices.ContainsFunc(w.shards[0].state.current.stack, (*locations.Run).Outdated))
	w.checkThroughUpgrade("meter", "lang:c++", "lang:html")
	for name, want := range map[string]string{"lowest": "1:bits.cc", "meters": "1:units.py", "count": "1:page.inc"} {
		require.Equal(t, []string{want}, w.find("symbol:"+name, admin))
	}
}

// movedWorld has an oversized file that was moved by its id, which earlier releases allowed.
// testdata/v3-moved is the replica that the release of version 3 saved after it.
func movedWorld(t *testing.T) *world {
	w := newWorld(t, 1)
	w.push(1, map[string]string{"dump.sql": oversized})
	standIn := blob.Oversized([]byte("dump.sql"))
	moved := w.newPush(1, map[string]string{"dump.sql": deleted})
	moved.ops = append(moved.ops, &wire.Op{Blob: standIn[:], Path: []byte("old/dump.txt")})
	w.stage(moved, moved.ops)
	w.apply(&wire.Update{Accepted: []*wire.Push{moved.Push}, Published: []uint64{moved.Seq}})
	return w
}

func TestAnOversizedFileThatVersion3TookForEmptyIsOversizedAgain(t *testing.T) {
	w := movedWorld(t)
	w.openStored("testdata/v3-moved")
	w.checkThroughUpgrade()
	v := w.now("content:insert")
	require.EqualValues(t, 1, w.search(&wire.SearchRequest{View: v, CountOversized: true}, admin).Oversized[0])

	standIn := blob.Oversized([]byte("dump.sql"))
	req := &wire.LookupRequest{Epoch: w.epoch(), Wants: []*wire.Want{{Blob: standIn[:]}}, Text: true}
	found, err := w.shards[0].Lookup(t.Context(), req, new(scan.TextReader))
	require.NoError(t, err)
	require.Len(t, found, 1)
	require.True(t, found[0].Oversized)
}
