package headroom

import (
	"bufio"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestLaterObjectsLieWhereHugePagesWereAskedFor(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages")
	}
	resident := func() int {
		self, err := procfs.Self()
		require.NoError(t, err)
		stat, err := self.Stat()
		require.NoError(t, err)
		return stat.ResidentMemory()
	}
	runtime.GC()
	before := resident()
	PreferHugePages()
	require.Less(t, resident(), before+hugeBytes/8)

	object := make([]byte, 2*pieceBytes)
	require.Contains(t, mappingFlags(t, uintptr(unsafe.Pointer(&object[pieceBytes]))), "hg")
}

// mappingFlags returns the kernel's flags for the mapping that has an address.
func mappingFlags(t *testing.T, address uintptr) []string {
	file, err := os.Open("/proc/self/smaps")
	require.NoError(t, err)
	defer file.Close()
	inside := false
	for lines := bufio.NewScanner(file); lines.Scan(); {
		var from, to uintptr
		if _, err := fmt.Sscanf(lines.Text(), "%x-%x", &from, &to); err == nil {
			inside = from <= address && address < to
		}
		if fields := strings.Fields(lines.Text()); inside && slices.Contains(fields, "VmFlags:") {
			return fields
		}
	}
	return nil
}
