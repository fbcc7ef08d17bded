package tree_test

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// meteredStore counts the work that a tree causes.
type meteredStore struct {
	*memstore.Store
	gets, bytes atomic.Int64
}

func (m *meteredStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	m.gets.Add(1)
	m.bytes.Add(length)
	return m.Store.Get(ctx, name, offset, length)
}

func (m *meteredStore) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	m.bytes.Add(int64(len(data)))
	return m.Store.Put(ctx, cluster, kind, begun, data)
}

// repo is one tree as it changes.
type repo struct {
	testing.TB
	objects *meteredStore
	store   *tree.Store
	runs    []*wire.Run
}

func newRepo(t testing.TB) *repo {
	r := &repo{TB: t, objects: &meteredStore{Store: memstore.New()}}
	r.restart()
	return r
}

// restart empties the cache, and the meters.
func (r *repo) restart() {
	r.store = tree.NewStore(r.objects, 16<<20)
	r.objects.gets.Store(0)
	r.objects.bytes.Store(0)
}

func (r *repo) tree() tree.Tree { return r.store.Open(r.runs) }

func (r *repo) apply(entries iter.Seq[tree.Entry]) {
	var changes tree.Changes
	for entry := range entries {
		if err := changes.Add(entry); err != nil {
			r.Fatal(err)
		}
	}
	var runs []*tree.Encoded
	kept, err := r.tree().Apply(r.Context(), &changes, func(run *tree.Encoded) error {
		runs = append(runs, run)
		return nil
	})
	require.NoError(r, err)
	r.runs = kept
	if len(runs) > 0 {
		written, err := r.store.Write(r.Context(), "c", 1, runs)
		require.NoError(r, err)
		r.runs = append(r.runs, written...)
	}
}

func (r *repo) scan() (files []tree.Entry, err error) {
	for entry, err := range r.tree().Scan(r.Context()) {
		if err != nil {
			return nil, err
		}
		files = append(files, entry)
	}
	return files, nil
}

func randomFile(random *rand.Rand, path string) tree.Entry {
	entry := tree.Entry{Path: []byte(path)}
	for i := range entry.Blob {
		entry.Blob[i] = byte(random.Uint32())
	}
	return entry
}

// numbered yields n files in no order, 100 to a folder.
func numbered(n int) iter.Seq[tree.Entry] {
	random := rand.New(rand.NewPCG(1, 1))
	return func(yield func(tree.Entry) bool) {
		for _, i := range random.Perm(n) {
			if !yield(randomFile(random, numberedPath(i))) {
				return
			}
		}
	}
}

func numberedPath(i int) string { return fmt.Sprintf("src/%d/%d/file%d.go", i/10_000, i/100, i) }

func TestRandomChangesAgreeWithAMap(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, r, model := rand.New(rand.NewPCG(seed, 0)), newRepo(t), map[string]tree.Entry{}
			// These sort on both sides of "/", and make files and folders of one name.
			part := func() string { return []string{"a", "a.", "a0", "b\xff"}[random.IntN(4)] + "xxxxxxx"[:random.IntN(8)] }
			path := func() string {
				return []string{"", part() + "/", part() + "/" + part() + "/"}[min(random.IntN(20), 2)] + part()
			}
			deepest := 0
			for step := range 30 {
				changes, size := map[string]tree.Entry{}, []int{1, 30, 2000, 2500}[random.IntN(4)]
				if step == 3 {
					size = 40_000
				}
				for range size {
					entry := randomFile(random, path())
					entry.Oversized = random.IntN(9) == 0
					if random.IntN(4) == 0 {
						entry = tree.Entry{Path: entry.Path, Deleted: true}
					}
					changes[string(entry.Path)] = entry
				}
				r.apply(maps.Values(changes))
				maps.Copy(model, changes)
				maps.DeleteFunc(model, func(_ string, e tree.Entry) bool { return e.Deleted })
				deepest = max(deepest, len(r.runs))
				if random.IntN(2) == 0 {
					r.restart()
				}
				for range 30 {
					path := path()
					got, found, err := r.tree().Get(t.Context(), []byte(path))
					require.NoError(t, err)
					require.Equal(t, model[path].Path != nil, found)
					if found {
						require.Equal(t, model[path], got)
					}
				}
				if step%5 == 4 {
					requireHolds(r, model, "", part(), part()+"/"+part())
				}
			}
			require.GreaterOrEqual(t, deepest, 3, "the history must exercise a stack")
		})
	}
}

func requireHolds(r *repo, model map[string]tree.Entry, folders ...string) {
	paths := slices.Sorted(maps.Keys(model))
	files, err := r.scan()
	require.NoError(r, err)
	require.True(r, slices.EqualFunc(paths, files, func(path string, got tree.Entry) bool {
		return path == string(got.Path) && got.Blob == model[path].Blob && got.Oversized == model[path].Oversized
	}), "a scan differs from the model")
	for _, folder := range folders {
		var want, got []string
		for _, path := range paths {
			if rest, ok := strings.CutPrefix(path, strings.TrimPrefix(folder+"/", "/")); ok {
				want = append(want, strings.SplitAfter(rest, "/")[0])
			}
		}
		children, _, err := r.tree().List(r.Context(), []byte(folder), nil, 1000)
		require.NoError(r, err)
		for _, child := range children {
			got = append(got, string(child.Name)+map[bool]string{true: "/"}[child.Folder])
		}
		require.Equal(r, slices.Compact(want), got, "folder %q", folder)
	}
}

