package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/wire"
)

func TestAGrantWaitsForARefThatIsRefiledAfterItsRepository(t *testing.T) {
	h := withFiles(t, refiling.HugeFiles)
	h.index(&wire.Commit{Id: "d1"}, dev)
	h.write(&wire.Batch{}, setReaders("o/r", "user:bob"))
	prepared := h.Meta().Epoch
	push := h.push("o/r", "c2", 0)
	h.write(&wire.Batch{}, setReaders("o/r", "user:cy"))
	h.write(&wire.Batch{RefileThrough: prepared})
	grant := setReaders("o/r", "user:dee")
	h.write(&wire.Batch{}, grant)
	h.publish(push)
	h.refile()
	require.Equal(t, []uint32{h.repo(dev).Id}, h.refilingRepos())
	require.False(t, h.isAnswered(grant))
	h.refile()
	require.True(t, h.isAnswered(grant))
}
