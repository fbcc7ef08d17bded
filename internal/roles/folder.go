package roles

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spur-search/spur/internal/base/secret"
	"github.com/spur-search/spur/internal/store/durable"
)

const (
	// lockWait outlasts the exit of a process that was killed a moment ago.
	lockWait = 3 * time.Second
	lockPoll = 20 * time.Millisecond
)

// lockFolder makes the folder if need be, and locks it until every copy of the
// returned file is closed. The folder itself is locked, so there is no lock
// file to be wiped or restored.
func lockFolder(ctx context.Context, dir string) (*os.File, error) {
	if dir == "" {
		return nil, errors.New("--data must name a folder")
	}
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(lockWait)
	for {
		err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		switch {
		case err == nil:
			return folder, nil
		case !errors.Is(err, syscall.EWOULDBLOCK):
			err = fmt.Errorf("lock %s: %w", dir, err)
		case time.Now().After(deadline):
			err = fmt.Errorf("%s is in use by another spur process; stop that one, or give another --data", dir)
		default:
			err = ctx.Err()
		}
		if err != nil {
			_ = folder.Close()
			return nil, err
		}
		time.Sleep(lockPoll)
	}
}

// ensureToken makes the file dir/name with a new token unless it exists, and returns its path.
func ensureToken(dir, name string, generate func() string) (string, error) {
	path := filepath.Join(dir, name)
	_, err := secret.Token(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = durable.WriteFile(path, []byte(generate()+"\n"))
	}
	return path, secret.AdviseRandom(err)
}
