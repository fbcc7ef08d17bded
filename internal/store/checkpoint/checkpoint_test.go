package checkpoint

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

// folder is a source of checkpoints. want holds a hash of each file.
type folder struct {
	t        *testing.T
	dir      string
	want     map[string]uint64
	random   *rand.ChaCha8
	store    *memstore.Store
	uploader Uploader
}

func newFolder(t *testing.T, sizes map[string]int) *folder {
	f := &folder{t: t, dir: t.TempDir(), want: map[string]uint64{}, random: rand.NewChaCha8([32]byte{}), store: memstore.New()}
	f.uploader.Store = f.store
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		f.write(name, sizes[name])
	}
	return f
}

func (f *folder) write(name string, size int) {
	data, path := make([]byte, size), filepath.Join(f.dir, name)
	_, _ = f.random.Read(data)
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(f.t, os.WriteFile(path, data, 0o600))
	f.want[name] = xxhash.Sum64(data)
}

func (f *folder) upload(begun uint64, parent *wire.Checkpoint) *wire.Checkpoint {
	checkpoint, err := f.uploader.Upload(f.t.Context(), "cluster", begun, 7, f.dir, slices.Sorted(maps.Keys(f.want)), parent)
	require.NoError(f.t, err)
	return checkpoint
}

func restore(t *testing.T, store objstore.Store, checkpoint *wire.Checkpoint) map[string]uint64 {
	dir, got := filepath.Join(t.TempDir(), "new", "restored"), map[string]uint64{}
	require.NoError(t, Download(t.Context(), store, checkpoint, dir))
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(dir, name))
		got[name] = xxhash.Sum64(data)
		return err
	}))
	return got
}

func TestFilesOfEverySizeComeBack(t *testing.T) {
	f := newFolder(t, map[string]int{"empty": 0, "in/a/folder": 1, "small": 1000, "one part": partSize, "three parts": 2*partSize + 1})
	checkpoint := f.upload(1, nil)
	require.EqualValues(t, 7, checkpoint.Epoch)
	require.Equal(t, f.want, restore(t, f.store, checkpoint))
}

func TestOnlyUnchangedFilesKeepTheirParts(t *testing.T) {
	const large = 2 * rememberFrom
	for _, restarted := range []bool{false, true} {
		f := newFolder(t, map[string]int{"kept": large, "manifest": 100, "rewritten": large, "replaced": large, "grown": large, "dropped": large})
		parent := f.upload(1, nil)
		f.write("manifest", 100)
		f.write("rewritten", large)
		f.write("grown", large+1)
		f.write("added", large)
		delete(f.want, "dropped")
		// Another file under the same name, with the same size and time.
		replaced := filepath.Join(f.dir, "replaced")
		info, err := os.Stat(replaced)
		require.NoError(t, err)
		require.NoError(t, os.Rename(replaced, replaced+".old"))
		f.write("replaced", large)
		require.NoError(t, os.Chtimes(replaced, info.ModTime(), info.ModTime()))
		if restarted {
			f.uploader = Uploader{Store: f.store}
		}

		child := f.upload(2, parent)
		require.Equal(t, parent.Id, child.Parent)
		require.Equal(t, f.want, restore(t, f.store, child))
		for _, file := range child.Files {
			_, _, begun, _ := objstore.ParseName(file.Parts[0])
			require.Equal(t, file.Name == "kept", begun == 1, file.Name)
		}
	}
}

// An uploader's earlier checkpoint may never have been committed, and its objects collected.
func TestNothingIsReusedButTheParents(t *testing.T) {
	f := newFolder(t, map[string]int{"segment": 2 * rememberFrom})
	f.upload(1, nil)
	for _, name := range f.store.Names() {
		require.NoError(t, f.store.Delete(t.Context(), name))
	}
	require.Equal(t, f.want, restore(t, f.store, f.upload(2, &wire.Checkpoint{Id: "another replica's"})))
}

type fullStore struct{ objstore.Store }

var errFull = errors.New("no space")

func (fullStore) Put(context.Context, string, string, uint64, []byte) (string, error) {
	return "", errFull
}

