package harness

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// AllHugeBinary returns the path of a spur to which every repository is huge, so that small ones meet deferred refilings.
// One preparation in eight takes a while, as a huge repository's does.
func AllHugeBinary(t testing.TB) string {
	t.Helper()
	path, err := buildAllHuge()
	require.NoError(t, err)
	return path
}

var allHugeChanges = []sourceChange{
	{"internal/cluster/catalog/state/refiling/refiling.go", `const HugeFiles = (\d+)`, func(string) string { return "0" }},
	{"internal/index/shard/prepare.go", `\t("slices")`, func(old string) string { return old + "\n\"time\"" }},
	{"internal/index/shard/prepare.go", `(defer letGo\(staged\))`, func(old string) string {
		return old + "\nif snap.Epoch%8 == 0 { time.Sleep(300 * time.Millisecond) }"
	}},
}

var buildAllHuge = sync.OnceValues(func() (string, error) {
	return buildAs("test-all-huge", func(root, dir string) ([]string, error) {
		overlay, err := writeOverlay(root, dir, allHugeChanges)
		return []string{"-overlay", overlay}, err
	})
})
