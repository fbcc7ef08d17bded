package disk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Go's collector waits for a raw call with all else stopped, so one that hangs on a disk freezes the process.
// Holding a read takes a tracer, so this looks at the sources.
func TestNoDiskIsReachedByARawSystemCall(t *testing.T) {
	for _, pattern := range []string{"../*/*.go", "../../store/*/*.go", "../../cluster/node/*.go"} {
		paths, err := filepath.Glob(pattern)
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			isTest := strings.HasSuffix(path, "_test.go")
			require.False(t, !isTest && strings.Contains(string(source), "RawSyscall"), path)
		}
	}
}
