package disk

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/headroom"
)

const slabBytes = slabFrames * PageSize

func pageFor(key uint64) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, key), PageSize/8)
}

func TestTheCacheKeepsToItsSizeAsThatChanges(t *testing.T) {
	c := NewCache(10 * slabBytes)
	key := uint64(0)
	for _, slabs := range []int64{3, 1, 7, 2, 10} {
		c.Resize(slabs * slabBytes)
		require.LessOrEqual(t, c.Size(), slabs*slabBytes)
		for range 20 * slabFrames {
			key++
			require.True(t, c.has(c.put(key, pageFor(key), &c.trial), key))
		}
		require.Equal(t, slabs*slabBytes-PageSize, c.Size())
	}
}

func TestReadersGetTheirOwnPageOrNoneWhileTheCacheShrinks(t *testing.T) {
	c := NewCache(4 * slabBytes)
	var readers sync.WaitGroup
	for reader := range uint64(4) {
		readers.Go(func() {
			frames, got := make([]uint32, slabFrames), make([]byte, PageSize)
			for i := range 20_000 {
				page := rand.IntN(len(frames))
				key := (reader+1)<<32 | uint64(page)
				switch {
				case i%1000 == 0:
					c.Resize(rand.Int64N(5) * slabBytes)
				case i%10 == 0 && frames[page] != noFrame:
					c.forget(frames[page], key)
				case c.get(got, frames[page], key, 0) == 0:
					frames[page] = c.put(key, pageFor(key), &c.trial)
				default:
					assert.True(t, bytes.Equal(pageFor(key), got))
				}
			}
		})
	}
	readers.Wait()
}

func TestCachesShareWhatIsSpareEquallyWhoeverCameFirst(t *testing.T) {
	const machine, others, growth = 16 << 30, 4 << 30, 50 << 20
	sizes := []int64{11 << 30, 0, 0, 0}
	spare := func() int64 { return machine - others - sizes[0] - sizes[1] - sizes[2] - sizes[3] }
	for range 500 {
		for i, size := range sizes {
			sizes[i] = min(size+growth, fittingSize(size, headroom.Memory{Limit: machine, Spare: spare()}))
			require.Greater(t, spare(), int64(machine/reserveShare))
		}
	}
	require.InEpsilon(t, sizes[0], sizes[3], 0.01)
	require.Less(t, spare(), int64(machine/10))
}
