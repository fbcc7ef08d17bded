package state

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/spur-search/spur/internal/wire"
)

// Snapshot links a copy of the database into dir, which must not exist. It returns
// the copy's epoch and files. It checks all of them but the tables: see Verify.
func (s *State) Snapshot(dir string) (epoch uint64, files []string, err error) {
	// Pebble's copy is consistent by itself, so the log needn't wait for its syncs.
	if err := s.db.Checkpoint(dir, pebble.WithFlushedWAL()); err != nil {
		return 0, nil, err
	}
	copied, err := pebble.Open(dir, &pebble.Options{FS: s.fs, ReadOnly: true, Logger: quiet{}, EventListener: s.listener()})
	if err != nil {
		return 0, nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	r, meta := &rows{from: copied}, &wire.Meta{}
	r.get(metaKey, meta)
	if err := errors.Join(r.err, copied.Close()); err != nil {
		return 0, nil, err
	}
	files, err = s.fs.List(dir)
	return meta.Epoch, slices.DeleteFunc(files, func(name string) bool { return name == "LOCK" }), err
}

// Verify checks each block of the tables that a checkpoint of dir doesn't share with
// its parent. Damage that no read has met yet would otherwise outlive this disk.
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
	return nil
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
