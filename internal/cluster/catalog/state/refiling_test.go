package state

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// withFiles returns a history whose repository o/r has so many files for each shard, and is read by ann and the team t.
func withFiles(t *testing.T, perShard uint64) *history {
	return newHistory(t).withFiles(perShard)
}

func (h *history) withFiles(perShard uint64) *history {
	h.write(&wire.Batch{}, setReaders("o/r", "team:t", "user:ann"))
	tree := []*wire.Run{{Object: h.newObject("tree"), Length: 1, ObjectSize: 1, Entries: perShard * uint64(h.Meta().Cluster.Shards)}}
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
		Name: "o/r", Commit: &wire.Commit{Id: "c1", Tree: tree}, Shards: wire.EncodeBitmap(roaring.BitmapOf(0)),
	}}})
	h.publish(h.Meta().LastPush)
	return h
}

// refile logs that shards have prepared every change so far.
func (h *history) refile() { h.write(&wire.Batch{RefileThrough: h.Meta().Epoch}) }

// lastChanges returns the newest entry's changes of access, as shards get them.
func (h *history) lastChanges() (changes []*wire.AccessChange) {
	require.NoError(h.t, h.Read(func(v *View) error {
		updates, err := v.Updates(h.Meta().Epoch - 1)
		changes = updates[0].Access
		return err
	}))
	return changes
}

func (h *history) refilingRepos() (repos []uint32) {
	require.NoError(h.t, h.Read(func(v *View) error {
		repos = slices.Sorted(maps.Keys(v.Refilings.Running()))
		return nil
	}))
	return repos
}

// isAnswered reports whether a gateway has nothing left to wait for, for a command that has landed.
func (h *history) isAnswered(command *wire.Command) bool {
	answered := true
	require.NoError(h.t, h.Read(func(v *View) error {
		result := v.ResultOf(command.Id)
		for _, push := range result.Awaited {
			isOver, err := v.Searchable(&wire.AwaitPushRequest{Repo: push.Repo, PushNumber: push.PushNumber, Accepted: result.Epoch})
			require.NoError(h.t, err)
			answered = answered && isOver
		}
		return nil
	}))
	return answered
}

func setPrivate(principals ...string) *wire.Command {
	return changeRepo(&wire.SetRepo{Name: "o/r", Public: new(false), Readers: &wire.Readers{Principals: principals}})
}

func TestOnlyAHugeRepositoryIsRefiledInALaterEntry(t *testing.T) {
	for name, command := range map[string]*wire.Command{
		"readers": setReaders("o/r", "user:bob"), "public": setPublic("o/r"), "deletion": deleteName("o/r"),
		"owner": changeRepo(&wire.SetRepo{Name: "o/r", NewName: new("p/r")}),
	} {
		t.Run(name, func(t *testing.T) {
			small := withFiles(t, refiling.HugeFiles-1)
			small.write(&wire.Batch{}, command)
			require.False(t, small.lastChanges()[0].IsDeferred())

			h := withFiles(t, refiling.HugeFiles)
			before := h.repo("o/r")
			h.write(&wire.Batch{}, command)
			first := h.lastChanges()[0]
			require.Equal(t, before.Word, first.StaysFiled)
			require.Equal(t, access.Word(first.Word), h.table.Word(before.Id, h.Meta().Epoch))
			h.write(&wire.Batch{RefileThrough: h.Meta().Epoch - 1})
			require.Empty(t, h.lastChanges())
			h.refile()
			second := h.lastChanges()[0]
			require.Equal(t, []uint32{first.Repo, first.Word, 0}, []uint32{second.Repo, second.Word, second.StaysFiled})
			require.Empty(t, h.refilingRepos())
		})
	}
}

func TestNoEntryOfAnOldFormatDefersARefiling(t *testing.T) {
	for format := uint32(1); format < 5; format++ {
		h := openAt(t, t.TempDir())
		write := func(batch *wire.Batch, command *wire.Command) {
			command.Id = fmt.Append(nil, h.Meta().Epoch)
			batch.Format, batch.Commands = format, []*wire.Command{command}
			h.apply(h.Position().Next(encoded(batch)))
		}
		write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 1, Replicas: 1}}, setReaders("o/r"))
		tree := []*wire.Run{{Object: h.newObject("tree"), Length: 1, ObjectSize: 1, Entries: refiling.HugeFiles}}
		write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{Name: "o/r", Repo: 1, Commit: &wire.Commit{Id: "c1", Tree: tree}}}})
		for _, command := range []*wire.Command{setReaders("o/r", "user:ann"), deleteName("o/r")} {
			write(&wire.Batch{}, command)
			require.False(t, h.lastChanges()[0].IsDeferred(), format)
		}
	}
}

