package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

const postponement = 5 * time.Minute

func withoutRoom(change *wire.Command) *wire.Command {
	change.GetSetRepo().PostponeRefilingUs = uint64(postponement.Microseconds())
	return change
}

func (h *history) idleFor(d time.Duration) { h.write(&wire.Batch{ElapsedUs: uint64(d.Microseconds())}) }

func TestPostponedChangesHoldAtOnceAndShareOneRefiling(t *testing.T) {
	h := withFiles(t, 10)
	h.write(&wire.Batch{}, setReaders("o/r", "user:ann", "user:bob"))
	h.write(&wire.Batch{}, withoutRoom(setReaders("o/r", "user:ann")))
	require.Equal(t, "c1 - -", h.sees(0, "ann", "bob", "cy"))
	h.write(&wire.Batch{}, setReaders("o/r", "user:ann", "user:cy"))
	require.True(t, h.lastChanges()[0].Postponed)
	h.publish(h.push("o/r", "c2", 0))
	require.True(t, h.lastChanges()[0].Postponed)
	h.idleFor(postponement - time.Second)
	h.refile()
	require.Equal(t, "c2 - wait", h.sees(0, "ann", "bob", "cy"))

	h.idleFor(time.Second)
	require.True(t, h.lastChanges()[0].IsDeferred())
	require.False(t, h.lastChanges()[0].Postponed)
	h.idleFor(limits.RefilingTime - time.Second)
	require.NotEmpty(t, h.refilingRepos(), "shards get their time to rehearse")
	h.refile()
	require.Equal(t, "c2 - c2", h.sees(0, "ann", "bob", "cy"))
}

func TestDeletingOrClosingARepositoryIsNeverPostponed(t *testing.T) {
	for name, command := range map[string]*wire.Command{"deleting": deleteName("o/r"), "closing": withoutRoom(setPrivate())} {
		h := withFiles(t, 10)
		h.write(&wire.Batch{}, setPublic("o/r"))
		h.write(&wire.Batch{}, withoutRoom(changeRepo(&wire.SetRepo{Name: "o/r", Archived: new(true)})))
		require.True(t, h.lastChanges()[0].Postponed)
		h.write(&wire.Batch{}, command)
		h.refile()
		require.Empty(t, h.refilingRepos(), name)
	}
}

func TestALongPostponementLeavesTimeToRehearse(t *testing.T) {
	h := withFiles(t, 10)
	change := setReaders("o/r", "user:bob")
	change.GetSetRepo().PostponeRefilingUs = uint64(time.Hour.Microseconds())
	h.write(&wire.Batch{}, change)
	h.idleFor(lastResumption)
	require.True(t, h.lastChanges()[0].IsDeferred())
	require.False(t, h.lastChanges()[0].Postponed)
}