func TestSmallTreeIsOneRunAndOneRead(t *testing.T) {
	r, random := newRepo(t), rand.New(rand.NewPCG(2, 2))
	r.apply(numbered(1000))
	r.restart()
	for i := range 20 {
		r.apply(slices.Values([]tree.Entry{randomFile(random, numberedPath(i))}))
		require.Len(t, r.runs, 1)
	}
	require.EqualValues(t, 1, r.objects.gets.Load(), "what was written is read from the cache")
}

// peer is another gateway, whose answers may be tampered with.
type peer struct {
	wire.TreesServer
	tamper func([]byte) ([]byte, error)
}

func (p peer) ReadRun(ctx context.Context, ref *wire.Run, _ ...grpc.CallOption) (*wire.RunBytes, error) {
	run, _ := p.TreesServer.ReadRun(ctx, ref)
	data, err := p.tamper(slices.Clone(run.Data))
	return &wire.RunBytes{Data: data}, err
}

func TestAnotherGatewayAsksTheWriterBeforeTheStore(t *testing.T) {
	r := newRepo(t)
	writer := r.store.Share("writer", nil)
	r.apply(slices.Values(sample()))
	for name, tamper := range map[string]func([]byte) ([]byte, error){
		"right":   func(data []byte) ([]byte, error) { return data, nil },
		"evicted": func([]byte) ([]byte, error) { return nil, nil },
		"down":    func([]byte) ([]byte, error) { return nil, context.DeadlineExceeded },
		"cut":     func(data []byte) ([]byte, error) { return data[1:], nil },
		"damaged": func(data []byte) ([]byte, error) { data[9]++; return data, nil },
	} {
		r.restart()
		r.store.Share("reader", func(address string) wire.TreesClient {
			require.Equal(t, "writer", address)
			return peer{writer, tamper}
		})
		files, err := r.scan()
		require.NoError(t, err, name)
		require.Equal(t, sample(), files, name)
		require.Equal(t, name == "right", r.objects.gets.Load() == 0, name)
	}
}

func TestLargeTreeStaysCheap(t *testing.T) {
	tier.Integration(t)
	const files = 900_000 // Enough for Changes to spill, and for a merge to write two runs.
	r, random := newRepo(t), rand.New(rand.NewPCG(3, 3))
	r.apply(numbered(files))
	require.Len(t, r.runs, 2)
	require.Equal(t, files, r.tree().Entries())

	r.restart()
	changed := randomFile(random, numberedPath(1234))
	_, found, err := r.tree().Get(t.Context(), changed.Path)
	require.NoError(t, err)
	require.True(t, found)
	r.apply(slices.Values([]tree.Entry{changed}))
	require.LessOrEqual(t, r.objects.gets.Load(), int64(4), "an index and a block of each run")
	require.Less(t, r.objects.bytes.Load(), int64(100<<10))

	r.restart()
	children, _, err := r.tree().List(t.Context(), []byte("src"), nil, 1000)
	require.NoError(t, err)
	require.Len(t, children, files/10_000)
	require.Less(t, r.objects.gets.Load(), int64(100), "about one block for each child")

	r.restart()
	all, err := r.scan()
	require.NoError(t, err)
	require.Equal(t, files, len(all))
	require.True(t, slices.IsSortedFunc(all, func(a, b tree.Entry) int { return slices.Compare(a.Path, b.Path) }))
	require.Less(t, r.objects.gets.Load(), int64(12), "a scan reads ahead")
}

func TestChangesFindsAPathGivenTwice(t *testing.T) {
	for _, between := range []int{0, 150_000} { // In one batch, and across a spill.
		var changes tree.Changes
		twice := tree.Entry{Path: []byte("src/twice")}
		require.NoError(t, changes.Add(twice))
		for entry := range numbered(between) {
			require.NoError(t, changes.Add(entry))
		}
		require.NoError(t, changes.Add(twice))
		var last error
		for _, last = range changes.Sorted(t.Context()) { //nolint:revive // Only the end matters.
		}
		require.Equal(t, &tree.DuplicateError{Path: twice.Path}, last)
	}
}

// sample is what testdata/v1.run holds, over two blocks.
func sample() []tree.Entry {
	files := []tree.Entry{{Path: []byte("big\xff"), Blob: blob.Oversized([]byte("big\xff")), Oversized: true}}
	for i := range 40 {
		id, _ := blob.Hash([]byte{byte(i)})
		files = append(files, tree.Entry{Path: fmt.Appendf(nil, "%s/%02d", strings.Repeat("d", 2000), i), Blob: id})
	}
	return files
}

