package table

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/disk/disktest"
	"github.com/spur-search/spur/internal/index/segment"
)

// storedTable writes rows at an offset that makes some lie across pages.
func storedTable[T any](t *testing.T, on *disk.Disk, rows []T) Table[T] {
	const offset = 6
	data := slices.Concat(make([]byte, offset), Bytes(rows))
	path := on.Path("/table")
	require.NoError(t, path.Write(data))
	raw, err := path.OpenRaw()
	require.NoError(t, err)
	file := raw.Checked(disk.ChecksumsOf(data, 0))
	t.Cleanup(file.Close)
	return InFile[T](file, offset, len(rows))
}

func increasing(random *rand.Rand, count int) []uint32 {
	rows := make([]uint32, count)
	for i := 1; i < count; i++ {
		rows[i] = rows[i-1] + 1 + random.Uint32N(5)
	}
	return rows
}

func TestEveryKindOfTableReadsAsItsSliceDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	rows := increasing(random, 30_000)
	stored := storedTable(t, disktest.New().Disk(4), rows)
	for name, table := range map[string]Table[uint32]{
		"in memory": Of(rows), "stored": stored, "in order": stored.InOrder(ThroughCache), "past the cache": stored.InOrder(PastCache),
	} {
		for range 500 {
			first := random.IntN(len(rows))
			end := min(len(rows), first+random.IntN(1<<random.IntN(14)))
			require.Equal(t, rows[first], table.At(uint32(first)), name)
			require.True(t, slices.Equal(rows[first:end], table.Slice(first, end, nil)), name)
			sought := rows[first] + random.Uint32N(1<<random.IntN(16))
			within, _ := slices.BinarySearch(rows[first:end], sought)
			require.EqualValues(t, first+within, Seek(&table, uint32(first), uint32(end), sought), name)
		}
		var all []uint32
		for _, row := range table.All(0, table.Len()) {
			all = append(all, row)
		}
		require.Equal(t, rows, all, name)
		require.Panics(t, func() { table.At(uint32(len(rows))) }, name)
	}
}

func TestAPassThroughATableTakesFewReadsAndALookupOne(t *testing.T) {
	const pages = 512
	fs, reads := disktest.New(), 0
	stored := storedTable(t, fs.Disk(2*pages), make([]uint32, pages*disk.PageSize/4))
	fs.AfterRead = func(data []byte) error {
		reads++
		if reads == 1 {
			require.Len(t, data, disk.PageSize)
		}
		return nil
	}
	stored.At(100_000)
	require.Equal(t, 1, reads)
	for n := range uint32(stored.Len()) {
		stored.At(n)
	}
	require.Less(t, reads, pages/16)
}

func TestABadPageOfATableIsDamage(t *testing.T) {
	fs := disktest.New()
	stored := storedTable(t, fs.Disk(4), make([]uint32, 5000))
	fs.AfterRead = flipABit
	for _, table := range []Table[uint32]{stored, stored.InOrder(ThroughCache), stored.InOrder(PastCache)} {
		require.ErrorIs(t, segment.Guard(func() error { table.At(3000); return nil }), disk.ErrDamaged)
	}
}

func flipABit(data []byte) error {
	data[len(data)/2] ^= 1
	return nil
}

// sortThrough returns rows by their keys, as a Sorter orders them.
func sortThrough(t *testing.T, spill *Spill, rows []keyed[uint32]) (sorted []keyed[uint32], err error) {
	var sorter Sorter[uint32]
	pacer := sched.NewPacer(t.Context())
	err = segment.Guard(func() error {
		for _, row := range rows {
			sorter.Add(spill, pacer, row.key, row.row)
		}
		for key, row := range sorter.Sorted(spill, pacer) {
			sorted = append(sorted, keyed[uint32]{key, row})
		}
		return spill.Err()
	})
	return sorted, err
}

func randomRows(count int) []keyed[uint32] {
	random, rows := rand.New(rand.NewPCG(3, 4)), make([]keyed[uint32], count)
	for i := range rows {
		rows[i] = keyed[uint32]{random.Uint32() >> random.IntN(32), uint32(i)}
	}
	return rows
}

// spillOn sorts batches of about 13,000 rows, which is more than a chunk.
func spillOn(fs *disktest.FS) *Spill {
	on := fs.Disk(1)
	on.TableLimit = 128 << 10
	return NewSpill(on.Path("/spill"))
}

func TestASorterKeepsTheOrderOfEqualKeysWhetherOrNotItSpills(t *testing.T) {
	for _, count := range []int{0, 100, 100_000} {
		fs, rows := disktest.New(), randomRows(count)
		wanted := slices.SortedStableFunc(slices.Values(rows), func(a, b keyed[uint32]) int { return cmp.Compare(a.key, b.key) })
		for _, spill := range []*Spill{InMemory, spillOn(fs)} {
			sorted, err := sortThrough(t, spill, rows)
			require.NoError(t, err)
			require.True(t, slices.Equal(wanted, sorted))
			require.Equal(t, spill != InMemory && count > 100, spill.written > 0)
			spill.Close()
		}
		left, err := fs.List("/")
		require.NoError(t, err)
		require.Empty(t, left)
	}
}

func TestASpillThatIsReadBackWrongIsDamageAndOneThatFailsIsNot(t *testing.T) {
	fs := disktest.New()
	fs.AfterRead = flipABit
	_, err := sortThrough(t, spillOn(fs), randomRows(100_000))
	require.ErrorIs(t, err, disk.ErrDamaged)

	full := errors.New("the disk is full")
	fs = disktest.New()
	fs.BeforeChange = func() error { return full }
	_, err = sortThrough(t, spillOn(fs), randomRows(100_000))
	require.ErrorIs(t, err, full)
	require.NotErrorIs(t, err, disk.ErrDamaged)
}
