package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/release"
)

// missedByVersion5 are files in which segments of version 5 missed a definition, or found one that is none.
// testdata/v6-definitions is the replica that their last release saved after one push of them.
var missedByVersion5 = map[string]string{
	"store.go":  "package p\n\ntype Store interface {\n\tBatch() error\n}\n",
	"disk.go":   "package p\n\nfunc (d *disk) Batch() error { return nil }\n",
	"user.go":   "package p\n\nvar err = store.Batch()\n",
	"till.ts":   "export class\u00a0Till {\n  open() { return new\u00a0Drawer() }\n}\n",
	"drawer.ts": "const Drawer\u00a0= makeClass()\n",
	"routes.js": "exports.signUp = guard(async () => {});\n",
	"rows.py":   "type row = list[str]\n",
}

func version5World(t *testing.T) *world {
	w := newWorld(t, 1)
	w.push(1, missedByVersion5)
	return w
}

// keysIn returns the keys of the hits of some queries, for a search that began while the cluster had a format.
func (w *world) keysIn(format uint32) map[string][]string {
	found := map[string][]string{}
	for _, source := range []string{
		"Batch", "symbol:Batch", "symbol:Store.Batch", "uses:Batch", "Till", "symbol:Till.open", "uses:Drawer", "symbol:/Drawer./",
		"signUp OR row", "NOT symbol:row path:.py", "symbol:/./",
	} {
		req := all(w.now(source))
		req.View.Format = format
		resp := w.search(req, admin)
		require.NotEmpty(w.t, resp.Answered, source)
		for _, hit := range resp.Hits {
			found[source] = append(found[source], string(hit.Key))
		}
	}
	return found
}

func TestVersion5sFilesGainDefinitionsWithNoPush(t *testing.T) {
	w := version5World(t)
	w.openStored("testdata/v6-definitions")
	w.checkThroughUpgrade("Batch", "uses:Batch", "Till", "row")
	for source, want := range map[string][]string{
		"symbol:Store.Batch": {"1:store.go"}, "uses:Batch": {"1:user.go"}, "symbol:Till.open": {"1:till.ts"},
		"symbol:Drawer": {"1:drawer.ts"}, "uses:Drawer": {"1:till.ts"}, "symbol:signUp": {"1:routes.js"}, "symbol:row": {"1:rows.py"},
	} {
		require.Equal(t, want, w.find(source, admin), source)
	}
}

// A cursor may pass between a replica that the last release indexed, one that has indexed that text again, and one that was the first to index it.
func TestAMisreadFileRanksAsItDidUntilTheUpgradeIsFinished(t *testing.T) {
	const lastFormat = 6
	upgraded, fresh := version5World(t), version5World(t)
	upgraded.openStored("testdata/v6-definitions")
	require.NotZero(t, upgraded.shards[0].Stats().OutdatedBytes)
	want := upgraded.keysIn(lastFormat)
	require.Len(t, want["symbol:Batch"], 1)
	require.Len(t, want["uses:Batch"], 2)
	require.Len(t, want["symbol:/Drawer./"], 1, "the last release took the space for a part of the name")
	require.Empty(t, want["uses:Drawer"])

	require.Equal(t, want, fresh.keysIn(lastFormat))
	for _, w := range []*world{upgraded, fresh} {
		w.settle(w.shards[0])
		w.push(2, map[string]string{"later.txt": "Its segment is merged with theirs.\n"})
		w.settle(w.shards[0])
		w.shards[0] = w.open(w.checkpoint(w.shards[0]))
		require.Zero(t, w.shards[0].Stats().OutdatedBytes)
		require.Equal(t, want, w.keysIn(lastFormat))
		require.NotEqual(t, want, w.keysIn(release.Format))
	}
	require.Equal(t, fresh.keysIn(release.Format), upgraded.keysIn(release.Format))
}
