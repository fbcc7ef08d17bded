package pages

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// PreferHuge spares random reads of some memory most of their misses of the TLB.
func PreferHuge(mapping []byte) {
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Only advice.
}

// Discard gives the system back some whole pages. They stay readable, and what they hold means nothing.
func Discard(mapping []byte) {
	_ = unix.Madvise(mapping, unix.MADV_DONTNEED) // It fails only for a range that isn't mapped.
}

// PreferHugeCode is PreferHuge for the program's code and constants, of which each request runs through a little in very many places.
// Whether they have huge pages already depends on how the file was written. It may read all of the file, once for the machine.
func PreferHugeCode() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	program, _ := self.Executable() // If either fails, the program is only a little slower.
	mappings, _ := self.ProcMaps()
	for _, m := range mappings {
		if m.Pathname == program && !m.Perms.Write {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.StartAddr, m.EndAddr-m.StartAddr, unix.MADV_COLLAPSE) // Only advice.
		}
	}
}
