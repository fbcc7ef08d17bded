package recovery

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// write applies an entry as a running leader would have written it.
func (h *history) write(t *testing.T, batch *wire.Batch) {
	batch.Format, batch.Visible = state.Format, h.epoch()+1
	for _, command := range batch.Commands {
		command.Id = wire.NewCommandID()
	}
	payload, err := batch.MarshalVT()
	require.NoError(t, err)
	results, err := h.Apply(h.Position().Next(payload), asStamped)
	require.NoError(t, err)
	for _, result := range results {
		require.Nil(t, result.Refusal)
	}
}

// The repository is opening, so publishing its last push begins a second refiling.
func TestARecoveryEndsTheRefilingsThatItsPushesWaitFor(t *testing.T) {
	opened, err := state.Open(vfs.Default, t.TempDir())
	require.NoError(t, err)
	h := &history{State: opened}
	defer h.close()
	hugePush := func(commit string, repo uint32, after uint64) []*wire.Command {
		tree := []*wire.Run{{Object: objstore.NewName("example", "tree", h.epoch()), Length: 1, ObjectSize: 1, Entries: refiling.HugeFiles}}
		accept := &wire.Accept{Name: "o/r", Repo: repo, PushNumber: after, Commit: &wire.Commit{Id: commit, Tree: tree}}
		return []*wire.Command{{Kind: &wire.Command_Accept{Accept: accept}}}
	}
	requireLeft := func(refilings, waitingRepos int) {
		require.NoError(t, h.Read(func(v *state.View) error {
			require.Len(t, v.Refilings.Running(), refilings)
			require.Len(t, v.Pending(), waitingRepos)
			return nil
		}))
	}
	h.write(t, &wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 1, Replicas: 1}})
	h.write(t, &wire.Batch{Commands: hugePush("c1", 0, 0), Publish: []uint64{1}})
	h.write(t, &wire.Batch{Commands: hugePush("c2", 1, 1)})
	h.write(t, &wire.Batch{Commands: []*wire.Command{{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: "o/r", Public: new(true)}}}}})
	h.write(t, &wire.Batch{Commands: hugePush("c3", 1, 2)})
	requireLeft(1, 1)

	_, err = h.append(h.Position(), "recovery", &wire.Batch{Generation: &wire.Generation{Id: 1, After: h.epoch()}})
	require.NoError(t, err)
	requireLeft(0, 1)
	require.NoError(t, h.publishPending("recovery"))
	requireLeft(0, 0)
}
