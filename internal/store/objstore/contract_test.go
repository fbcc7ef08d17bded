package objstore_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

func TestContract(t *testing.T) {
	tier.Integration(t)
	stores := map[string]func(*testing.T) objstore.Store{
		"memory": func(*testing.T) objstore.Store { return memstore.New() },
		"folder": func(t *testing.T) objstore.Store { return openDir(t, t.TempDir()) },
		"fakeS3": func(t *testing.T) objstore.Store { return newFakeS3(t, 3).store },
		"realS3": func(t *testing.T) objstore.Store { return openRealS3(t) },
	}
	rules := map[string]func(*testing.T, objstore.Store, string){
		"ranges": testRanges, "absent": testAbsent, "large": testLarge, "list": testList, "refusals": testRefusals,
		"archive": testArchive, "stamps": testStamps,
	}
	for name, open := range stores {
		for rule, test := range rules {
			t.Run(name+"/"+rule, func(t *testing.T) {
				// The listing's thousand synced writes would keep a real server from answering the others in time.
				if name != "realS3" {
					t.Parallel()
				}
				test(t, open(t), rand.Text()) // A real bucket is shared, so each test has its own cluster id.
			})
		}
	}
}

func openDir(t *testing.T, path string) objstore.Store {
	store, err := objstore.OpenDir(path)
	require.NoError(t, err)
	return store
}

func openRealS3(t testing.TB) objstore.Store {
	if os.Getenv("SPUR_TEST_S3_ENDPOINTS") == "" {
		tier.Lacks(t, "an S3 server, which .ci/with-garage starts")
	}
	store, err := objstore.OpenS3(objstore.S3Config{
		Endpoints: strings.Split(os.Getenv("SPUR_TEST_S3_ENDPOINTS"), ","), Bucket: os.Getenv("SPUR_TEST_S3_BUCKET"), Region: "us-east-1",
		AccessKey: os.Getenv("SPUR_TEST_S3_ACCESS_KEY"), SecretKey: os.Getenv("SPUR_TEST_S3_SECRET_KEY"),
	})
	require.NoError(t, err)
	return store
}

func put(t testing.TB, store objstore.Store, cluster string, data []byte) string {
	name, err := store.Put(t.Context(), cluster, "test", 7, data)
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(name, cluster+".test.7."), name)
	return name
}

// archiveOnce is for a test that counts objects. A Put that is slow is made again under another name, and leaves two.
func archiveOnce(t testing.TB, store objstore.Store, data []byte) string {
	name := objstore.NewName(objstore.Archive, "test", 7)
	require.NoError(t, store.PutAs(t.Context(), name, data))
	return name
}

func testRanges(t *testing.T, store objstore.Store, cluster string) {
	for _, content := range []string{"", "abc"} {
		data := []byte(content)
		name := put(t, store, cluster, data)
		clear(data)
		size := int64(len(content))
		for offset := int64(-1); offset <= size+1; offset++ {
			for length := int64(-2); length <= size+1; length++ {
				end := offset + length
				if length == -1 {
					end = size
				}
				got, err := store.Get(t.Context(), name, offset, length)
				if offset < 0 || end < offset || end > size {
					require.ErrorIs(t, err, objstore.ErrRange, "%d at %d of %q", length, offset, content)
					continue
				}
				require.NoError(t, err, "%d at %d of %q", length, offset, content)
				require.Equal(t, content[offset:end], string(got))
			}
		}
	}
}

func testAbsent(t *testing.T, store objstore.Store, cluster string) {
	name := put(t, store, cluster, []byte("x"))
	require.NoError(t, store.Delete(t.Context(), name))
	require.NoError(t, store.Delete(t.Context(), name))
	for _, length := range []int64{-1, 0, 1} {
		_, err := store.Get(t.Context(), name, 0, length)
		require.ErrorIs(t, err, objstore.ErrNotFound)
	}
}

func testStamps(t *testing.T, store objstore.Store, cluster string) {
	stampOf := func(name string) int64 {
		stamp, err := store.Stamp(t.Context(), name)
		require.NoError(t, err)
		return stamp
	}
	name := put(t, store, cluster, []byte("x"))
	first := stampOf(name)
	time.Sleep(1100 * time.Millisecond) // S3 counts seconds.
	require.Equal(t, first, stampOf(name))

	require.NoError(t, store.Delete(t.Context(), name))
	_, err := store.Stamp(t.Context(), name)
	require.ErrorIs(t, err, objstore.ErrNotFound)
	require.NoError(t, store.PutAs(t.Context(), name, []byte("x")))
	require.NotEqual(t, first, stampOf(name))
}