func TestUploadFailsWithTheStoreOrTheFile(t *testing.T) {
	f := newFolder(t, map[string]int{"file": 10})
	uploader := Uploader{Store: fullStore{}}
	_, err := uploader.Upload(t.Context(), "cluster", 1, 1, f.dir, []string{"file"}, nil)
	require.ErrorIs(t, err, errFull)
	_, err = uploader.Upload(t.Context(), "cluster", 1, 1, f.dir, []string{"absent"}, nil)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestAFailedDownloadLeavesNothing(t *testing.T) {
	const size = 2 * rememberFrom
	replace := func(data []byte) func(*folder, *wire.CheckpointFile) {
		return func(f *folder, file *wire.CheckpointFile) {
			f.store.Plant(file.Parts[0], data)
		}
	}
	for name, c := range map[string]struct {
		spoil func(*folder, *wire.CheckpointFile)
		want  error
	}{
		"other bytes":    {replace(make([]byte, size)), ErrDamaged},
		"cut short":      {replace(make([]byte, 1)), ErrDamaged},
		"no such object": {func(_ *folder, file *wire.CheckpointFile) { file.Parts[0] += "x" }, objstore.ErrNotFound},
		"no parts":       {func(_ *folder, file *wire.CheckpointFile) { file.Parts = nil }, ErrDamaged},
		"name leads out": {func(_ *folder, file *wire.CheckpointFile) { file.Name = "../outside" }, ErrDamaged},
	} {
		t.Run(name, func(t *testing.T) {
			f, parent := newFolder(t, map[string]int{"good": 10, "spoilt": size}), t.TempDir()
			checkpoint := f.upload(1, nil)
			c.spoil(f, checkpoint.Files[1])
			require.ErrorIs(t, Download(t.Context(), f.store, checkpoint, filepath.Join(parent, "restored")), c.want)
			left, err := os.ReadDir(parent)
			require.NoError(t, err)
			require.Empty(t, left)
		})
	}
}

func TestDownloadClearsItsOwnLeftoversAndNothingElse(t *testing.T) {
	f := newFolder(t, map[string]int{"file": 10})
	checkpoint := f.upload(1, nil)
	require.Error(t, Download(t.Context(), f.store, checkpoint, f.dir))
	require.FileExists(t, filepath.Join(f.dir, "file"))

	dir := filepath.Join(t.TempDir(), "restored")
	require.NoError(t, os.MkdirAll(filepath.Join(dir+".partial", "leftover"), 0o700))
	require.NoError(t, Download(t.Context(), f.store, checkpoint, dir))
	require.NoDirExists(t, filepath.Join(dir, "leftover"))
}

func (f *folder) flip(name string) {
	data, err := os.ReadFile(filepath.Join(f.dir, name))
	require.NoError(f.t, err)
	data[0] ^= 1
	require.NoError(f.t, os.WriteFile(filepath.Join(f.dir, name), data, 0o600))
}

func TestReplaceJoinsTheGoodFilesOfAFolderAndTheStore(t *testing.T) {
	f := newFolder(t, map[string]int{"a": 10, "b": 10})
	kept := []*wire.Checkpoint{f.upload(1, nil)}
	a, b := kept[0].Files[0].ID(), kept[0].Files[1].ID()
	good, err := f.store.Get(t.Context(), b, 0, -1)
	require.NoError(t, err)
	f.store.Plant(a, make([]byte, 10))
	f.store.Plant(b, nil)
	f.flip("b")

	bad, err := Replace(t.Context(), f.store, kept, []string{f.dir}, f.dir)
	require.ErrorIs(t, err, ErrDamaged)
	require.Equal(t, []string{b}, bad)
	require.FileExists(t, filepath.Join(f.dir, "a"), "the last good copy")

	f.store.Plant(b, good)
	_, err = Replace(t.Context(), f.store, kept, []string{f.dir}, f.dir)
	require.NoError(t, err)
	require.Equal(t, f.want, restore(t, f.store, f.upload(2, nil)))
}

func TestMendFetchesOnlyWhatIsBad(t *testing.T) {
	f := newFolder(t, map[string]int{"flipped": 10, "good": 10, "removed": 10, "unwanted": 10})
	kept := []*wire.Checkpoint{f.upload(1, nil)}
	f.write("newer", 10)
	f.flip("flipped")
	require.NoError(t, errors.Join(os.Remove(filepath.Join(f.dir, "removed")), os.Remove(filepath.Join(f.dir, "unwanted"))))
	delete(f.want, "unwanted")
	mended, err := Mend(t.Context(), f.store, kept, f.dir, func(name string) bool { return name != "unwanted" })
	require.NoError(t, err)
	require.Equal(t, 2, mended)
	require.Equal(t, f.want, restore(t, f.store, f.upload(2, nil)))
}

func TestScrubFindsWhatTheNextUploadMustNotInherit(t *testing.T) {
	f := newFolder(t, map[string]int{"empty": 0, "good": 10, "gone": 10, "second part": partSize + 1})
	parent := f.upload(1, nil)
	require.NoError(t, f.store.Delete(t.Context(), parent.Files[1].Parts[0]))
	last, err := f.store.Get(t.Context(), parent.Files[3].Parts[1], 0, -1)
	require.NoError(t, err)
	f.store.Plant(parent.Files[3].Parts[1], []byte{last[0] ^ 1})

	var bad []string
	require.NoError(t, Scrub(t.Context(), f.store, "cluster", 0,
		func() ([]*wire.Checkpoint, error) { return []*wire.Checkpoint{parent, parent}, nil },
		func(id string) error { bad = append(bad, id); return nil }))
	require.ElementsMatch(t, []string{parent.Files[1].ID(), parent.Files[3].ID()}, bad)
	child := f.upload(2, Without(parent, bad))
	require.Equal(t, f.want, restore(t, f.store, child))
	require.Equal(t, parent.Files[2].Parts, child.Files[2].Parts)
}

// The fixture pins the layout of the folder store too.
func TestStoredFormat(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.CopyFS(root, os.DirFS("testdata/format1/objects")))
	store, err := objstore.OpenDir(root)
	require.NoError(t, err)
	text, err := os.ReadFile("testdata/format1/checkpoint.txtpb")
	require.NoError(t, err)
	var checkpoint wire.Checkpoint
	require.NoError(t, prototext.Unmarshal(text, &checkpoint))
	require.Equal(t, map[string]uint64{
		"empty": xxhash.Sum64String(""), "manifest": xxhash.Sum64String("one segment\n"), "segments/1": xxhash.Sum64String("content\n"),
	}, restore(t, store, &checkpoint))
}

func TestStoredFormatOfAnInvertedPart(t *testing.T) {
	store, sum := memstore.New(), sha256.Sum256([]byte("ab"))
	name, err := Inverting(store).Put(t.Context(), "example", Kind, 40, []byte("ab"))
	require.NoError(t, err)
	require.Regexp(t, `^example\.part1i\.40\.`, name)
	stored, err := store.Get(t.Context(), name, 0, -1)
	require.NoError(t, err)
	require.Equal(t, []byte{0x9e, 0x9d}, stored)

	file := &wire.CheckpointFile{Name: "file", Size: 2, Checksum: sum[:], Parts: []string{name}}
	require.Equal(t, map[string]uint64{"file": xxhash.Sum64String("ab")}, restore(t, store, &wire.Checkpoint{Files: []*wire.CheckpointFile{file}}))
}
