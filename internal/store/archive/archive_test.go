package archive_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

const fixtureName = "_log.example_00000000000000ab_closed_40.42.aaaaaaaaaaaaaaaa"

func example() []log.Entry {
	first := log.Position{Epoch: 40, Hash: [32]byte{1}}.Next([]byte("first"))
	return []log.Entry{first, first.Next([]byte("second"))}
}

func stored(t *testing.T, data []byte) (*wire.LogTail, error) {
	store := memstore.New()
	store.Plant(fixtureName, data)
	listing, err := archive.List(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, archive.Listing{{Name: fixtureName, Cluster: "example", Writer: 0xab, Kind: "closed", After: 40, Last: 42}}, listing)
	return archive.Read(t.Context(), store, listing[0])
}

func TestStoredFixtureOpensAndEveryByteIsChecked(t *testing.T) {
	data, err := os.ReadFile("testdata/v1.tail")
	require.NoError(t, err)
	tail, err := stored(t, data)
	require.NoError(t, err)
	require.Equal(t, example(), archive.Entries(tail))
	for i := range data {
		flipped := slices.Clone(data)
		flipped[i] ^= 1
		for _, bad := range [][]byte{flipped, data[:i]} {
			_, err := stored(t, bad)
			require.ErrorIs(t, err, frame.ErrDamaged)
		}
	}
}

func TestOnlyASeedLetsAnEmptyLogStartOnAUsedStore(t *testing.T) {
	store := memstore.New()
	store.Plant("notes.txt", nil)
	seed, err := archive.ForEmptyLog(t.Context(), store)
	require.NoError(t, err, "other people's objects don't count")
	require.Nil(t, seed)

	_, err = store.Put(t.Context(), "example", "bundle", 1, nil)
	require.NoError(t, err)
	_, err = archive.ForEmptyLog(t.Context(), store)
	require.ErrorIs(t, err, archive.ErrUsed)

	cluster := &wire.Cluster{Id: "example"}
	require.NoError(t, archive.WriteTwice(t.Context(), store, archive.Seed, 1, archive.NewTail(cluster, example()[:1])))
	store.Plant(store.Names()[0], []byte("damaged"))
	seed, err = archive.ForEmptyLog(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, example()[:1], archive.Entries(seed))

	_, err = archive.Write(t.Context(), store, archive.Open, 2, archive.NewTail(cluster, example()))
	require.NoError(t, err)
	_, err = archive.ForEmptyLog(t.Context(), store)
	require.ErrorIs(t, err, archive.ErrUsed, "a seed is good for one start")
}

func TestALaterVersionIsNotDamage(t *testing.T) {
	_, err := stored(t, frame.Seal([]byte("SPURLOG\xff"), 0))
	require.ErrorIs(t, err, release.ErrTooNew)
	require.NotErrorIs(t, err, frame.ErrDamaged)
}

func TestASingleRunEndsTheReceiptsOfItsDestinationAndOfNone(t *testing.T) {
	store, near, far := memstore.New(), objstore.AttachDir("/near"), objstore.AttachDir("/far")
	require.NoError(t, archive.WriteFollowerReceipt(t.Context(), store, "c", time.Unix(1, 0), near))
	require.NoError(t, archive.WriteFollowerReceipt(t.Context(), store, "c", time.Unix(2, 0), far))
	require.NoError(t, archive.WriteOrphanReceipt(t.Context(), store, "c", time.Unix(3, 0)))
	require.NoError(t, archive.EndFollowerReceipts(t.Context(), store, "c", near))
	left, err := archive.ListReceipts(t.Context(), store, "c")
	require.NoError(t, err)
	require.Len(t, left, 1)
	require.Equal(t, time.Unix(2, 0), left[0].AsOf)
}
