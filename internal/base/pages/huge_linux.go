package pages

import "golang.org/x/sys/unix"

// PreferHuge spares random reads of some memory most of their misses of the TLB.
func PreferHuge(mapping []byte) {
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Only advice.
}
