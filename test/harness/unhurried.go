package harness

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// UnhurriedBinary returns the path of a spur whose round trips get half a minute, however short a request's timeout is.
// So only counted work cuts a search short, even on a busy machine. Call RequireWorkInTime or RequireLittleWork to check what the clock would have.
func UnhurriedBinary(t testing.TB) string {
	t.Helper()
	path, err := buildUnhurried()
	require.NoError(t, err)
	return path
}

// UpUnhurried is Up with UnhurriedBinary.
func UpUnhurried(t testing.TB, args ...string) *Cluster {
	t.Helper()
	c := NewCluster(t)
	c.Binary = UnhurriedBinary(t)
	c.Start(args...)
	return c
}

var unhurriedChanges = []sourceChange{
	{"internal/cluster/searcher/driver.go", `leastRound = (.*)`, func(string) string { return "30 * time.Second" }},
}

var buildUnhurried = sync.OnceValues(func() (string, error) {
	return buildAs("test-unhurried", func(root, dir string) ([]string, error) {
		overlay, err := writeOverlay(root, dir, unhurriedChanges)
		return []string{"-overlay", overlay}, err
	})
})

// RequireWorkInTime requires that no search has counted more work than an idle machine does in the shortest round trip.
func (c *Cluster) RequireWorkInTime() {
	c.t.Helper()
	RequireLittleWork(c.t, c.Admin, leastWork*3/4)
}
