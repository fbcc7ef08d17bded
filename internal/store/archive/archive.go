// Package archive owns the copy of the log that is kept in the object store, from
// which a cluster can start again without etcd. It is a series of small objects
// that overlap, so that losing any one of them loses no entry but the very newest.
// An object's name says which entries it holds and who wrote it, so a listing is
// enough to find the end of the log, and to see that another cluster writes here too.
// docs/formats/archive.md describes what is stored.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// magic opens an object. Its last byte is the format's version.
const magic = "SPURLOG\x01"

// Kind says what the end of an object means.
type Kind string

// The kinds of object. Earlier releases also wrote "closed" ones at a stop, which are read as any other entries are.
const (
	// Open is the usual kind: more entries may have followed.
	Open Kind = "open"
	// Partial ends before the entry that was the newest when it was begun. Its leader is catching up.
	Partial Kind = "partial"
	// Seed is the start of a generation, from which a catalog fills an empty etcd.
	Seed Kind = "seed"
	// Backup ends a complete state of a backup. It names a checkpoint and holds no entries, or else is an increment.
	Backup Kind = "backup"
)

// Final reports whether a command, and no leader, writes objects of this kind. It writes each twice.
func (k Kind) Final() bool { return k == Seed || k == Backup }

// Object is what a name says of one object of the archive.
type Object struct {
	Name    string
	Cluster string
	// Writer stands for the leader that stored it. That leader wrote an entry at or after Last.
	Writer uint64
	Kind   Kind
	// It holds the entries in (After, Last].
	After, Last uint64
}

// IsIncrement reports whether an object is a backup's mark that holds the entries since the mark before.
func (o Object) IsIncrement() bool { return o.Kind == Backup && o.After < o.Last }

// WriterOf returns the Object.Writer of the catalog that has this name in the log.
func WriterOf(leader string) uint64 { return xxhash.Sum64String(leader) }

func (o Object) label() string {
	return fmt.Sprintf("%s_%016x_%s_%d", o.Cluster, o.Writer, o.Kind, o.After)
}

// header ties an object's bytes to its name.
func (o Object) header() []byte { return fmt.Appendf(nil, "%s%s.%d\n", magic, o.label(), o.Last) }

// Parse reports false for a name that isn't the archive's.
func Parse(name string) (Object, bool) {
	owner, label, last, ok := objstore.ParseName(name)
	fields := strings.Split(label, "_")
	if !ok || owner != objstore.Archive || len(fields) != 4 {
		return Object{}, false
	}
	writer, badWriter := strconv.ParseUint(fields[1], 16, 64)
	after, badAfter := strconv.ParseUint(fields[3], 10, 64)
	o := Object{Name: name, Cluster: fields[0], Writer: writer, Kind: Kind(fields[2]), After: after, Last: last}
	return o, badWriter == nil && badAfter == nil
}

// Listing is objects in the order of their last epochs.
type Listing []Object

// List returns the whole archive, which is a few thousand names.
func List(ctx context.Context, store objstore.Store) (Listing, error) {
	var listing Listing
	err := store.ListArchive(ctx, func(name string) error {
		if o, ok := Parse(name); ok {
			listing = append(listing, o)
		}
		return nil
	})
	slices.SortFunc(listing, func(a, b Object) int { return cmp.Or(cmp.Compare(a.Last, b.Last), cmp.Compare(a.Name, b.Name)) })
	return listing, err
}

// Where returns the objects that pass a test.
func (l Listing) Where(keep func(Object) bool) Listing {
	return slices.DeleteFunc(slices.Clone(l), func(o Object) bool { return !keep(o) })
}

// Of returns the objects of one cluster.
func (l Listing) Of(cluster string) Listing {
	return l.Where(func(o Object) bool { return o.Cluster == cluster })
}

// Newest returns the last object, or the zero Object if there is none.
func (l Listing) Newest() Object {
	if len(l) == 0 {
		return Object{}
	}
	return l[len(l)-1]
}

// BeforeSeeds returns the last object that isn't a seed, or the zero Object if there is none.
func (l Listing) BeforeSeeds() Object {
	return l.Where(func(o Object) bool { return o.Kind != Seed }).Newest()
}

