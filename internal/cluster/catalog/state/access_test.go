package state

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

func (h *history) repo(name string) (repo *wire.Repo) {
	require.NoError(h.t, h.Read(func(v *View) error {
		repo = v.Repos.Named(name)
		return nil
	}))
	return repo
}

// push accepts a commit that touches one shard, and returns the push's seq.
func (h *history) push(name, commit string, shard uint32) uint64 {
	before := h.repo(name)
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
		Name: name, Repo: before.GetId(), PushNumber: before.GetAcknowledged().GetNumber(),
		Commit: &wire.Commit{Id: commit}, Shards: wire.EncodeBitmap(roaring.BitmapOf(shard)),
	}}})
	return h.Meta().LastPush
}

func (h *history) publish(seq uint64) { h.write(&wire.Batch{Publish: []uint64{seq}}) }

func (h *history) begin(user, text string, snapshot uint64) (resp *wire.BeginResponse) {
	q, err := query.Parse(text)
	require.NoError(h.t, err)
	require.NoError(h.t, h.Read(func(v *View) (err error) {
		resp, err = v.Search.Begin(&wire.BeginRequest{Credentials: &wire.Credentials{User: user}, Query: text, Snapshot: snapshot}, q, dawn)
		return err
	}))
	return resp
}

// sees says what each user is shown of o/r: its commit, "wait" if it is withheld, or "-".
func (h *history) sees(snapshot uint64, users ...string) (shown string) {
	for _, user := range users {
		switch resp := h.begin(user, "repo:o/r", snapshot); {
		case len(resp.Named) == 0:
			shown += " -"
		case resp.View.Withholds(resp.Named[0].Id):
			require.Equal(h.t, []any{"", uint32(1)}, []any{resp.Named[0].Commit, resp.Lag.Repos})
			shown += " wait"
		default:
			shown += " " + resp.Named[0].Commit
		}
	}
	return shown[1:]
}

func setPublic(name string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: name, Create: true, Public: new(true), Readers: &wire.Readers{}}}}
}

func TestEachNewReaderWaitsForThePushesBeforeTheirGrant(t *testing.T) {
	dir := t.TempDir()
	h := openAt(t, dir)
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}}, setReaders("o/r", "user:old", "user:gone"))
	h.publish(h.push("o/r", "c1", 0))
	second := h.push("o/r", "c2", 0)
	h.write(&wire.Batch{}, setReaders("o/r", "user:old", "user:early"))
	third := h.push("o/r", "c3", 0)
	users := []string{"old", "gone", "early", ""}
	require.Equal(t, "c1 - wait -", h.sees(0, users...))

	// The lists of the old readers stay in use, however far the horizon moves.
	h.write(&wire.Batch{}, setPublic("o/r"))
	h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch})
	require.NoError(t, h.Close())
	h = openAt(t, dir)
	require.Equal(t, "c1 wait wait wait", h.sees(0, users...))
	opened := h.Meta().Epoch

	h.publish(second)
	require.Equal(t, "c2 wait c2 wait", h.sees(0, users...))
	h.publish(third)
	require.Equal(t, "c3 c3 c3 c3", h.sees(0, users...))
	require.Equal(t, "c1 wait wait wait", h.sees(opened, users...), "a snapshot keeps its embargoes")

	h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch})
	require.NoError(t, h.Read(func(v *View) error {
		require.True(t, v.rows.HoldsOnly(rows.In(rows.TableEmbargo), rows.In(rows.TableEmbargo).End()))
		require.True(t, v.rows.HoldsOnly(rows.In(rows.TableList), rows.In(rows.TableList).End()))
		require.Empty(t, slices.Collect(v.embargoes.UnendedAt(0)))
		return nil
	}))
}

