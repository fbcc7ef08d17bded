package harness

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Memory returns the process's resident bytes that no file backs. It is zero once the process has gone.
func (p Process) Memory() int64 { return p.statusBytes("RssAnon") }

// CapGrowth has the kernel refuse the process more than so many further bytes of memory, which ends it.
func (p Process) CapGrowth(t testing.TB, bytes int64) {
	t.Helper()
	most := uint64(p.statusBytes("VmData") + bytes)
	require.NoError(t, unix.Prlimit(p.PID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: most, Max: most}, nil))
}

func (p Process) statusBytes(field string) int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
	_, value, _ := strings.Cut(string(status), field+":")
	var kibibytes int64
	_, _ = fmt.Sscan(value, &kibibytes) // A process that has gone has none.
	return kibibytes << 10
}
