package state

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// withFiles returns a history whose repository o/r has so many files for each shard, and is read by ann.
func withFiles(t *testing.T, perShard uint64) *history {
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("o/r", "user:ann"))
	tree := []*wire.Run{{Object: h.newObject("tree"), Length: 1, ObjectSize: 1, Entries: perShard * uint64(h.Meta().Cluster.Shards)}}
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
		Name: "o/r", Commit: &wire.Commit{Id: "c1", Tree: tree}, Shards: wire.EncodeBitmap(roaring.BitmapOf(0)),
	}}})
	h.publish(h.Meta().LastPush)
	return h
}

// attempt logs a command that may be put off, after a rehearsal that may be nil.
func (h *history) attempt(command *wire.Command, done *wire.Refiling) *wire.Result {
	command.Rehearsal = &wire.Rehearsal{Done: done, Request: []byte("request")}
	h.write(&wire.Batch{}, command)
	result := new(wire.Result)
	require.NoError(h.t, h.Read(func(v *View) error {
		v.get(in(tableResult).raw(command.Id), result)
		return nil
	}))
	return result
}

func TestAHugeRepositoryGetsTheWordThatWasRehearsed(t *testing.T) {
	for name, command := range map[string]*wire.Command{
		"readers":  setReaders("o/r", "user:bob"),
		"public":   setPublic("o/r"),
		"owner":    {Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: "o/r", NewName: new("p/r")}}},
		"deletion": {Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: "o/r"}}},
	} {
		t.Run(name, func(t *testing.T) {
			require.Nil(t, withFiles(t, RehearsedFiles-1).attempt(command, nil).ToRehearse)

			h := withFiles(t, RehearsedFiles)
			before := h.repo("o/r")
			change := h.attempt(command, nil).ToRehearse
			require.Equal(t, []uint32{before.Id}, change.Repos)
			require.True(t, proto.Equal(before, h.repo("o/r")))
			require.False(t, h.canRead("bob", "o/r"))

			h.write(&wire.Batch{}, setReaders("q/other", "user:cy"))
			require.Nil(t, h.attempt(command, change).ToRehearse)
			require.Equal(t, access.Word(change.Word), h.table.Word(before.Id, h.Meta().Epoch))
			require.NotEqual(t, before.Word, change.Word)
		})
	}
}

func TestAChangeThatKeepsTheWordIsNotPutOff(t *testing.T) {
	require.Nil(t, withFiles(t, RehearsedFiles).attempt(setReaders("o/r", "user:ann"), nil).ToRehearse)
}

func TestAChangeIsPutOffAgainIfAnotherHasAlteredItsWord(t *testing.T) {
	h := withFiles(t, RehearsedFiles)
	first := h.attempt(setPublic("o/r"), nil).ToRehearse
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: "o/r", Fork: new(true)}}})
	require.True(t, access.Word(h.attempt(setPublic("o/r"), first).ToRehearse.GetWord()).IsFork())
}

func TestOnlyTurningPublicWaitsForAPendingPush(t *testing.T) {
	h := withFiles(t, RehearsedFiles)
	change := h.attempt(setPublic("o/r"), nil).ToRehearse
	h.push("o/r", "c2", 0)
	require.EqualValues(t, 2, h.attempt(setPublic("o/r"), change).PushNumber)
	require.False(t, h.repo("o/r").Public)

	removal := h.attempt(setReaders("o/r"), nil)
	require.Zero(t, removal.PushNumber)
	h.attempt(setReaders("o/r"), removal.ToRehearse)
	require.False(t, h.canRead("ann", "o/r"))
}

func (h *history) outwaitRehearsal() {
	h.write(&wire.Batch{ElapsedUs: uint64(limits.RehearsalTime.Microseconds())})
}

func TestARemovalLandsOnceThoughItsGatewayGoesAway(t *testing.T) {
	h := withFiles(t, RehearsedFiles)
	removal := setReaders("o/r")
	removal.Precondition = &wire.Precondition{Exists: true, Versions: []uint64{h.repo("o/r").Version}}
	change := h.attempt(removal, nil).ToRehearse
	h.write(&wire.Batch{ElapsedUs: 1})
	require.True(t, h.canRead("ann", "o/r"))
	h.outwaitRehearsal()
	require.False(t, h.canRead("ann", "o/r"))
	require.Empty(t, h.Meta().PutOff)

	version := h.repo("o/r").Version
	h.write(&wire.Batch{}, setReaders("o/r", "user:bob"))
	require.Equal(t, version, h.attempt(removal, change).Version, "the gateway was only paused")
	require.True(t, h.canRead("bob", "o/r"))
}

func TestNothingElseLandsAfterItsRehearsal(t *testing.T) {
	for name, play := range map[string]func(*history){
		"a grant": func(h *history) { h.attempt(setPublic("o/r"), nil) },
		"a deletion": func(h *history) {
			h.attempt(&wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: "o/r"}}}, nil)
		},
		"a removal that a later write has overtaken": func(h *history) {
			removal := setReaders("o/r")
			removal.UnchangedSince = h.Meta().Epoch
			h.attempt(removal, nil)
			h.write(&wire.Batch{}, setReaders("o/r", "user:bob"))
		},
		"a removal that has been answered": func(h *history) {
			h.attempt(setReaders("o/r"), h.attempt(setReaders("o/r"), nil).ToRehearse)
			h.write(&wire.Batch{}, setReaders("o/r", "user:bob"))
		},
	} {
		h := withFiles(t, RehearsedFiles)
		play(h)
		before := h.repo("o/r")
		h.outwaitRehearsal()
		require.True(t, proto.Equal(before, h.repo("o/r")), name)
		require.Empty(t, h.Meta().PutOff, name)
	}
}

func TestRefsAreRehearsedWithTheirRepository(t *testing.T) {
	h := withFiles(t, RehearsedFiles)
	h.index(&wire.Commit{Id: "c2"}, dev, v1)
	ids := func(names ...string) (all []uint32) {
		for _, name := range names {
			all = append(all, h.repo(name).Id)
		}
		return all
	}
	first := h.attempt(setReaders("o/r"), nil).ToRehearse
	require.Equal(t, ids("o/r", dev, v1), first.Repos)

	h.write(&wire.Batch{}, deleteName(v1))
	second := h.attempt(setReaders("o/r"), first).ToRehearse
	require.Equal(t, ids("o/r", dev), second.GetRepos())

	h.index(&wire.Commit{Id: "c3"}, dev+"2")
	require.Nil(t, h.attempt(setReaders("o/r"), second).ToRehearse)
	require.Equal(t, second.Word, h.repo(dev).Word)
}
