package rows

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// finder reads single rows as they were before an entry. It isn't safe for concurrent use.
//
// Most rows that an entry asks for don't exist. Pebble's Get opens every level anew, and doesn't consult the last level's
// Bloom filter, so it decompresses a block to find that out. One iterator does neither.
type finder struct {
	db *pebble.DB
	// iterator is nil until the first read.
	iterator *pebble.Iterator
}

func (f *finder) find(k Key) (row knownRow, err error) {
	if f.iterator == nil {
		f.iterator, err = f.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
		if err != nil {
			return row, err
		}
	}
	// To Pebble's default comparer, a key's prefix is all of it.
	if !f.iterator.SeekPrefixGE(k) {
		return row, f.iterator.Error()
	}
	value, err := f.iterator.ValueAndErr()
	return knownRow{value: bytes.Clone(value), exists: true}, err
}

func (f *finder) close() error {
	if f.iterator == nil {
		return nil
	}
	return f.iterator.Close()
}
