package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/wire"
)

// addOf returns the parts of a slice that adds one file.
func addOf(content string) ([]*wire.Op, []*wire.Blob) {
	id, _ := blob.Hash([]byte(content))
	return []*wire.Op{{Blob: id[:], Path: []byte("file")}}, []*wire.Blob{{Id: id[:], Content: []byte(content)}}
}

// firstStep accepts and publishes a push in the log's first entry.
func firstStep(push *wire.Push) shard.Step {
	return shard.Step{Position: shard.Position{Cluster: "cluster", Epoch: 1}, Accepted: []*wire.Push{push}, Published: []uint64{push.Seq}}
}

// openWith opens a host's folder as a shard with one file, at epoch 1.
func openWith(t *testing.T, h *host, content string) *shard.Shard {
	engine, err := shard.Open(h.dir, h.feed.table)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	push := &wire.Push{Seq: 1, Repo: 1}
	ops, blobs := addOf(content)
	require.NoError(t, engine.Staging.Stage(t.Context(), push, ops, blobs))
	require.NoError(t, engine.Apply(firstStep(push)))
	return engine
}

// newTestHost returns shard 0's, in a process whose table has repository 1 from epoch 1.
func newTestHost(t *testing.T) *host {
	f := newFeed(New(Config{Dir: t.TempDir(), Cores: 1}), access.NewCache("", access.NewTable()), 0)
	f.table.Apply(&wire.Update{Epoch: 1, Access: []*wire.AccessChange{{Repo: 1, Word: uint32(access.Public(1, 0))}}})
	return newHost(t.Context(), f, "cluster", 0)
}

// stageByID has a new replica stage a push that only names some content.
func stageByID(t *testing.T, h *host, content string) (*replica, *wire.Push) {
	named := bundle.NewBuilder(sharding.Even(1))
	ops, _ := addOf(content)
	named.AddOp(ops[0])
	data, ref := named.Encode()
	h.feed.keepSlices([]*wire.StoredSlice{{Object: ref.Object, Data: data[ref.HeaderLength:]}})
	push := &wire.Push{Seq: 1, Repo: 1, Bundles: []*wire.BundleRef{ref}}

	engine, err := shard.Open(h.dir, h.feed.table)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	r := replicaOf(t, h, engine, 0)
	r.mu.Lock()
	r.stage([]*wire.Push{push}, 0)
	r.mu.Unlock()
	r.life.tasks.Wait()
	require.Contains(t, []wire.PushState{wire.PushState_STAGED, wire.PushState_LACKS_CONTENT}, r.report().Pushes[push.Seq])
	return r, push
}

func TestAPushIsStagedOnlyOnceItHasBorrowedItsContent(t *testing.T) {
	h, content := newTestHost(t), "needle\n"
	old := openWith(t, h, content)
	saved, err := old.Folder.Save(t.Context())
	require.NoError(t, err)
	saved.Release()
	require.NoError(t, old.Close())
	// The first of the places that are looked in can't be listed.
	unreadable := aside.Places(h.dir)[0]
	require.NoError(t, os.MkdirAll(filepath.Dir(unreadable), 0o700))
	require.NoError(t, os.WriteFile(unreadable, nil, 0o600))
	require.NoError(t, aside.Move(h.dir))

	r, push := stageByID(t, h, content)
	require.Empty(t, r.report().Pushes)
	require.NoError(t, r.engine.Apply(firstStep(push)), "the step has nothing left to index")
}

func TestAReplicaSaysThatItLacksAPushsContent(t *testing.T) {
	r, push := stageByID(t, newTestHost(t), "needle\n")
	require.Equal(t, map[uint64]wire.PushState{push.Seq: wire.PushState_LACKS_CONTENT}, r.report().Pushes)
}