func TestAHugeRepositorysRemovalHoldsAtOnceAndItsGrantWaitsForTheRefiling(t *testing.T) {
	dir := t.TempDir()
	h := openAt(t, dir)
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}})
	h.withFiles(refiling.HugeFiles)
	id := h.repo("o/r").Id
	grant := setPublic("o/r")
	h.writeUnseen("grant", grant)
	require.False(t, h.isAnswered(grant))
	h.write(&wire.Batch{ElapsedUs: 2_000_000})
	require.Equal(t, "c1 wait", h.sees(0, "ann", "bob"))
	require.NoError(t, h.Read(func(v *View) error {
		found, err := v.Search.GetRepo(&wire.GetRepoRequest{Credentials: &wire.Credentials{User: "bob"}, Name: "o/r"}, dawn)
		require.Equal(t, []float64{2, 2}, []float64{found.GetLagSeconds(), h.begin("bob", "needle", 0).Lag.Behind[0].Seconds})
		return err
	}))
	require.False(t, h.isAnswered(grant))
	h.refile()
	require.Equal(t, "c1 c1", h.sees(0, "ann", "bob"))
	require.True(t, h.isAnswered(grant))

	removal := setPrivate("user:ann")
	h.write(&wire.Batch{}, removal)
	require.True(t, h.isAnswered(removal))
	meanwhile := h.Meta().Epoch
	check := func() {
		require.Equal(t, "c1 -", h.sees(meanwhile, "ann", "bob"))
		stranger := h.begin("bob", "needle", meanwhile)
		require.Equal(t, []uint32{id}, stranger.View.Withheld)
		require.Zero(t, stranger.Lag.Repos)
	}
	reopen := func() {
		require.NoError(t, h.Close())
		h = openAt(t, dir)
	}
	for _, next := range []func(){func() {}, reopen, func() { h.refile() }, reopen} {
		next()
		check()
	}
	require.Empty(t, h.begin("bob", "needle", 0).View.Withheld)
}

func TestWhoeverJoinsARemovedTeamHasTheHugeRepositoryWithheld(t *testing.T) {
	h := withFiles(t, refiling.HugeFiles)
	before := h.repo("o/r")
	h.write(&wire.Batch{}, setReaders("o/r", "user:ann"))
	h.write(&wire.Batch{}, setTeam("t", "bob"))
	h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch})
	require.Equal(t, "c1 -", h.sees(0, "ann", "bob"))
	view := h.begin("bob", "needle", 0).View
	require.True(t, view.Withholds(before.Id))
	require.Equal(t, before.Word, view.FiledWord(before.Id))
	other := h.begin("cy", "needle", 0).View
	require.Zero(t, len(other.Withheld)+len(other.Filed))
}

func TestJoiningATeamWaitsOnlyForARefilingThatAdmitsIt(t *testing.T) {
	h := withFiles(t, refiling.HugeFiles)
	h.write(&wire.Batch{}, setReaders("o/r", "team:t", "team:u"))
	toOld, toNew := setTeam("t", "bob"), setTeam("u", "cy")
	h.write(&wire.Batch{}, toOld, toNew)
	require.Equal(t, "c1 wait", h.sees(0, "bob", "cy"))
	require.Equal(t, []bool{true, false}, []bool{h.isAnswered(toOld), h.isAnswered(toNew)})
	h.refile()
	require.True(t, h.isAnswered(toNew))
}

func TestAHugeRepositorysPushesAndTheHorizonWaitForItsRefiling(t *testing.T) {
	h := withFiles(t, refiling.HugeFiles)
	push := h.push("o/r", "c2", 0)
	before := h.Meta().Epoch
	h.write(&wire.Batch{Publish: []uint64{push}}, setReaders("o/r", "user:ann"))
	h.write(&wire.Batch{Publish: []uint64{push}, RefileThrough: h.Meta().Epoch})
	require.Equal(t, "c1", h.sees(0, "ann"))
	h.write(&wire.Batch{Publish: []uint64{push}, SnapshotHorizon: before + 1})
	require.Equal(t, "c2", h.sees(0, "ann"))
	require.Equal(t, before, h.Meta().SnapshotHorizon)
	h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch})
	require.Zero(t, h.rowsIn(rows.TableRefiling))
}