func TestShardsFileARepositoryAsPublicOnlyOnceItsEarlierPushesArePublished(t *testing.T) {
	h, second := pendingRemoval(t, t.TempDir(), "alice")
	h.write(&wire.Batch{}, setReaders("o/other", "team:t"), setPublic("o/r"))
	opened, third := h.Meta().Epoch, h.push("o/r", "c3", 0)
	h.write(&wire.Batch{}, setTeam("t", "bob"))
	word := access.Word(h.repo("o/r").Word)
	require.True(t, word.IsOpening())
	require.NotEqual(t, access.Word(h.repo("o/other").Word).List(), word.List())

	assertOnlyAliceHasItsList := func(snapshot uint64) {
		for _, user := range []string{"alice", "bob", ""} {
			view := h.begin(user, "needle", snapshot).View
			lists, err := wire.DecodeBitmap(cmp.Or(view.Ranker, view.Reader).Lists)
			require.NoError(t, err)
			require.Equal(t, user == "alice", lists.Contains(word.List()), user)
		}
		require.Equal(t, "c1 wait wait", h.sees(snapshot, "alice", "bob", ""))
	}
	assertOnlyAliceHasItsList(0)
	require.Empty(t, h.begin("", "org:o", 0).Absent, "it is among its owner's public repositories")

	h.publish(second)
	require.True(t, access.Word(h.repo("o/r").Word).IsPublic(), "it waits for no later push")
	assertOnlyAliceHasItsList(opened)
	h.publish(third)
	require.Equal(t, []uint32{0}, h.begin("", "org:o", 0).Shards)
}

func TestAViewHasTheStarsThatAnOpeningRepositoryHadAtItsSnapshot(t *testing.T) {
	h, second := pendingRemoval(t, t.TempDir(), "alice")
	openWith := func(stars uint32) uint64 {
		command := setPublic("o/r")
		command.GetSetRepo().Stars = &stars
		h.write(&wire.Batch{}, command)
		return h.Meta().Epoch
	}
	few, many := openWith(30), openWith(5000)
	h.publish(second)
	id := h.repo("o/r").Id
	require.EqualValues(t, 30, h.begin("alice", "needle", few).View.StarsOfOpening(id))
	require.EqualValues(t, 5000, h.begin("alice", "needle", many).View.StarsOfOpening(id))
	require.Empty(t, h.begin("bob", "needle", many).View.Opening, "it is withheld from him")
	require.Empty(t, h.begin("alice", "needle", 0).View.Opening)
}

func TestAFirstPushReplacesNothing(t *testing.T) {
	h := newHistory(t)
	first := h.push("o/r", "c1", 0)
	h.write(&wire.Batch{}, setPublic("o/r"))
	require.Empty(t, h.begin("", "needle", 0).View.Withheld)
	h.publish(first)
	require.Equal(t, "c1", h.sees(0, ""))
}

func TestACommandIsOvertakenOnlyByAWriteThatItCouldUndo(t *testing.T) {
	remove := func() *wire.Command {
		return &wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: "o/r"}}}
	}
	team := func(members ...string) *wire.Command {
		return &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: "t", Members: members}}}
	}
	writes := func(cmd *wire.Command) func(*history) { return func(h *history) { h.write(&wire.Batch{}, cmd) } }
	pushes := func(h *history) { h.push("o/r", "later", 0) }
	for name, c := range map[string]struct {
		slow      *wire.Command
		later     func(*history)
		overtaken bool
	}{
		"a grant, by a revocation of nothing": {setReaders("o/r", "user:a", "user:b"), writes(setReaders("o/r", "user:a")), true},
		"a grant, by a push":                  {setPublic("o/r"), pushes, true},
		"a revocation, by a push":             {setReaders("o/r"), pushes, false},
		"a grant, by another repository":      {setPublic("o/r"), writes(setReaders("o/other")), false},
		"a deletion, by a push":               {remove(), pushes, true},
		"a PUT, by a deletion":                {setReaders("o/r"), writes(remove()), true},
		"a PUT, by a deletion long ago": {setReaders("o/r"), func(h *history) {
			h.write(&wire.Batch{}, remove())
			h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch})
		}, true},
		"a team, by an empty one": {team("a"), writes(team()), true},
	} {
		h := newHistory(t)
		h.write(&wire.Batch{}, setReaders("o/r", "user:a"))
		c.slow.Id, c.slow.UnchangedSince = []byte("slow"), h.Meta().Epoch
		c.later(h)
		entry := h.Position().Next(encoded(&wire.Batch{Format: Format, Commands: []*wire.Command{c.slow}}))
		results, err := h.Apply(entry, func(stamp time.Time) time.Time { return stamp })
		require.NoError(t, err)
		require.Equal(t, c.overtaken, results["slow"].Overtaken, name)
	}
}

