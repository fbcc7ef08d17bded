package gitpush

import (
	"time"

	"golang.org/x/sys/unix"
)

// birthOf returns a folder's inode, and when it was made. That is the start of 1970 if its file system doesn't say.
func birthOf(dir string) (inode uint64, made time.Time, err error) {
	var stat unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_INO|unix.STATX_BTIME, &stat)
	return stat.Ino, time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)), err
}