func TestAStreamOfChangesHoldsNothingBackForEver(t *testing.T) {
	h := withFiles(t, refiling.HugeFiles)
	filed := h.repo("o/r").Word
	const changes = 5
	for i := range changes {
		h.write(&wire.Batch{ElapsedUs: uint64(limits.RefilingTime.Microseconds() / changes)}, setReaders("o/r", "user:"+string(rune('a'+i))))
		require.Equal(t, filed, h.lastChanges()[0].StaysFiled)
	}
	require.NotEmpty(t, h.refilingRepos())
	h.write(&wire.Batch{ElapsedUs: uint64(limits.RefilingTime.Microseconds() / changes)}, setReaders("o/r", "user:bob"))
	require.Empty(t, h.refilingRepos())
	require.Equal(t, "- c1", h.sees(0, "ann", "bob"))
}

func TestAHugeRepositoryThatHasOpenedIsReadUnderItsOpeningListUntilItIsRefiled(t *testing.T) {
	h := withFiles(t, refiling.HugeFiles)
	repo := h.repo("o/r")
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
		Name: "o/r", Repo: repo.Id, PushNumber: 1, Commit: &wire.Commit{Id: "c2", Tree: repo.Indexed.Tree}, Shards: wire.EncodeBitmap(roaring.BitmapOf(0)),
	}}})
	h.write(&wire.Batch{}, setPublic("o/r"))
	opening := access.Word(h.repo("o/r").Word)
	h.refile()
	require.Equal(t, "c1 wait", h.sees(0, "ann", "bob"))
	h.publish(h.Meta().LastPush)
	require.EqualValues(t, opening, h.lastChanges()[0].StaysFiled)
	hasList := func(user string) bool {
		lists, err := wire.DecodeBitmap(h.begin(user, "needle", 0).View.Reader.Lists)
		require.NoError(t, err)
		return lists.Contains(opening.List())
	}
	require.Equal(t, "c2 c2", h.sees(0, "ann", "bob"))
	require.True(t, hasList("bob"))

	h.write(&wire.Batch{}, setPrivate("user:ann"))
	require.Equal(t, "c2 -", h.sees(0, "ann", "bob"))
	require.Equal(t, []bool{true, false}, []bool{hasList("ann"), hasList("bob")})
}

func TestRefsAreRefiledWithTheirRepository(t *testing.T) {
	h := withFiles(t, refiling.HugeFiles)
	h.index(&wire.Commit{Id: "c2"}, dev, v1)
	family := []uint32{h.repo("o/r").Id, h.repo(dev).Id, h.repo(v1).Id}
	h.write(&wire.Batch{}, setReaders("o/r"))
	require.Equal(t, family, h.refilingRepos())
	h.write(&wire.Batch{}, deleteName(v1))
	require.True(t, h.lastChanges()[0].IsDeferred())
	require.Equal(t, family, h.begin("ann", "needle ref:*", 0).View.Withheld)
	h.refile()
	require.Len(t, h.lastChanges(), len(family))
	require.Zero(t, h.lastChanges()[2].Word)
}

func TestATakeOverLeavesHugeRefsToBeRefiledLater(t *testing.T) {
	h := withFiles(t, refiling.HugeFiles)
	h.index(&wire.Commit{Id: "c2", Tree: []*wire.Run{{Object: h.newObject("tree"), Length: 1, ObjectSize: 1, Entries: 1 << 20}}}, dev)
	ref := h.repo(dev).Id
	h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: "o/r", Source: new("first")}))
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
		Name: "o/r", Repo: h.repo("o/r").Id, PushNumber: 1, Commit: &wire.Commit{Id: "c3"}, Source: "second", TakeOver: true,
	}}})
	require.Nil(t, h.repo(dev))
	require.Equal(t, []uint32{ref}, h.refilingRepos())

	require.NoError(t, h.Read(func(v *View) error {
		begun, err := v.Search.Begin(&wire.BeginRequest{Credentials: &wire.Credentials{Admin: true}, BeforeRefilings: true}, nil, dawn)
		require.Equal(t, h.Meta().Epoch-1, begun.GetView().GetContentEpoch(), "a verification would find files of no repository")
		return err
	}))
}

func TestARefilingWithholdsNothingFromAReaderWhoHasChangedTeams(t *testing.T) {
	h := withFiles(t, refiling.HugeFiles)
	h.write(&wire.Batch{}, setTeam("t", "cat"))
	h.write(&wire.Batch{}, setReaders("o/r", "team:t", "user:bob", "user:cat"))
	h.write(&wire.Batch{}, setTeam("t"))
	require.NotEmpty(t, h.refilingRepos())

	old, newcomer := h.begin("cat", "x repo:o/r", 0), h.begin("bob", "x repo:o/r", 0)
	require.Empty(t, old.View.Withheld)
	require.True(t, old.View.Lends(h.repo("o/r").Id))
	require.Equal(t, "c1", old.Named[0].Commit)
	require.Equal(t, []uint32{h.repo("o/r").Id}, newcomer.View.Withheld)
	require.Empty(t, newcomer.View.Filed)
}