func TestAnOwnersScopeComesFromReadableRepositoriesAlone(t *testing.T) {
	h := openAt(t, t.TempDir())
	// These are of format 1, so they are listed by audience only by the next entry.
	old := &wire.Batch{Format: 1, Visible: 1, Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}}
	for i := range fold.ConvertedPerEntry + 1 {
		old.Commands = append(old.Commands, setReaders(fmt.Sprint("o/", i), "user:staff"))
	}
	old.Commands = append(old.Commands, setReaders("o/r", "user:guest"))
	for i, cmd := range old.Commands {
		cmd.Id = fmt.Append(nil, "old", i)
	}
	h.apply(h.Position().Next(encoded(old)))
	seq := h.push("o/r", "c1", 3)
	h.publish(seq)

	scope := func(user, text string) []any {
		resp := h.begin(user, text, 0)
		return []any{resp.Scoped, resp.Shards, resp.Absent}
	}
	require.Equal(t, scope("", "org:nobody"), scope("", "org:o"))
	require.Equal(t, []any{true, []uint32{}, []uint32{0}}, scope("", "org:o"))
	require.Equal(t, []any{true, []uint32{3}, []uint32(nil)}, scope("guest", "org:o"))
	require.Equal(t, []any{false, []uint32(nil), []uint32(nil)}, scope("staff", "org:o"))
	h.write(&wire.Batch{}, setPublic("o/r"))
	require.Equal(t, []any{true, []uint32{3}, []uint32(nil)}, scope("", "org:o"))
}

func TestASnapshotFromBeforeAUserFirstJoinedShowsThemNothing(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("o/r", "team:eng"))
	h.publish(h.push("o/r", "c1", 0))
	before := h.Meta().Epoch

	h.write(&wire.Batch{}, setTeam("eng", "u"))
	joined := h.Meta().Epoch
	h.write(&wire.Batch{}, setTeam("eng"))
	h.write(&wire.Batch{}, setTeam("eng", "u"))
	require.Equal(t, "c1", h.sees(joined, "u"))
	require.Equal(t, "-", h.sees(before, "u"))
}

func TestARepositoryOpenedSinceIsEmptyAtASnapshotThatLacksItAndHiddenAtOneThatHasIt(t *testing.T) {
	h := newHistory(t)
	lacks := h.Meta().Epoch
	seq := h.push("o/r", "c1", 0)
	accepted := h.Meta().Epoch
	h.publish(seq)
	published := h.Meta().Epoch
	h.write(&wire.Batch{}, setPublic("o/r"))

	at := func(snapshot uint64) (repo *wire.Repo) {
		require.NoError(t, h.Read(func(v *View) error {
			found, err := v.Search.GetRepo(&wire.GetRepoRequest{Credentials: &wire.Credentials{}, Name: "o/r", Snapshot: snapshot}, dawn)
			repo = found.GetRepo()
			return err
		}))
		return repo
	}
	require.NotNil(t, at(lacks))
	require.Nil(t, at(lacks).Indexed)
	require.Nil(t, at(accepted))
	require.Nil(t, at(published))
	require.Equal(t, "c1", at(0).GetIndexed().GetId())
}

// pendingRemoval returns a history in which o/r is at c1, team t reads it, and the push of c2 is pending.
func pendingRemoval(t *testing.T, dir string, members ...string) (h *history, seq uint64) {
	h = openAt(t, dir)
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}}, setReaders("o/r", "team:t"), setTeam("t", members...))
	h.publish(h.push("o/r", "c1", 0))
	return h, h.push("o/r", "c2", 0)
}

func TestADeletionEndsAWaitOnlyOnceSearchesSeeIt(t *testing.T) {
	h, _ := pendingRemoval(t, t.TempDir(), "alice")
	require.Equal(t, "1#2", h.awaited(setTeam("t", "alice", "bob")))
	ask := func() (err error) {
		h.view(func(v *View) {
			var searchable bool
			searchable, err = v.Searchable(&wire.AwaitPushRequest{Repo: 1, PushNumber: 2})
			require.False(t, searchable)
		})
		return err
	}

	deletion := &wire.Command{Id: []byte("deletion"), Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: "o/r"}}}
	h.apply(h.Position().Next(encoded(&wire.Batch{Format: Format, TimeMs: dawn.UnixMilli(), Commands: []*wire.Command{deletion}})))
	require.Equal(t, "c1 wait", h.sees(0, "alice", "bob"))
	require.NoError(t, ask(), "bob is still held back")

	h.write(&wire.Batch{})
	require.Equal(t, "- -", h.sees(0, "alice", "bob"))
	require.True(t, api.HasCode(ask(), api.CodeNotFound))
}

