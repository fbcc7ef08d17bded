package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// A new file is flushed after every flushEvery bytes, so at most twice that is dirty. Left alone,
// the kernel would keep gigabytes dirty. Searches couldn't use that memory, and their reads would
// queue behind the final sync.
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
