package shard

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// twinOf has w ask another replica, whose process is the older one or not. spoil may change or refuse each piece. It returns the count of bytes sent.
func (w *world) twinOf(other *world, otherIsOlder bool, spoil func(*wire.RebuiltPiece) error) (sent *int) {
	sent = new(int)
	twin := func(_ context.Context, req *wire.RebuiltRequest, take func(*wire.RebuiltPiece) error) error {
		if otherIsOlder {
			req.Started++
		}
		return other.shards[0].Upgrade.SendRebuilt(w.t.Context(), req, func(piece *wire.RebuiltPiece) error {
			*sent += len(piece.Data)
			return errors.Join(spoil(piece), take(piece))
		})
	}
	w.shards[0].Upgrade.SetTwins(func(context.Context) []Twin { return []Twin{twin} })
	return sent
}

func unspoilt(*wire.RebuiltPiece) error { return nil }

func outdatedWorld(t *testing.T) *world {
	w := version5World(t)
	w.openStored("testdata/v6-definitions")
	return w
}

// keys returns the keys of the hits of some queries.
func (w *world) keys() map[string][]string {
	found := map[string][]string{}
	for _, source := range []string{
		"Batch", "symbol:Batch", "symbol:Store.Batch", "uses:Batch", "Till", "symbol:Till.open", "uses:Drawer", "symbol:/Drawer./",
		"signUp OR row", "NOT symbol:row path:.py", "symbol:/./",
	} {
		resp := w.search(all(w.now(source)), admin)
		require.NotEmpty(w.t, resp.Answered, source)
		for _, hit := range resp.Hits {
			found[source] = append(found[source], string(hit.Key))
		}
	}
	return found
}

func requireUpgradedLike(w *world, other *world) {
	require.Zero(w.t, w.shards[0].Stats().OutdatedBytes)
	require.Equal(w.t, other.keys(), w.keys())
	require.NoError(w.t, w.shards[0].Folder.saveNow())
	files, err := filepath.Glob(filepath.Join(w.shards[0].Folder.dir.Name, "*"+segmentExt))
	require.NoError(w.t, err)
	require.Len(w.t, files, w.shards[0].Stats().Segments, "no download is left behind")
}

func TestAReplicaWaitsForItsOlderTwinAndTakesItsSegments(t *testing.T) {
	older, younger := outdatedWorld(t), outdatedWorld(t)
	toOlder, toYounger := older.twinOf(younger, false, unspoilt), younger.twinOf(older, true, unspoilt)
	require.NoError(t, maintainNow(t.Context(), younger.shards[0]))
	require.NotZero(t, younger.shards[0].Stats().OutdatedBytes)

	older.settle(older.shards[0])
	younger.settle(younger.shards[0])
	requireUpgradedLike(younger, older)
	require.Zero(t, *toOlder)
	require.Positive(t, *toYounger)
}

func TestATwinThatFailsIsNotWaitedFor(t *testing.T) {
	older, younger := outdatedWorld(t), outdatedWorld(t)
	younger.twinOf(older, true, unspoilt)
	older.shards[0].Upgrade.failing.Store(true)
	younger.settle(younger.shards[0])
	require.Zero(t, younger.shards[0].Stats().OutdatedBytes)
}

func TestABadDownloadIsIndexedFromTheReplicasOwnText(t *testing.T) {
	done := outdatedWorld(t)
	done.settle(done.shards[0])
	for name, spoil := range map[string]func(*wire.RebuiltPiece) error{
		"cut off":    func(piece *wire.RebuiltPiece) error { piece.EndsFile = false; return errors.New("the twin has gone") },
		"too short":  func(piece *wire.RebuiltPiece) error { piece.Data = piece.Data[:len(piece.Data)/2]; return nil },
		"bad footer": func(piece *wire.RebuiltPiece) error { piece.Data[len(piece.Data)-9]++; return nil },
	} {
		t.Run(name, func(t *testing.T) {
			w := outdatedWorld(t)
			sent := w.twinOf(done, true, spoil)
			w.settle(w.shards[0])
			require.Positive(t, *sent)
			requireUpgradedLike(w, done)
		})
	}
}
