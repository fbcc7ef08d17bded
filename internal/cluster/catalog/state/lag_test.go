package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

func TestARefillIsNoLag(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setPublic("o/r"))
	lost := h.pushBundle("o/r", &wire.Commit{Id: "c1"})
	h.write(&wire.Batch{Publish: []uint64{lost.Seq}, LostPushes: []*wire.LostPush{lost}})
	snapshot := h.begin("u", "word", 0).View.ContentEpoch
	behind := func() (repos uint32) {
		h.view(func(v *View) {
			repos = h.lagAt(v, &wire.Credentials{Admin: true}, snapshot, time.Now().Add(time.Minute)).Repos
		})
		return repos
	}

	refill := h.pushBundle("o/r", &wire.Commit{Id: "c1", RefillOf: 1})
	require.Zero(t, behind())
	h.publish(refill.Seq)
	require.Zero(t, behind())

	next := h.pushBundle("o/r", &wire.Commit{Id: "c2"})
	require.EqualValues(t, 1, behind())
	h.publish(next.Seq)
	require.EqualValues(t, 1, behind())
}

func TestARepositoryWithNoCommitDoesNotLagWhileItsTagIsRefiled(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("o/r", "user:ann", "user:bob"))
	tree := []*wire.Run{{Object: h.newObject("tree"), Length: 1, ObjectSize: 1, Entries: refiling.HugeFiles * uint64(h.Meta().Cluster.Shards)}}
	h.index(&wire.Commit{Id: "c1", Tree: tree}, v1)
	h.write(&wire.Batch{}, setPublic("o/r"))
	require.Contains(t, h.refilingRepos(), h.repo(v1).Id)
	require.Empty(t, h.begin("eve", "needle", 0).Lag.Behind)
	require.Len(t, h.begin("eve", "needle ref:*", 0).Lag.Behind, 1)
}

func TestANewRefLagsAtAnEarlierSnapshotWhoeverItsReadersAreNow(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("o/r", "user:ann"))
	h.index(&wire.Commit{Id: "c1"}, "o/r")
	snapshot := h.Meta().Epoch
	h.write(&wire.Batch{}, setTeam("eng", "ann"))
	h.write(&wire.Batch{}, setReaders("o/r", "team:eng"))
	h.index(&wire.Commit{Id: "t1"}, v1)
	q, err := query.Parse("needle ref:*")
	require.NoError(t, err)
	h.view(func(v *View) {
		begun, err := v.Search.Begin(&wire.BeginRequest{Credentials: &wire.Credentials{User: "ann"}, Snapshot: snapshot}, q, dawn.Add(time.Minute))
		require.NoError(t, err)
		require.Len(t, begun.Lag.Behind, 1)
		require.Equal(t, v1, begun.Lag.Behind[0].Repo)
	})
}

// lagAt returns the report of lag that a search at a snapshot gets.
func (h *history) lagAt(v *View, who *wire.Credentials, snapshot uint64, at time.Time) *wire.Lag {
	q, err := query.Parse("needle")
	require.NoError(h.t, err)
	begun, err := v.Search.Begin(&wire.BeginRequest{Credentials: who, Snapshot: snapshot}, q, at)
	require.NoError(h.t, err)
	return begun.Lag
}
