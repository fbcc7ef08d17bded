package objstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"hash/crc32"
	"path/filepath"
	"slices"
)

// Inventory is what one full listing of a store has shown. It keeps hashes, since there may be 100 million names.
// The zero Inventory is that of an empty store.
type Inventory struct {
	sorted []nameHash
	// folder is the store, if that is a folder.
	folder *dirStore
}

type nameHash [16]byte

func hashName(name string) nameHash {
	sum := sha256.Sum256([]byte(name))
	return nameHash(sum[:])
}

func (h nameHash) compare(other nameHash) int { return bytes.Compare(h[:], other[:]) }

// TakeInventory lists a store.
func TakeInventory(ctx context.Context, store Store) (Inventory, error) {
	var hashes []nameHash
	err := store.List(ctx, func(name string) error {
		hashes = append(hashes, hashName(name))
		return nil
	})
	slices.SortFunc(hashes, nameHash.compare)
	folder, _ := store.(*dirStore)
	return Inventory{hashes, folder}, err
}

// Path returns the file that holds an object, or "" if the store is no folder. A bucket lists an object only
// once it has all of it. But a copy of a folder that was interrupted, or that filled its disk, has files that are cut short.
func (i Inventory) Path(name string) string {
	if i.folder == nil {
		return ""
	}
	return i.folder.path(name)
}

// Has reports whether the listing showed an object.
func (i Inventory) Has(name string) bool {
	_, found := slices.BinarySearchFunc(i.sorted, hashName(name), nameHash.compare)
	return found
}

// IsFolder reports whether a store is one.
func IsFolder(store Store) bool {
	_, is := store.(*dirStore)
	return is
}

// Fingerprint tells a store from another by where its process was told to find it. It is zero for one that is neither a folder nor a bucket.
func Fingerprint(store Store) uint32 {
	switch s := store.(type) {
	case *dirStore:
		return crc32.ChecksumIEEE([]byte(filepath.Clean(s.root)))
	case *s3Store:
		return crc32.ChecksumIEEE([]byte(s.location))
	}
	return 0
}
