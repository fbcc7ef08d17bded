package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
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
	require.NotEmpty(t, h.refilingRepos(), "shards get their time to prepare")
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

func TestALongPostponementLeavesTimeToPrepare(t *testing.T) {
	h := withFiles(t, 10)
	change := setReaders("o/r", "user:bob")
	change.GetSetRepo().PostponeRefilingUs = uint64(time.Hour.Microseconds())
	h.write(&wire.Batch{}, change)
	h.idleFor(refiling.LastResumption)
	require.True(t, h.lastChanges()[0].IsDeferred())
	require.False(t, h.lastChanges()[0].Postponed)
}

func TestVerifyingGoesBackOnlyForADeletionThatIsBeingRefiled(t *testing.T) {
	h := withFiles(t, 10)
	verified := func() (epoch uint64) {
		require.NoError(t, h.Read(func(v *View) error {
			begun, err := v.Search.Begin(&wire.BeginRequest{Credentials: &wire.Credentials{Admin: true}, BeforeRefilings: true, OnlyDeletions: true}, nil, dawn)
			epoch = begun.GetView().GetContentEpoch()
			return err
		}))
		return epoch
	}
	before := h.Meta().Epoch
	h.write(&wire.Batch{}, withoutRoom(setReaders("o/r", "user:bob")))
	require.Equal(t, h.Meta().Epoch, verified())
	h.write(&wire.Batch{}, deleteName("o/r"))
	require.Equal(t, before, verified())
}

// postponesAll changes so many repositories of 25 files, with no room for that.
func postponesAll(t *testing.T, repos int) {
	h := newHistory(t)
	for i := range repos {
		name := fmt.Sprint("o/r", i)
		tree := []*wire.Run{{Object: h.newObject("tree"), Length: 1, ObjectSize: 1, Entries: 25}}
		push := &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{Name: name, Commit: &wire.Commit{Id: "c1", Tree: tree}}}}
		h.write(&wire.Batch{}, push, withoutRoom(setReaders(name, "user:ann")))
	}
	require.Equal(t, repos, len(h.refilingRepos()), "not all were postponed") //nolint:testifylint // Len would print them all.
}

func TestHundredsOfSmallRepositoriesArePostponed(t *testing.T) { postponesAll(t, 200) }

func TestPushesGoOnWhileGoingPublicIsPostponed(t *testing.T) {
	h := withFiles(t, 10)
	pending := h.push("o/r", "c2", 0)
	h.write(&wire.Batch{}, withoutRoom(setPublic("o/r")))
	h.publish(pending)
	require.Equal(t, "c2 wait", h.sees(0, "ann", "bob"))
	h.publish(h.push("o/r", "c3", 0))
	require.Equal(t, "c3 wait", h.sees(0, "ann", "bob"))
	h.idleFor(postponement)
	h.refile()
	require.Equal(t, "c3 c3", h.sees(0, "ann", "bob"))
}

func TestAPushAwaitsAPostponedRefilingOnlyForNewReaders(t *testing.T) {
	archive := func() *wire.Command { return changeRepo(&wire.SetRepo{Name: "o/r", Archived: new(true)}) }
	for name, c := range map[string]struct {
		before, postponed *wire.Command
		isSearchable      bool
	}{
		"a removal":           {setReaders("o/r", "user:ann", "user:bob"), setReaders("o/r", "user:ann"), true},
		"private, archived":   {setReaders("o/r", "user:ann"), archive(), true},
		"public, archived":    {setPublic("o/r"), archive(), true},
		"a new reader":        {setReaders("o/r", "user:ann"), setReaders("o/r", "user:ann", "user:bob"), false},
		"a reader's stand-in": {setReaders("o/r", "user:ann", "user:cy"), setReaders("o/r", "user:bob"), false},
		"turning public":      {setReaders("o/r", "user:ann"), setPublic("o/r"), false},
	} {
		h := withFiles(t, 10)
		h.write(&wire.Batch{}, c.before)
		h.write(&wire.Batch{}, withoutRoom(c.postponed))
		require.True(t, h.lastChanges()[0].Postponed, name)
		push := h.push("o/r", "c2", 0)
		awaited := &wire.AwaitPushRequest{Repo: h.repo("o/r").Id, PushNumber: 2, Accepted: h.Meta().Epoch, Shards: &wire.PushShards{}}
		isSearchable := func() (searchable bool) {
			require.NoError(t, h.Read(func(v *View) (err error) {
				searchable, err = v.Searchable(awaited)
				return err
			}))
			return searchable
		}
		require.False(t, isSearchable(), name)
		h.publish(push)
		require.Equal(t, c.isSearchable, isSearchable(), name)
		require.Equal(t, c.isSearchable, !strings.Contains(h.sees(0, "ann", "bob"), "wait"), name)

		h.idleFor(postponement)
		h.refile()
		require.True(t, isSearchable(), name)
	}
}

func roomFor(files uint64) *wire.Batch {
	return &wire.Batch{RefilingRoom: &wire.RefilingRoom{Files: files, WaitUs: uint64(postponement.Microseconds())}}
}

func TestAnEntrysChangesShareItsRoomAndResumeOnceThereIsMore(t *testing.T) {
	h := withFiles(t, 1000)
	forOne := 1500 * uint64(h.Meta().Cluster.Shards)
	h.write(roomFor(forOne), setReaders("o/r", "user:ann"), setReaders("o/r", "user:ann", "user:bob"))
	require.False(t, h.lastChanges()[0].Postponed)
	require.True(t, h.lastChanges()[1].Postponed)
	require.Equal(t, "c1 wait", h.sees(0, "ann", "bob"))

	h.write(&wire.Batch{RefilingRoom: &wire.RefilingRoom{ResumeThrough: h.Meta().Epoch}})
	require.False(t, h.lastChanges()[0].Postponed)
	h.write(roomFor(forOne), setReaders("o/r", "user:bob"))
	require.False(t, h.lastChanges()[0].Postponed)
	h.refile()
	require.Equal(t, "- c1", h.sees(0, "ann", "bob"))
}

func TestASmallRefilingNeedsNoRoom(t *testing.T) {
	h := withFiles(t, 10)
	h.write(roomFor(0), setReaders("o/r", "user:bob"))
	require.Empty(t, h.refilingRepos())
}

func TestAFindingsRefilingWaitsForRoomAsAnyOtherDoes(t *testing.T) {
	h := withFiles(t, 1000)
	h.write(&wire.Batch{}, setReaders("o/r", "user:ann"))
	h.write(roomFor(0), changeRepo(&wire.SetRepo{Name: "o/r", Findings: []*wire.Finding{{Commit: "c1", Lost: true}}}))
	require.True(t, h.lastChanges()[0].Postponed)
}

func TestAPushThatEndsAWithholdingRefilesOnlyWithRoom(t *testing.T) {
	for room, isPostponed := range map[uint64]bool{0: true, 1 << 40: false} {
		h := withFiles(t, 1000)
		h.write(roomFor(1<<40), changeRepo(&wire.SetRepo{Name: "o/r", Findings: []*wire.Finding{{Commit: "c1", Lost: true}}}))
		h.refile()
		require.Empty(t, h.refilingRepos())
		h.write(roomFor(room), h.fromSource("o/r", "c2", byOrigin))
		require.Equal(t, isPostponed, h.lastChanges()[0].Postponed)
	}
}
