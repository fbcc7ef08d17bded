package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// flushEvery is half of the most that a new file keeps unwritten. The kernel would let it be gigabytes,
// which no search could take for its own reads, and which the last sync would put ahead of those reads.
const flushEvery = 4 << 20

// flushingFile writes itself out as it grows.
type flushingFile struct {
	*os.File
	size, flushed int64
}

func flushing(file *os.File) WriteFile { return &flushingFile{File: file} }

func (f *flushingFile) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		var n int
		n, err = f.File.Write(data[written:min(len(data), written+flushEvery)])
		written += n
		f.size += int64(n)
		if err == nil && f.size-f.flushed >= flushEvery {
			err = f.flush()
		}
	}
	return written, err
}

// flush waits for what it started last time, and starts to write the rest. That makes nothing durable.
func (f *flushingFile) flush() error {
	f.flushed = f.size
	err := unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if err == unix.ENOSYS || err == unix.EOPNOTSUPP { //nolint:errorlint // A system call's error isn't wrapped.
		return nil
	}
	return os.NewSyscallError("sync_file_range", err) // Sync wouldn't report it again.
}
