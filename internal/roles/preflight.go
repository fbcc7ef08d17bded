package roles

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/etcd"
)

// preflightTimeout is how long the store gets to answer. If it doesn't, the catalog makes the same check later.
const preflightTimeout = 3 * time.Second

// checkStore refuses, before any process starts, a store that is missing, or that etcd has lost.
func (u *up) checkStore(ctx context.Context) error {
	store, err := u.store.open()
	if err != nil {
		return err
	}
	hasLog := slices.ContainsFunc(numbered("etcd", u.EtcdMembers), func(name string) bool { return etcd.HasData(filepath.Join(u.data, name)) })
	if !hasLog && !u.resumed {
		if err := u.store.create(); err != nil {
			return err
		}
	}
	if err := u.store.checkMounted(); err != nil {
		return fmt.Errorf("%w\nIf it is lost for good, restore a backup with `spur recover --from`; see docs/recovery.md", err)
	}
	if hasLog {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, preflightTimeout)
	defer cancel()
	_, err = archive.ForEmptyLog(ctx, store)
	if errors.Is(err, archive.ErrUsed) || errors.Is(err, archive.ErrUndecided) {
		return fmt.Errorf("%w.\nTo recover: spur recover %s", err, u.recoverFlags())
	}
	return nil
}

func (u *up) recoverFlags() string {
	if u.resumed || u.Store == "" {
		return "--data " + terminal.ShellWord(u.data)
	}
	return "--data " + terminal.ShellWord(u.data) + ", with the same --store"
}

// checkRecoveredStore refuses to wait for a store that `spur recover` has put elsewhere. Without a machine's settings, it takes an empty folder for that of `spur up`.
func (m *machine) checkRecoveredStore() error {
	if !wasRecovered(m.data) || m.store.checkMounted() == nil {
		return nil
	}
	recovered, err := loadSettings(m.data)
	if recovered == nil {
		return err
	}
	return fmt.Errorf("no store is at %s, and `spur recover` has used %s; give that as --store", m.store.location, cmp.Or(recovered.Store, ownStore(m.data)))
}