// WriterEnds has the last epoch that each writer has stored.
type WriterEnds map[uint64]uint64

// Ends returns how far each writer of these objects has come.
func (l Listing) Ends() WriterEnds {
	ends := WriterEnds{}
	for _, o := range l {
		ends[o.Writer] = o.Last
	}
	return ends
}

// Cover reports whether no writer of these objects has come further.
func (e WriterEnds) Cover(l Listing) bool {
	return !slices.ContainsFunc(l, func(o Object) bool { return o.Last > e[o.Writer] })
}

// Reach returns the epoch up to which the objects hold every entry that follows the older of the catalog's checkpoints.
func (l Listing) Reach(kept []*wire.Checkpoint) (reached uint64) {
	var older uint64
	if len(kept) > 1 {
		older = kept[1].Epoch
	}
	entries := l.Where(func(o Object) bool { return o.Kind != Backup })
	slices.SortFunc(entries, func(a, b Object) int { return cmp.Compare(a.After, b.After) })
	for _, o := range entries {
		if o.After <= max(older, reached) {
			reached = max(reached, o.Last)
		}
	}
	return reached
}

// NewTail returns a tail with these entries, which must be consecutive and at least one.
func NewTail(cluster *wire.Cluster, entries []log.Entry) *wire.LogTail {
	tail := &wire.LogTail{Cluster: cluster, After: entries[0].Epoch - 1, Parent: entries[0].Parent[:]}
	for _, entry := range entries {
		tail.Payloads = append(tail.Payloads, entry.Payload)
	}
	return tail
}

// Entries undoes NewTail. It computes their hashes, so an entry that differs continues no other.
func Entries(tail *wire.LogTail) []log.Entry {
	at := log.Position{Epoch: tail.After}
	copy(at.Hash[:], tail.Parent)
	entries := make([]log.Entry, len(tail.Payloads))
	for i, payload := range tail.Payloads {
		entries[i] = at.Next(payload)
		at = entries[i].Position
	}
	return entries
}

// Write stores a tail as one new object.
func Write(ctx context.Context, store objstore.Store, kind Kind, writer uint64, tail *wire.LogTail) (name string, _ error) {
	raw, err := tail.MarshalVT()
	if err != nil {
		return "", err
	}
	o := Object{Cluster: tail.Cluster.Id, Writer: writer, Kind: kind, After: tail.After, Last: tail.After + uint64(len(tail.Payloads))}
	return store.Put(ctx, objstore.Archive, o.label(), o.Last, frame.Seal(frame.Compress(o.header(), raw), 0))
}

// WriteTwice stores a tail that no later one will overlap.
func WriteTwice(ctx context.Context, store objstore.Store, kind Kind, writer uint64, tail *wire.LogTail) error {
	if _, err := Write(ctx, store, kind, writer, tail); err != nil {
		return err
	}
	_, err := Write(ctx, store, kind, writer, tail)
	return err
}

// Read returns an object's tail, checked.
func Read(ctx context.Context, store objstore.Store, o Object) (*wire.LogTail, error) {
	data, err := objstore.Read(ctx, store, o.Name, 0, -1)
	if err != nil {
		return nil, err
	}
	tail, err := decode(o, data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", o.Name, err)
	}
	return tail, nil
}

func decode(o Object, data []byte) (*wire.LogTail, error) {
	body, err := frame.Unseal(data)
	if err != nil {
		return nil, err
	}
	if _, err := frame.CutMagic(body, magic); err != nil {
		return nil, err
	}
	packed, ok := bytes.CutPrefix(body, o.header())
	if !ok {
		return nil, fmt.Errorf("%w: it is another object", frame.ErrDamaged)
	}
	raw, err := frame.Expand(packed, objstore.MaxObject)
	if err != nil {
		return nil, err
	}
	tail := &wire.LogTail{}
	if err := tail.UnmarshalVT(raw); err != nil {
		return nil, errors.Join(frame.ErrDamaged, err)
	}
	return tail, nil
}