func testLarge(t *testing.T, store objstore.Store, cluster string) {
	data := make([]byte, 20<<20)
	_, _ = mathrand.NewChaCha8([32]byte{}).Read(data)
	name := put(t, store, cluster, data)
	for _, offset := range []int64{0, 5<<20 + 1} {
		got, err := store.Get(t.Context(), name, offset, -1)
		require.NoError(t, err)
		require.True(t, string(data[offset:]) == string(got), "other bytes from offset %d", offset)
	}
}

// testList deletes as it goes, as garbage collection does, over more than one page of S3's.
func testList(t *testing.T, store objstore.Store, cluster string) {
	stored := make([]string, 1100)
	var calls errgroup.Group
	calls.SetLimit(32)
	for i := range stored {
		calls.Go(func() (err error) {
			stored[i], err = store.Put(t.Context(), cluster, "test", uint64(i), []byte("x"))
			return err
		})
	}
	require.NoError(t, calls.Wait())

	enough := errors.New("enough")
	require.ErrorIs(t, store.List(t.Context(), func(string) error { return enough }), enough)

	listed := map[string]int{}
	require.NoError(t, store.List(t.Context(), func(name string) error {
		if strings.HasPrefix(name, cluster) {
			listed[name]++
			calls.Go(func() error { return store.Delete(t.Context(), name) })
		}
		return nil
	}))
	require.NoError(t, calls.Wait())
	for _, name := range stored { // A slow Put may have left a second copy, so there may be more.
		require.Equal(t, 1, listed[name], name)
	}

	// An object that Put returned can't be read once it is deleted, though it may linger in a listing.
	for _, name := range stored {
		_, err := store.Get(t.Context(), name, 0, -1)
		require.ErrorIs(t, err, objstore.ErrNotFound, name)
	}
	// It leaves with no second Delete. A Put's other copies may need one, as the collector's next sweep gives them.
	harness.Eventually(t, "the listing to be empty", func(ctx context.Context) error {
		var left []string
		err := store.List(ctx, func(name string) error {
			if !strings.HasPrefix(name, cluster) {
				return nil
			}
			left = append(left, name)
			if !slices.Contains(stored, name) {
				return store.Delete(ctx, name)
			}
			_, err := store.Get(t.Context(), name, 0, -1)
			require.ErrorIs(t, err, objstore.ErrNotFound, name)
			return nil
		})
		if err == nil && len(left) > 0 {
			return fmt.Errorf("still listed: %v", left)
		}
		return err
	})
}

func testArchive(t *testing.T, store objstore.Store, cluster string) {
	put(t, store, cluster, []byte("not in the archive"))
	copied := objstore.NewName(objstore.Archive, cluster, 7)
	require.NoError(t, store.PutAs(t.Context(), copied, []byte("x")))
	var listed []string
	require.NoError(t, store.ListArchive(t.Context(), func(name string) error {
		if strings.Contains(name, cluster) {
			listed = append(listed, name)
		}
		return nil
	}))
	require.Equal(t, []string{copied}, listed)
	data, err := store.Get(t.Context(), copied, 0, -1)
	require.NoError(t, err)
	require.Equal(t, "x", string(data))
}

func testRefusals(t *testing.T, store objstore.Store, cluster string) {
	for _, name := range []string{"", ".", "..", "../x", "a/b", "a b", "a\n", strings.Repeat("a", 201)} {
		_, err := store.Put(t.Context(), name+"/", "test", 1, nil)
		require.ErrorContains(t, err, "invalid object name")
		_, err = store.Get(t.Context(), name, 0, -1)
		require.Error(t, err)
	}
	_, err := store.Put(t.Context(), cluster, "test", 1, make([]byte, objstore.MaxObject+1))
	require.ErrorContains(t, err, "over the limit")

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = store.Put(ended, cluster, "test", 1, nil)
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, store.List(ended, func(string) error { return nil }), context.Canceled)
	_, err = store.Get(ended, "object", 0, -1)
	require.ErrorIs(t, err, context.Canceled)
}

func TestNames(t *testing.T) {
	name := objstore.NewName("c-1", "bundle", 42)
	require.NotEqual(t, name, objstore.NewName("c-1", "bundle", 42))
	cluster, kind, begun, ok := objstore.ParseName(name)
	require.Equal(t, []any{"c-1", "bundle", uint64(42), true}, []any{cluster, kind, begun, ok})
	for _, foreign := range []string{"", "notes.txt", "backup.tar.1.gz", "c.k.x.aaaaaaaaaaaaaaaa", name + ".old"} {
		_, _, _, ok := objstore.ParseName(foreign)
		require.False(t, ok, foreign)
	}
}
