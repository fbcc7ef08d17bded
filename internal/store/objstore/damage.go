package objstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/spur-search/spur/internal/store/frame"
)

// A read has three results: good bytes, damage, or ErrUnread. After either failure a reader may use
// another checked copy at once. Only damage can be a reason to give data up.

// ErrUnread means that the store gave no verdict on an object: it is down, or fails for this one alone, as Garage does for a bad block.
var ErrUnread = errors.New("the object store didn't give it")

// Getter is the part of a Store that reads.
type Getter interface {
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
}

// Read is Get, and marks with ErrUnread each failure that is neither damage nor the end of ctx.
func Read(ctx context.Context, store Getter, name string, offset, length int64) ([]byte, error) {
	data, err := store.Get(ctx, name, offset, length)
	if err == nil || IsDamage(err) || ctx.Err() != nil {
		return data, err
	}
	return nil, fmt.Errorf("%s: %w: %w", name, ErrUnread, err)
}

// ReadUnchecked is Read of a whole object, for a caller who checks its bytes. S3 withholds all of an object
// that fails its checksum, but can't check a range, so such an object is read as two.
func ReadUnchecked(ctx context.Context, store Getter, name string) ([]byte, error) {
	data, err := Read(ctx, store, name, 0, -1)
	if !errors.Is(err, frame.ErrDamaged) {
		return data, err
	}
	first, firstErr := Read(ctx, store, name, 0, 1)
	rest, restErr := Read(ctx, store, name, 1, -1)
	if firstErr != nil || restErr != nil {
		return nil, cmp.Or(firstErr, restErr)
	}
	return append(first, rest...), nil
}

// IsDamage reports whether a read failed because the store answered that the object
// is absent or too short, or gave bytes that fail their checksum. A store that can't
// be reached gives no such error, but one behind a broken proxy may: see Probe.
func IsDamage(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrRange) || errors.Is(err, frame.ErrDamaged)
}

// Finder looks for an object in the store of another process.
type Finder func(ctx context.Context, name string) error

// Probe returns nil if the store takes an object and gives it back, and the others find it too. Only then does
// a failed read say something about the object that was read.
func Probe(ctx context.Context, store Store, cluster string, others ...Finder) error {
	// It is dated as the oldest object, so the collector takes it if this process dies.
	const begun = 0
	sent := []byte(rand.Text())
	name, err := store.Put(ctx, cluster, "probe", begun, sent)
	if err != nil {
		return err
	}
	got, err := store.Get(ctx, name, 0, -1)
	if err != nil || !bytes.Equal(got, sent) {
		return fmt.Errorf("the object store doesn't give back what it took (%v)", err) //nolint:errorlint // It must not pass for damage.
	}
	for _, find := range others {
		err = errors.Join(err, find(ctx, name))
	}
	return errors.Join(err, store.Delete(ctx, name))
}
