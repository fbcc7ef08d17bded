package disk_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/disk/disktest"
)

const trailerLen = 10

// testFile is an open file of random bytes.
type testFile struct {
	*disk.File
	stored    disk.Stored
	all, body []byte
}

func newFile(t *testing.T, d *disk.Disk, seed byte, bodySize int) testFile {
	data := make([]byte, bodySize+trailerLen)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	stored := disk.Stored{Path: d.Path(fmt.Sprint("file", seed)), Checksums: disk.ChecksumsOf(data, trailerLen)}
	require.NoError(t, stored.Path.Write(data))
	raw, err := stored.Path.OpenRaw()
	require.NoError(t, err)
	return testFile{raw.Checked(stored.Checksums), stored, data, data[:bodySize]}
}

// misses reads a little of some pages, several times in a row as a scan does, and counts the reads from the file.
func (f testFile) misses(t *testing.T, firstPage, endPage int64) uint64 {
	var meter disk.Meter
	for page := firstPage; page < endPage; page++ {
		for i := range int64(4) {
			require.NoError(t, f.Read(make([]byte, 100), page*disk.PageSize+100*i, disk.Span{}, &meter))
		}
	}
	return meter.Reads
}

func TestConcurrentReadersGetTheirOwnBytesFromACacheOfAnySize(t *testing.T) {
	for _, pages := range []int64{0, 3, 700, 5000} {
		d := disktest.New().Disk(pages)
		shared := newFile(t, d, 0, 2<<20+123)
		var group errgroup.Group
		for seed := range byte(4) {
			own := newFile(t, d, seed+1, 1<<20)
			group.Go(func() error {
				defer own.Close()
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				for i := range 2000 * (int(seed) + 1) { // Some close their file while others read.
					f := []testFile{shared, own}[i%2]
					at := random.IntN(len(f.body) >> random.IntN(8))
					got := make([]byte, random.IntN(min(len(f.body)-at, 1<<random.IntN(20))+1))
					if err := f.Read(got, int64(at), disk.Span{From: int64(at) - 9000, To: int64(at) + 9000}, nil); err != nil {
						return err
					}
					if !bytes.HasPrefix(f.body[at:], got) {
						return fmt.Errorf("wrong bytes at %d, with a cache of %d pages", at, pages)
					}
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
	}
}

func TestAScanDoesNotPushOutPagesInUse(t *testing.T) {
	const cached, hot, all = 200, 100, 2000
	f := newFile(t, disktest.New().Disk(cached), 0, all*disk.PageSize)
	require.EqualValues(t, hot, f.misses(t, 0, hot))
	require.EqualValues(t, 50, f.misses(t, hot, hot+50))
	require.Zero(t, f.misses(t, 0, hot))
	require.EqualValues(t, all-cached, f.misses(t, cached, all))
	require.Zero(t, f.misses(t, 0, hot))
}

func TestAMissFetchesItsWholeSpanInOneRead(t *testing.T) {
	f := newFile(t, disktest.New().Disk(1000), 0, 300*disk.PageSize)
	var meter disk.Meter
	read := func(page, first, end int64) {
		require.NoError(t, f.Read(make([]byte, 8), page*disk.PageSize, disk.Span{From: first * disk.PageSize, To: end * disk.PageSize}, &meter))
	}
	read(30, 10, 40)
	require.Zero(t, f.misses(t, 10, 40))
	read(45, 20, 50) // Only what is new.
	require.Equal(t, [2]uint64{2, 40 * disk.PageSize}, [2]uint64{meter.Reads, meter.Bytes})
	read(200, 100, 300) // A span that is too long is read from the miss on.
	require.Zero(t, f.misses(t, 200, 264))
	require.EqualValues(t, 1, f.misses(t, 199, 200))
}

func pages(first, end int64) disk.Span {
	return disk.Span{From: first * disk.PageSize, To: end * disk.PageSize}
}

func TestSpansThatAreNearAreAskedForTogetherAndOnce(t *testing.T) {
	var asked []disk.Span
	fs := disktest.New()
	fs.OnPrefetch = func(span disk.Span) { asked = append(asked, span) }
	f := newFile(t, fs.Disk(4000), 0, 3000*disk.PageSize)
	f.misses(t, 40, 42)
	for range 2 {
		f.Prefetch(pages(13, 15), pages(40, 44), pages(10, 11), pages(150, 200), pages(100, 150))
		require.Equal(t, []disk.Span{pages(10, 15), pages(42, 44), pages(100, 150), pages(150, 200)}, asked)
	}
	require.True(t, f.Has(pages(10, 15)))

	f.misses(t, 300, 3000)
	require.False(t, f.Has(pages(10, 11)), "the kernel may have dropped it by now")
	f.Prefetch(pages(10, 11))
	require.Equal(t, pages(10, 11), asked[len(asked)-1])
}

func TestAClosedFileLeavesItsRoomToOthers(t *testing.T) {
	d := disktest.New().Disk(100)
	kept, closed, next := newFile(t, d, 0, 50*disk.PageSize), newFile(t, d, 1, 50*disk.PageSize), newFile(t, d, 2, 50*disk.PageSize)
	kept.misses(t, 0, 50)
	closed.misses(t, 0, 50)
	closed.Close()
	next.misses(t, 0, 50)
	require.Zero(t, kept.misses(t, 0, 50))
}

func TestEachWayToReadGivesTheBytesOrNoticesAFlippedBit(t *testing.T) {
	fs := disktest.New()
	f := newFile(t, fs.Disk(1), 0, 700_000)
	random := rand.New(rand.NewPCG(1, 0))
	for name, read := range map[string]func(at, size int64) ([]byte, error){
		"Read": func(at, size int64) ([]byte, error) {
			got := make([]byte, size)
			return got, f.Read(got, at, disk.Span{}, nil)
		},
		"Load": func(at, size int64) ([]byte, error) {
			memory, err := f.Load(at, size)
			if err != nil {
				return nil, err
			}
			return memory.Bytes, nil
		},
		"Scanner": func(at, size int64) ([]byte, error) { return f.Scan().Bytes(at, size) },
		"Reader": func(at, size int64) ([]byte, error) {
			r, err := f.stored.OpenReader()
			require.NoError(t, err)
			defer r.Close()
			return io.ReadAll(io.NewSectionReader(r, at, size))
		},
	} {
		for range 20 {
			at := random.Int64N(int64(len(f.body)) - 2*disk.PageSize)
			size := 2*disk.PageSize + random.Int64N(int64(len(f.body))-at-2*disk.PageSize)
			fs.AfterRead = func(data []byte) error { data[random.IntN(len(data))] ^= 1; return nil }
			_, err := read(at, size)
			require.ErrorIs(t, err, disk.ErrDamaged, name)
			fs.AfterRead = nil
			got, err := read(at, size)
			require.NoError(t, err, name)
			require.True(t, bytes.Equal(f.body[at:at+size], got), name)
		}
	}
}

func TestAReaderGivesTheTrailerToo(t *testing.T) {
	for _, size := range []int{0, 1, disk.PageSize, disk.PageSize + 1} {
		f := newFile(t, disktest.New().Disk(1), 0, size)
		r, err := f.stored.OpenReader()
		require.NoError(t, err)
		require.NoError(t, iotest.TestReader(io.NewSectionReader(r, 0, r.Size()), f.all))
		n, err := r.ReadAt(make([]byte, 20), r.Size()-3)
		require.Equal(t, 3, n)
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestFilesThatEndWithTheirOwnChecksumHaveDifferentDigests(t *testing.T) {
	one, other := []byte("this"), []byte("that")
	one = binary.LittleEndian.AppendUint32(one, disk.Checksum(one))
	other = binary.LittleEndian.AppendUint32(other, disk.Checksum(other))
	require.Equal(t, disk.Checksum(one), disk.Checksum(other))
	require.NotEqual(t, disk.ChecksumsOf(one, 4).Digest(), disk.ChecksumsOf(other, 4).Digest())
}