func TestOpensTheStoredFixtureWhereverItLies(t *testing.T) {
	data, err := os.ReadFile("testdata/v1.run")
	require.NoError(t, err)
	r := newRepo(t)
	r.objects.Plant("moved", slices.Concat([]byte("before"), data, []byte("after")))
	r.runs = []*wire.Run{{Object: "moved", Offset: 6, Length: uint64(len(data)), IndexLength: 48}}
	files, err := r.scan()
	require.NoError(t, err)
	require.Equal(t, sample(), files)
}

func TestOpensTheStoredVersion2(t *testing.T) {
	data, err := os.ReadFile("testdata/v2.run")
	require.NoError(t, err)
	r := newRepo(t)
	r.objects.Plant("stored", data)
	r.runs = []*wire.Run{{Object: "stored", Length: uint64(len(data)), IndexLength: 48, Salt: 3324713555}}
	files, err := r.scan()
	require.NoError(t, err)
	want := sample()
	want[0].Attributes, want[1].Attributes = 2, 1
	require.Equal(t, want, files)
}

func TestAnotherRunInARunsPlaceIsDamage(t *testing.T) {
	older, r := newRepo(t), newRepo(t)
	files := sample()
	older.apply(slices.Values(files))
	files[1].Blob[0]++
	r.apply(slices.Values(files))
	stale, err := older.objects.Get(t.Context(), older.runs[0].Object, 0, -1)
	require.NoError(t, err)
	require.Len(t, stale, int(r.runs[0].Length))
	r.objects.Plant(r.runs[0].Object, stale)
	r.restart()
	_, err = r.scan()
	require.ErrorIs(t, err, frame.ErrDamaged)
	_, err = tree.CheckRun(r.runs[0], stale)
	require.ErrorIs(t, err, frame.ErrDamaged)
}

func TestAttributesAreKept(t *testing.T) {
	files := sample()
	for i := 0; i < len(files); i += 3 {
		files[i].Attributes = linguist.Attributes(i+1)<<30 | 1
	}
	r := newRepo(t)
	r.apply(slices.Values(files))
	r.restart()
	stored, err := r.scan()
	require.NoError(t, err)
	require.Equal(t, files, stored)
}

func TestDamageIsAnErrorAndIsNotCached(t *testing.T) {
	r := newRepo(t)
	r.apply(slices.Values(sample()))
	name := r.runs[0].Object
	data, err := r.objects.Store.Get(t.Context(), name, 0, -1)
	require.NoError(t, err)
	r.restart()
	for i := range data {
		data[i] ^= 4
		r.objects.Plant(name, data)
		_, err := r.scan()
		require.ErrorIs(t, err, frame.ErrDamaged, "byte %d", i)
		data[i] ^= 4
	}
	require.NoError(t, r.objects.Delete(t.Context(), name))
	_, _, err = r.tree().Get(t.Context(), []byte("x"))
	require.ErrorIs(t, err, objstore.ErrNotFound, "a lost run is never taken as empty")
	r.objects.Plant(name, data)
	files, err := r.scan()
	require.NoError(t, err)
	require.Equal(t, sample(), files)
}

// BenchmarkChangeOneFile looks a path up, then stores the tree with that file changed.
func BenchmarkChangeOneFile(b *testing.B) {
	for _, files := range []int{30, 300, 3000, 200_000, 2_000_000} {
		b.Run(fmt.Sprint(files), func(b *testing.B) {
			r, random := newRepo(b), rand.New(rand.NewPCG(4, 4))
			r.apply(numbered(files))
			r.objects.bytes.Store(0)
			for b.Loop() {
				changed := randomFile(random, numberedPath(random.IntN(files)))
				_, _, err := r.tree().Get(b.Context(), changed.Path)
				require.NoError(b, err)
				r.apply(slices.Values([]tree.Entry{changed}))
			}
			b.ReportMetric(float64(r.objects.bytes.Load())/float64(b.N), "store-B/op")
			b.ReportMetric(float64(r.objects.gets.Load())/float64(b.N), "gets/op")
		})
	}
}

// datedSample is what testdata/v3.run holds.
func datedSample() []tree.Entry {
	files := sample()
	files[0].Date, files[1].Date, files[1].Attributes, files[40].Date = 1, 1740830400, 2, math.MaxUint32
	return files
}

func TestOpensTheStoredVersion3(t *testing.T) {
	data, err := os.ReadFile("testdata/v3.run")
	require.NoError(t, err)
	r := newRepo(t)
	r.objects.Plant("stored", data)
	r.runs = []*wire.Run{{Object: "stored", Length: uint64(len(data)), IndexLength: 48, Salt: 1980646569}}
	files, err := r.scan()
	require.NoError(t, err)
	require.Equal(t, datedSample(), files)
}

func TestOnlyARunWithADateIsOfVersion3(t *testing.T) {
	for magic, files := range map[string][]tree.Entry{"SPURRUN\x02": sample(), "SPURRUN\x03": datedSample()} {
		r := newRepo(t)
		r.apply(slices.Values(files))
		data, err := r.objects.Get(t.Context(), r.runs[0].Object, 0, -1)
		require.NoError(t, err)
		require.Contains(t, string(data), magic)
		r.restart()
		stored, err := r.scan()
		require.NoError(t, err)
		require.Equal(t, files, stored)
	}
}
