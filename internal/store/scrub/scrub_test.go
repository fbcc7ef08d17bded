package scrub

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
)

func TestPacerSpreadsWorkEvenlyAndNeverHurries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, began := NewPacer(1000, 1000*time.Second), time.Now()
		require.NoError(t, pacer.Did(t.Context(), 250))
		require.Equal(t, 250*time.Second, time.Since(began))

		time.Sleep(time.Hour) // The store was down.
		require.NoError(t, pacer.Did(t.Context(), 1))
		began = time.Now()
		require.NoError(t, pacer.Did(t.Context(), 100))
		require.Equal(t, 100*time.Second, time.Since(began))
	})
}

func TestAnObjectIsBadOnlyIfTheStoreWorks(t *testing.T) {
	errBusy := errors.New("busy")
	for name, c := range map[string]struct {
		store    objstore.Store
		failures []error
		bad      bool
		unknown  bool
	}{
		"it is absent":                {store: memstore.New(), failures: []error{objstore.ErrNotFound}, bad: true},
		"one read fails":              {store: memstore.New(), failures: []error{errBusy, nil}},
		"every read fails":            {store: memstore.New(), failures: []error{errBusy, errBusy, errBusy}, bad: true},
		"a later release wrote it":    {store: memstore.New(), failures: slices.Repeat([]error{release.ErrTooNew}, attempts), unknown: true},
		"the store isn't there":       {store: objstore.AttachDir(t.TempDir()), failures: []error{errBusy, errBusy, errBusy}, unknown: true},
		"the store denies everything": {store: objstore.AttachDir(t.TempDir()), failures: []error{objstore.ErrNotFound}, unknown: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			bad, err := Check(t.Context(), c.store, "cluster", Tree, "object", func() (err error) {
				err, c.failures = c.failures[0], c.failures[1:]
				return err
			})
			require.Equal(t, []bool{c.bad, c.unknown}, []bool{bad, err != nil}, name)
		})
	}
}
