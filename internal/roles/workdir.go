package roles

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

const workPrefix = "spur-backup-"

// makeWorkFolder returns a new folder in parent, which is locked until remove is called. It removes those that killed runs have left.
func makeWorkFolder(ctx context.Context, parent string) (dir string, remove func(), _ error) {
	entries, _ := os.ReadDir(parent) // If it is absent or unreadable, MkdirTemp says what is wrong.
	for _, entry := range entries {
		if entry.IsDir() && strings.HasPrefix(entry.Name(), workPrefix) {
			removeIfAbandoned(filepath.Join(parent, entry.Name()))
		}
	}
	dir, err := os.MkdirTemp(parent, workPrefix)
	if err != nil {
		return "", nil, err
	}
	lock, err := lockFolder(ctx, dir)
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, scratchMark), nil, 0o600)
	}
	remove = func() {
		_ = os.RemoveAll(dir) // The next run tries again.
		_ = lock.Close()
	}
	if err != nil {
		remove()
		return "", nil, err
	}
	return dir, remove, nil
}

// scratchMark is written once its folder is locked. It also tells the folder from an operator's that has a like name.
const scratchMark = ".spur-scratch"

func removeIfAbandoned(dir string) {
	if _, err := os.Lstat(filepath.Join(dir, scratchMark)); err != nil {
		return
	}
	folder, err := os.Open(dir)
	if err != nil {
		return
	}
	defer folder.Close()
	if syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		_ = os.RemoveAll(dir) // It only takes room.
	}
}