func TestAnEmbargoGoesByTheTeamsOfItsBeginning(t *testing.T) {
	dir := t.TempDir()
	h, seq := pendingRemoval(t, dir, "alice")
	h.write(&wire.Batch{}, setReaders("o/r", "user:alice", "user:bob"))
	h.write(&wire.Batch{}, setTeam("t", "bob"))
	require.Equal(t, "c1 wait", h.sees(0, "alice", "bob"))

	h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch})
	require.NoError(t, h.Close())
	h = openAt(t, dir)
	require.Equal(t, "c1 wait", h.sees(0, "alice", "bob"), "the horizon has passed its beginning")

	held := h.Meta().Epoch
	h.publish(seq)
	h.write(&wire.Batch{SnapshotHorizon: held})
	require.Equal(t, "c2 c2", h.sees(0, "alice", "bob"))
	require.Equal(t, "c1 wait", h.sees(held, "alice", "bob"), "it has ended, and a snapshot still has it")

	h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch})
	h.view(func(v *View) {
		require.True(t, v.rows.HoldsOnly(rows.In(rows.TableHistory), rows.In(rows.TableHistory).End()))
		require.True(t, v.rows.HoldsOnly(rows.In(rows.TableMembership), rows.In(rows.TableMembership).End(), rows.In(rows.TableMembership).Text("bob").Text("t")))
	})
}

func TestTheSameReadersMayBeOtherPeopleAtASecondGrant(t *testing.T) {
	h, _ := pendingRemoval(t, t.TempDir(), "alice", "bob")
	h.write(&wire.Batch{}, setReaders("o/r", "team:t", "user:guest"))
	h.write(&wire.Batch{}, setReaders("o/r", "team:t"))
	h.write(&wire.Batch{}, setTeam("t", "alice"))
	h.write(&wire.Batch{}, setReaders("o/r", "team:t", "user:bob"))
	require.Equal(t, "c1 wait", h.sees(0, "alice", "bob"))
}

func TestARepositoryLagsUntilItsDeletionIsVisible(t *testing.T) {
	dir := t.TempDir()
	h, _ := pendingRemoval(t, dir, "alice")
	remove := &wire.Command{Id: []byte("delete"), Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: "o/r"}}}
	h.apply(h.Position().Next(encoded(&wire.Batch{Format: Format, Commands: []*wire.Command{remove}})))
	behind := func() (names []string) {
		resp, err := h.search(&wire.Credentials{User: "alice"}, "needle", time.Now().Add(time.Minute))
		require.NoError(t, err)
		for _, b := range resp.Lag.Behind {
			names = append(names, b.Repo)
		}
		return names
	}
	require.Equal(t, "c1", h.sees(0, "alice"))
	require.Equal(t, []string{"o/r"}, behind())
	require.NoError(t, h.Close())
	h = openAt(t, dir)
	require.Equal(t, []string{"o/r"}, behind())

	h.write(&wire.Batch{})
	require.Equal(t, "-", h.sees(0, "alice"))
	require.Empty(t, behind())
}

func TestOldReaderListsAreDroppedOverManyEntries(t *testing.T) {
	const repos, readers = 12, 3000
	h := newHistory(t)
	var create, narrow []*wire.Command
	for repo := range repos {
		principals := []string{fmt.Sprint("user:guest", repo)}
		for reader := range readers - 1 {
			principals = append(principals, fmt.Sprint("user:employee", reader))
		}
		name := fmt.Sprint("o/r", repo)
		create = append(create, setReaders(name, principals...))
		narrow = append(narrow, setReaders(name, "user:ann"))
	}
	h.write(&wire.Batch{}, create...)
	h.write(&wire.Batch{}, narrow...)

	listed := h.rowsIn(rows.TableListsOf)
	require.Equal(t, repos*readers+1, listed)
	for range 2 * repos {
		h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch})
		left := h.rowsIn(rows.TableListsOf)
		require.LessOrEqual(t, listed-left, 2*readers, "rows that one entry deleted")
		listed = left
	}
	require.Equal(t, 1, listed)
	require.Equal(t, repos, h.rowsIn(rows.TableFreeList))
}
