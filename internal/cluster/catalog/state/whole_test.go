package state

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// fingerprint reads every row.
func fingerprint(s *State) (sum string, err error) {
	hash := sha256.New()
	err = s.Read(func(v *View) error {
		for k, value := range v.rows.Between(nil, nil) {
			fmt.Fprintf(hash, "%q %q\n", k, value)
		}
		return nil
	})
	return string(hash.Sum(nil)), err
}

// writeLayers makes a database that has tables and a write-ahead log. It returns the
// fingerprint at each epoch, and copies of the folder from along the way.
func writeLayers(t *testing.T, dir string) (prints map[uint64]string, copies []string) {
	h := openAt(t, dir)
	prints = map[uint64]string{}
	for epoch := range uint64(90) {
		var err error
		prints[epoch], err = fingerprint(h.State)
		require.NoError(t, err)
		if epoch == 0 {
			h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example"}})
			continue
		}
		// With no shards the log floor follows the horizon, so an entry's update doesn't outlast it.
		h.write(&wire.Batch{SnapshotHorizon: epoch}, setReaders(fmt.Sprint("o/", epoch%40), fmt.Sprint("user:", epoch)))
		if epoch%25 == 0 {
			require.NoError(t, h.Close())
			copies = append(copies, copyOf(t, dir))
			h = openAt(t, dir) // That turns the log into a table.
		}
	}
	prints[90], _ = fingerprint(h.State)
	require.NoError(t, h.Close())
	return prints, copies
}

func copyOf(t *testing.T, dir string) string {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

// spoil damages one file of dir, or brings one back from an older copy.
func spoil(t *testing.T, rng *rand.Rand, dir string, older []string) string {
	from, how := dir, []string{"flip", "zero", "cut", "remove", "roll back"}[rng.IntN(5)]
	if how == "roll back" {
		from = older[rng.IntN(len(older))]
	}
	entries, err := os.ReadDir(from)
	require.NoError(t, err)
	name := entries[rng.IntN(len(entries))].Name()
	data, err := os.ReadFile(filepath.Join(from, name))
	require.NoError(t, err)
	if how == "remove" || len(data) == 0 && from == dir {
		require.NoError(t, os.Remove(filepath.Join(dir, name)))
		return "remove " + name
	}
	at := rng.IntN(max(1, len(data)))
	switch how {
	case "flip":
		data[at] ^= 1 << rng.IntN(8)
	case "zero":
		clear(data[at:min(len(data), at+512)])
	case "cut":
		data = data[:at]
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	return how + " " + name
}

func TestADamagedDatabaseIsRefusedOrHoldsAWholePrefixOfTheLog(t *testing.T) {
	tier.Integration(t)
	dir := t.TempDir()
	prints, older := writeLayers(t, dir)
	rng, holes := rand.New(rand.NewPCG(1, 0)), 0
	for range 300 {
		trial := copyOf(t, dir)
		damage := spoil(t, rng, trial, older)
		s, err := Open(vfs.Default, trial)
		if err == nil {
			var sum string
			if sum, err = fingerprint(s); err == nil {
				require.Equal(t, prints[s.Meta().Epoch], sum, damage)
			}
			_ = s.Close() // A damaged one may fail again.
		}
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged, damage)
		}
		if errors.Is(err, errHole) {
			holes++
		}
		require.NoError(t, os.RemoveAll(trial))
	}
	require.Positive(t, holes, "some damage gets past Pebble")
}

func TestADatabaseThatCannotBeOpenedNowIsNotDamaged(t *testing.T) {
	dir := t.TempDir()
	writeLayers(t, dir)
	for _, errno := range []syscall.Errno{syscall.EAGAIN, syscall.ENOSPC, syscall.EMFILE} {
		failing := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slices.Contains([]errorfs.OpKind{errorfs.OpLock, errorfs.OpCreate}, op.Kind) {
				return errno
			}
			return nil
		}))
		_, err := Open(failing, dir)
		require.ErrorIs(t, err, errno)
		require.NotErrorIs(t, err, ErrDamaged)
	}
	require.EqualValues(t, 90, openAt(t, dir).Meta().Epoch)
}
