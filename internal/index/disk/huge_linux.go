package disk

import "golang.org/x/sys/unix"

// preferHugePages spares random reads of a large table most of their misses of the TLB.
func preferHugePages(mapping []byte) {
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Only advice.
}
