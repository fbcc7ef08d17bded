package rows

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// notDamage lists the errors that tell of the machine, and not of the database's files.
// EAGAIN and EACCES also mean that another process has the lock.
var notDamage = []syscall.Errno{
	syscall.EAGAIN, syscall.EACCES, syscall.EPERM, syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM,
}

// OpenPebble opens a database. It fails with ErrDamaged if the files are at fault, and with another error if the
// machine is.
func OpenPebble(guard *FullDiskGuard, options *pebble.Options) (db *pebble.DB, err error) {
	options.FS = guard
	defer func() {
		// Pebble asserts some of what a damaged file can make false.
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%w: %v", ErrDamaged, failure)
		}
		if err != nil && guard.met.Load() {
			err = fmt.Errorf("open %s: %w", guard.dir, syscall.ENOSPC)
		}
	}()
	db, err = pebble.Open(guard.dir, options)
	guard.opened.Store(err == nil)
	if err == nil || slices.ContainsFunc(notDamage, func(errno syscall.Errno) bool { return errors.Is(err, errno) }) {
		return db, err
	}
	return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
}
