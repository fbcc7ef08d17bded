package disk

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// localFile is a file of the machine's, whose short reads use spareThreads.
type localFile struct{ vfsFile }

func local(file vfs.File) ReadFile { return localFile{vfsFile{file}} }

// ReadAt leaves errors, and the end of the file, to the usual call.
func (f localFile) ReadAt(dst []byte, at int64) (int, error) {
	var count uintptr
	read := func() {
		count, _, _ = unix.RawSyscall6(unix.SYS_PREAD64, f.Fd(), uintptr(unsafe.Pointer(unsafe.SliceData(dst))), uintptr(len(dst)), uintptr(at), 0, 0)
	}
	if len(dst) <= maxRead && spare.use(read) && count == uintptr(len(dst)) {
		return len(dst), nil
	}
	return f.vfsFile.ReadAt(dst, at)
}

// Prefetch doesn't wait for the data, but may for room in the disk's queue.
func (f localFile) Prefetch(at, size int64) error {
	var errno unix.Errno
	ask := func() { _, _, errno = unix.RawSyscall(unix.SYS_READAHEAD, f.Fd(), uintptr(at), uintptr(size)) }
	if spare.use(ask) && errno == 0 {
		return nil
	}
	return f.vfsFile.Prefetch(at, size)
}
