package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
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
