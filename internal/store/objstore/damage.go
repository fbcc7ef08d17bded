package objstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/spur-search/spur/internal/store/frame"
)

// IsDamage reports whether a read failed because the store answered that the object
// is absent or too short, or gave bytes that fail their checksum. A store that can't
// be reached gives no such error, but one behind a broken proxy may: see Probe.
func IsDamage(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrRange) || errors.Is(err, frame.ErrDamaged)
}

// Probe returns nil if the store takes an object and gives it back. Only then does
// a failed read say something about the object that was read.
func Probe(ctx context.Context, store Store, cluster string) error {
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
	return store.Delete(ctx, name)
}
