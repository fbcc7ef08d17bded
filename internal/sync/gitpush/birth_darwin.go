package gitpush

import (
	"time"

	"golang.org/x/sys/unix"
)

// birthOf returns a folder's inode, and when it was made. That is the start of 1970, or earlier, if its file system doesn't say.
func birthOf(dir string) (inode uint64, made time.Time, err error) {
	var stat unix.Stat_t
	err = unix.Stat(dir, &stat)
	return stat.Ino, time.Unix(stat.Btim.Unix()), err
}
