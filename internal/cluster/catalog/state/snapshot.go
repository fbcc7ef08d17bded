package state

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// Snapshot links a copy of the database into dir, which must not exist. It returns
// the copy's epoch and files. It checks all of them but the tables: see Verify.
//
// Entries go on while Pebble copies its write-ahead log, and a copy that is held up among them may
// be torn. So the database counts as damaged only if several copies in a row are.
func (s *State) Snapshot(dir string) (epoch uint64, files []string, err error) {
	const copies = 4
	for attempt := 1; ; attempt++ {
		epoch, files, err = s.copyTo(dir)
		if !errors.Is(err, ErrDamaged) || attempt == copies {
			return epoch, files, err
		}
		if err := s.fs.RemoveAll(dir); err != nil {
			return 0, nil, err
		}
	}
}

func (s *State) copyTo(dir string) (epoch uint64, files []string, err error) {
	if err := s.db.Checkpoint(dir, pebble.WithFlushedWAL()); err != nil {
		if record.IsInvalidRecord(err) || errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		return 0, nil, err
	}
	if epoch, err = s.proveCopy(dir); err != nil {
		return 0, nil, err
	}
	files, err = s.fs.List(dir)
	return epoch, slices.DeleteFunc(files, func(name string) bool { return name == "LOCK" }), err
}

// proveCopy shows that a copy of the database has no hole in its history, and returns its epoch.
func (s *State) proveCopy(dir string) (uint64, error) {
	copied, err := rows.OpenPebble(rows.NewFullDiskGuard(s.fs, dir), &pebble.Options{ReadOnly: true, Logger: quiet{}, EventListener: s.listener()})
	if err != nil {
		return 0, err
	}
	meta, err := proveWhole(new(rows.NewReader(copied)))
	return meta.GetEpoch(), errors.Join(err, copied.Close())
}

// Verify is called once dir is uploaded. It proves the copy whole again, and checks each
// block of the tables that the checkpoint doesn't share with its parent. Damage that no
// read has met yet would otherwise outlive this disk.
func (s *State) Verify(dir string, c, parent *wire.Checkpoint) error {
	shared := map[string]bool{}
	for _, file := range parent.GetFiles() {
		shared[string(file.Checksum)] = true
	}
	for _, file := range c.Files {
		if strings.HasSuffix(file.Name, ".sst") && !shared[string(file.Checksum)] {
			if err := s.verifyTable(s.fs.PathJoin(dir, file.Name)); err != nil {
				return fmt.Errorf("%w: %s: %w", ErrDamaged, file.Name, err)
			}
		}
	}
	if !slices.ContainsFunc(c.Files, func(file *wire.CheckpointFile) bool { return !shared[string(file.Checksum)] }) {
		return nil
	}
	epoch, err := s.proveCopy(dir)
	if err == nil && epoch != c.Epoch {
		err = fmt.Errorf("%w: its copy was at epoch %d, and is now at %d", ErrDamaged, c.Epoch, epoch)
	}
	return err
}

func (s *State) verifyTable(path string) error {
	file, err := s.fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := s.options()
	options.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}
