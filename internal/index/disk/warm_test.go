package disk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/disk/disktest"
)

const warmPages = 300

// noted returns a file that was read in pages 10 to 20, 25, and from 200 on, and a note of that.
func noted(t *testing.T, d *disk.Disk) (testFile, disk.Path) {
	f, note := newFile(t, d, 1, warmPages*disk.PageSize-7), d.Path("note")
	f.misses(t, 10, 20)
	f.misses(t, 25, 26)
	f.misses(t, 200, warmPages)
	for range 2 { // A note replaces the last.
		require.NoError(t, disk.NoteCached(note, []*disk.File{f.File}, func() error { return nil }))
	}
	f.Close()
	return f, note
}

// restarted opens a file again with an empty cache of so many pages.
func (f testFile) restarted(t *testing.T, pages int64) (testFile, *disk.Disk) {
	d := &disk.Disk{FS: f.stored.Path.Disk.FS, Cache: disk.NewCache(pages * disk.PageSize)}
	raw, err := d.Path(f.stored.Path.Name).OpenRaw()
	require.NoError(t, err)
	f.File = raw.Checked(f.stored.Checksums)
	t.Cleanup(f.Close)
	return f, d
}

func TestWarmingBringsBackJustThePagesThatWereCached(t *testing.T) {
	f, note := noted(t, disktest.New().Disk(1000))
	f, d := f.restarted(t, 1000)
	other := newFile(t, d, 2, warmPages*disk.PageSize)
	require.NoError(t, disk.Warm(t.Context(), d.Path(note.Name), []*disk.File{other.File, f.File}))
	require.EqualValues(t, 111*disk.PageSize, d.Cache.Size())
	require.Zero(t, f.misses(t, 10, 20)+f.misses(t, 25, 26)+f.misses(t, 200, warmPages))

	all := make([]byte, len(f.body))
	require.NoError(t, f.Read(all, 0, disk.Span{}, nil))
	require.Equal(t, f.body, all)
}

func TestPagesInUseOutlastARestartAndAScanAfterIt(t *testing.T) {
	const cached, hot, all = 200, 160, 2000
	d := disktest.New().Disk(cached)
	f := newFile(t, d, 0, all*disk.PageSize)
	f.misses(t, 0, cached)
	f.misses(t, 0, hot)
	f.misses(t, cached, all)
	require.NoError(t, disk.NoteCached(d.Path("note"), []*disk.File{f.File}, func() error { return nil }))
	f.Close()

	f, d = f.restarted(t, cached)
	require.NoError(t, disk.Warm(t.Context(), d.Path("note"), []*disk.File{f.File}))
	require.EqualValues(t, hot*disk.PageSize, d.Cache.Size(), "those on trial are left out")
	f.misses(t, cached, all)
	require.Zero(t, f.misses(t, 0, hot))
}

func TestWarmingFindsDamage(t *testing.T) {
	f, note := noted(t, disktest.New().Disk(1000))
	f.all[25*disk.PageSize] ^= 1
	f.stored.Path.Remove()
	require.NoError(t, f.stored.Path.Write(f.all))
	f, d := f.restarted(t, 1000)
	require.ErrorIs(t, disk.Warm(t.Context(), d.Path(note.Name), []*disk.File{f.File}), disk.ErrDamaged)
}

func TestANoteThatIsAbsentTornOrOfAnotherSizeDoesNoHarm(t *testing.T) {
	f, note := noted(t, disktest.New().Disk(1000))
	f, d := f.restarted(t, 1000)
	note = d.Path(note.Name)
	files, digest := []*disk.File{f.File}, f.stored.Checksums.Digest()
	note.Remove()
	require.NoError(t, disk.Warm(t.Context(), note, files))
	for _, text := range []string{"", `{"` + digest + `":"//`, `{"` + digest + `":""}`} {
		note.Remove()
		require.NoError(t, note.Write([]byte(text)))
		require.NoError(t, disk.Warm(t.Context(), note, files))
	}
	require.Zero(t, d.Cache.Size())
}

func TestWarmingTakesThePlaceOfWhatOpeningRead(t *testing.T) {
	const cached = 120
	f, note := noted(t, disktest.New().Disk(1000))
	f, d := f.restarted(t, cached)
	f.misses(t, 30, 30+cached)
	require.NoError(t, disk.Warm(t.Context(), d.Path(note.Name), []*disk.File{f.File}))
	require.Zero(t, f.misses(t, 10, 20)+f.misses(t, 25, 26)+f.misses(t, 200, warmPages))
}
