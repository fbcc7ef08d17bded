package checkpoint

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartsPassAtOnceAndTheLastOnlyIfAllAreGood(t *testing.T) {
	const parts = 3
	f := newFolder(t, map[string]int{"large": (parts-1)*partSize + 1})
	file := f.upload(1, nil).Files[0]
	var held atomic.Int64
	reserve := func(size int64) (func(), error) {
		held.Add(size)
		return func() { held.Add(-size) }, nil
	}
	var together sync.WaitGroup
	together.Add(parts)
	require.NoError(t, EachPartAtOnce(t.Context(), f.store, file, reserve, func(int, []byte) error {
		together.Done()
		together.Wait()
		return nil
	}))

	for _, harm := range []func(){
		func() { f.store.Plant(file.Parts[1], make([]byte, partSize)) },
		func() { require.NoError(t, f.store.Delete(t.Context(), file.Parts[1])) },
	} {
		harm()
		var passedLast atomic.Bool
		err := EachPartAtOnce(t.Context(), f.store, file, reserve, func(i int, _ []byte) error {
			passedLast.CompareAndSwap(false, i == parts-1)
			return nil
		})
		require.ErrorIs(t, err, ErrDamaged)
		require.False(t, passedLast.Load())
		require.Zero(t, held.Load())
	}
}
