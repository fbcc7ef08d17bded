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

// openIn returns a file of so many pages, which has only what is put in the cache.
func openIn(c *Cache, pages int) *File {
	f := &File{cache: c, slots: make([]slot, pages)}
	c.open(f)
	return f
}

func TestTheCacheKeepsToItsSizeAsThatChanges(t *testing.T) {
	c := NewCache(10 * slabBytes)
	for _, slabs := range []int64{3, 1, 7, 2, 10} {
		c.Resize(slabs * slabBytes)
		require.LessOrEqual(t, c.Size(), slabs*slabBytes)
		f := openIn(c, 20*slabFrames)
		for page := range int64(len(f.slots)) {
			c.put(f, page, pageFor(uint64(page)), &c.trial)
			require.True(t, f.isCached(page))
		}
		require.Equal(t, slabs*slabBytes-PageSize, c.Size())
	}
}

// readWhileOthersEvict has several readers share a file of so many pages.
func readWhileOthersEvict(t *testing.T, c *Cache, pages int) {
	f := openIn(c, pages)
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			got := make([]byte, PageSize)
			for i := range 20_000 {
				page := rand.Int64N(int64(pages))
				switch {
				case i%1000 == 0:
					c.Resize(rand.Int64N(5) * slabBytes)
				case i%10 == 0:
					c.forget(&f.slots[page])
				case f.copyCached(got, page*PageSize) == 0:
					c.put(f, page, pageFor(uint64(page+1)), &c.trial)
				default:
					assert.True(t, bytes.Equal(pageFor(uint64(page+1)), got))
				}
			}
		})
	}
	readers.Wait()
}

func TestReadersGetTheirOwnPageOrNoneWhileTheCacheShrinks(t *testing.T) {
	readWhileOthersEvict(t, NewCache(4*slabBytes), 4*slabFrames)
}

func TestReadersGetTheirOwnPageOrNoneWhileTheyFightForOneFrame(t *testing.T) {
	readWhileOthersEvict(t, NewCache(PageSize), 2)
}

func TestAPeekDoesNotHoldIfItsPageHasLeftItsFrameAndReturned(t *testing.T) {
	c := NewCache(PageSize)
	f := openIn(c, 2)
	c.put(f, 0, pageFor(1), &c.trial)
	peek, ok := f.Peek(0)
	require.True(t, ok)
	require.True(t, f.Holds(peek))
	c.put(f, 1, pageFor(2), &c.trial)
	require.False(t, f.Holds(peek))
	c.put(f, 0, pageFor(1), &c.trial)
	require.False(t, f.Holds(peek))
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
