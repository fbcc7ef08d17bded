package ingest

import (
	"bytes"
	"cmp"
	"context"
	"hash/maphash"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/base/panics"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/store/tree"
)

const (
	// probeCost is about how many entries a scan reads in the time of one point lookup.
	probeCost = 500
	// probesAtOnce hides the store's latency for a usual push, without flooding it for a large one.
	probesAtOnce = 8
)

// oldTree answers the two questions that a push has for the stored tree. While
// lines stream in, in any order: is this file there already? Afterwards, in
// path order: what was at each path?
//
// A push that is small beside the tree probes it, path by path. Any other
// sweeps it, and keeps a fingerprint of each file for the first question.
// Fingerprints can collide, so the answer to the second is checked against them.
type oldTree struct {
	tree   tree.Tree
	spread sharding.Spread
	sweep  bool

	// A fingerprint is the hash of a path and its blob, plus the number of its attributes, which count from 0.
	// So whatever its attributes, a file's is found within len(attributes) of that hash.
	seed         maphash.Seed
	fingerprints []fingerprint
	attributes   map[linguist.Attributes]uint64
	// aliases has the hash of each file that is stored under another id than its blob's, with the alias's number for its last byte.
	aliases []uint64

	// replaced is the tree that a repair replaces, which gives nothing but dates. It is nil for any other push.
	replaced *oldTree

	mu     sync.Mutex
	probed []tree.Entry
}

// fingerprint keeps a file's date beside its hash, in 12 bytes.
type fingerprint struct {
	high, low uint32
	date      date.Date
}

func newFingerprint(hash uint64, d date.Date) fingerprint {
	return fingerprint{uint32(hash >> 32), uint32(hash), d}
}

func (f fingerprint) compare(other fingerprint) int { return cmp.Compare(f.hash(), other.hash()) }

func (f fingerprint) hash() uint64 { return uint64(f.high)<<32 | uint64(f.low) }

func newOldTree(t tree.Tree, spread sharding.Spread, full bool, files int) *oldTree {
	return &oldTree{tree: t, spread: spread, sweep: full || files*probeCost >= t.Entries(), seed: maphash.MakeSeed()}
}

func (o *oldTree) large() bool { return o.sweep && o.tree.Entries() >= largeTree }

func (o *oldTree) memory() int {
	if o.replaced != nil {
		return o.replaced.memory() + o.replaced.tree.ScanMemory()
	}
	return 12 * o.tree.Entries()
}

// hash leaves room to add to it.
func (o *oldTree) hash(e tree.Entry) uint64 {
	return (maphash.Bytes(o.seed, e.Path) ^ maphash.Comparable(o.seed, e.Blob)*3) >> 1
}

// prepare must come before markUnchanged.
func (o *oldTree) prepare(ctx context.Context) error {
	if !o.sweep {
		return nil
	}
	o.fingerprints = make([]fingerprint, 0, o.tree.Entries())
	o.attributes = map[linguist.Attributes]uint64{}
	for entry, err := range o.tree.Scan(ctx) {
		if err != nil {
			return err
		}
		number, seen := o.attributes[entry.Attributes]
		if !seen {
			number = uint64(len(o.attributes))
			o.attributes[entry.Attributes] = number
		}
		stored := entry.Blob
		entry.Blob = o.spread.Blob(stored)
		o.fingerprints = append(o.fingerprints, newFingerprint(o.hash(entry)+number, entry.Date))
		if stored != entry.Blob {
			o.aliases = append(o.aliases, o.hash(entry)&^0xff|uint64(sharding.AliasNumber(entry.Blob, stored)))
		}
	}
	slices.Sort(o.aliases)
	slices.SortFunc(o.fingerprints, fingerprint.compare)
	return nil
}

// markUnchanged answers the first question, and gives a file that keeps its blob the id that it is stored under. It is safe for concurrent use.
func (o *oldTree) markUnchanged(ctx context.Context, files []file) error {
	if o.sweep || len(files) == 0 {
		for i := range files {
			o.recognize(&files[i])
			o.restoreAlias(&files[i])
			o.keepReplacedDate(&files[i])
		}
		return nil
	}
	// The first goes alone, so that the rest find the runs' indexes in the cache.
	if err := o.probe(ctx, &files[0]); err != nil {
		return err
	}
	var probes errgroup.Group
	probes.SetLimit(probesAtOnce)
	for i := 1; i < len(files); i++ {
		probes.Go(panics.Catching(func() error { return o.probe(ctx, &files[i]) }))
	}
	return probes.Wait()
}

// recognize may take a file for one that is stored, and never misses one that is.
func (o *oldTree) recognize(f *file) {
	hash := o.hash(f.Entry)
	number, seen := o.attributes[f.Attributes]
	at, _ := slices.BinarySearchFunc(o.fingerprints, newFingerprint(hash, date.Unknown), fingerprint.compare)
	for _, near := range o.fingerprints[at:] {
		if near.hash()-hash >= uint64(len(o.attributes)) {
			return
		}
		f.sameBlob = true
		f.unchanged = f.unchanged || seen && near.hash()-hash == number
		f.compareDates(near.date)
	}
}

func (o *oldTree) restoreAlias(f *file) {
	if _, isSpread := o.spread.Find(f.Blob); !f.sameBlob || !isSpread {
		return
	}
	hash := o.hash(f.Entry) &^ 0xff
	if at, _ := slices.BinarySearch(o.aliases, hash); at < len(o.aliases) && o.aliases[at]&^0xff == hash {
		f.Blob = sharding.Alias(f.Blob, uint8(o.aliases[at]))
	}
}

func (o *oldTree) probe(ctx context.Context, f *file) error {
	old, found, err := o.tree.Get(ctx, f.Path)
	if found {
		if o.spread.Blob(old.Blob) == f.Blob {
			f.Blob = old.Blob
		}
		f.sameBlob, f.unchanged = old.Blob == f.Blob, old.SameFile(f.Entry)
		if f.sameBlob {
			f.compareDates(old.Date)
		}
		old.Path = f.Path // Its own path would keep a whole block in memory.
		o.mu.Lock()
		defer o.mu.Unlock()
		o.probed = append(o.probed, old)
	}
	return err
}

// sorted answers the second question: it yields at least the stored files at the push's paths.
func (o *oldTree) sorted(ctx context.Context) iter.Seq2[tree.Entry, error] {
	if o.sweep {
		return o.tree.Scan(ctx)
	}
	slices.SortFunc(o.probed, func(a, b tree.Entry) int { return bytes.Compare(a.Path, b.Path) })
	return func(yield func(tree.Entry, error) bool) {
		for _, entry := range o.probed {
			if !yield(entry, nil) {
				return
			}
		}
	}
}

// pair walks the stored files and a push's entries together, in path order.
// Where only one side has a path, each gets the zero Entry for the other.
func pair(olds, news iter.Seq2[tree.Entry, error], each func(old, next tree.Entry) error) error {
	pull, stop := iter.Pull2(olds)
	defer stop()
	old, err, more := pull()
	for next, newErr := range news {
		if newErr != nil {
			return newErr
		}
		for ; more && err == nil && bytes.Compare(old.Path, next.Path) < 0; old, err, more = pull() {
			if err := each(old, tree.Entry{}); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
		var match tree.Entry
		if more && bytes.Equal(old.Path, next.Path) {
			match = old
			old, err, more = pull()
		}
		if err := each(match, next); err != nil {
			return err
		}
	}
	for ; more && err == nil; old, err, more = pull() {
		if err := each(old, tree.Entry{}); err != nil {
			return err
		}
	}
	return err
}
