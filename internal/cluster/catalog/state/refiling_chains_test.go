package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

func TestLaterChangesHoldUpNeitherANewReaderNorAPush(t *testing.T) {
	h := withFiles(t, refiling.HugeFiles)
	toBob, toCy := setReaders("o/r", "user:ann", "user:bob"), setReaders("o/r", "user:bob", "user:cy")
	h.write(&wire.Batch{}, toBob)
	prepared := h.Meta().Epoch
	push := h.push("o/r", "c2", 0)
	h.write(&wire.Batch{}, toCy)

	h.write(&wire.Batch{RefileThrough: prepared})
	require.Equal(t, "- c1 wait", h.sees(0, "ann", "bob", "cy"))
	require.True(t, h.isAnswered(toBob))
	h.publish(push)
	require.Equal(t, "- c2 wait", h.sees(0, "ann", "bob", "cy"))
	require.False(t, h.isAnswered(toCy))

	h.refile()
	require.Equal(t, "- c2 c2", h.sees(0, "ann", "bob", "cy"))
	require.True(t, h.isAnswered(toCy))
	require.Empty(t, h.refilingRepos())
}

func TestARepositoryThatHasClosedAgainIsNeverFiledAsPublic(t *testing.T) {
	h := withFiles(t, refiling.HugeFiles)
	h.write(&wire.Batch{}, setPublic("o/r"))
	prepared := h.Meta().Epoch
	h.write(&wire.Batch{}, setPrivate("user:ann"))
	h.write(&wire.Batch{RefileThrough: prepared})
	require.Empty(t, h.lastChanges())
}

func TestEachRefilingHasItsOwnClock(t *testing.T) {
	h := withFiles(t, refiling.HugeFiles)
	h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: "o/r", NewName: new("o/first")}))
	h.withFiles(refiling.HugeFiles)
	h.write(&wire.Batch{}, setReaders("o/first"))
	h.write(&wire.Batch{ElapsedUs: uint64((limits.RefilingTime - time.Second).Microseconds())}, setReaders("o/r"))
	h.write(&wire.Batch{ElapsedUs: uint64(time.Second.Microseconds())})
	require.Equal(t, []uint32{h.repo("o/r").Id}, h.refilingRepos())
}

func TestAHugeRepositoryThatTurnsPrivateRanksSoOnceThatIsAnswered(t *testing.T) {
	knownbug.Expect(t, "a huge repository that turns private keeps its public rank until it is refiled", "it still ranks as public")
	h := withFiles(t, refiling.HugeFiles)
	h.write(&wire.Batch{}, setPublic("o/r"))
	h.refile()
	removal := setPrivate("user:ann")
	h.write(&wire.Batch{}, removal)
	ranksAsBefore := len(h.begin("ann", "needle", 0).View.Filed) > 0
	require.False(t, h.isAnswered(removal) && ranksAsBefore, "it still ranks as public")
}

func TestTheHorizonPassesARefilingThatSpansManyChores(t *testing.T) {
	dir := t.TempDir()
	h := openAt(t, dir)
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 1, Replicas: 1}})
	h.withFiles(refiling.HugeFiles)
	h.write(&wire.Batch{}, setReaders("o/r", "user:ann"))
	for i := range fold.ExtraChores {
		h.write(&wire.Batch{}, setReaders("o/small", fmt.Sprint("user:", i)))
	}
	h.refile()
	end, chores := h.Meta().Epoch, h.rowsIn(rows.TablePastWord)
	for range 20 {
		h.write(&wire.Batch{SnapshotHorizon: end})
		left := h.rowsIn(rows.TablePastWord)
		require.Less(t, chores-left, fold.ExtraChores/2, "no entry does them all")
		chores = left
		require.NoError(t, h.Close())
		h = openAt(t, dir)
	}
	require.Equal(t, end, h.Meta().SnapshotHorizon)
	require.Zero(t, chores)
	require.Zero(t, h.rowsIn(rows.TableRefiling))
}
