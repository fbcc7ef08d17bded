package state

import (
	"fmt"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

const dev, v1 = "o/r:refs/heads/dev", "o/r:refs/tags/v1"

// prepare returns a push to shard 0 as a gateway would make it now.
func (h *history) prepare(name string, commit *wire.Commit) *wire.Command {
	before := h.repo(name)
	accept := &wire.Accept{
		Name: name, Repo: before.GetId(), PushNumber: before.GetAcknowledged().GetNumber(), Commit: commit, Shards: wire.EncodeBitmap(roaring.BitmapOf(0)),
	}
	if parent, ref := api.SplitLongName(name); ref != "" {
		accept.Parent, accept.RefVersion = h.repo(parent).GetId(), before.GetVersion()
	}
	return &wire.Command{Kind: &wire.Command_Accept{Accept: accept}}
}

// index pushes a commit to each name, and publishes them.
func (h *history) index(commit *wire.Commit, names ...string) {
	batch := &wire.Batch{}
	var commands []*wire.Command
	for _, name := range names {
		commands = append(commands, h.prepare(name, commit))
		batch.Publish = append(batch.Publish, h.Meta().LastPush+uint64(len(commands)))
	}
	h.write(batch, commands...)
}

func (h *history) pushPending(name, commit string) uint64 {
	h.write(&wire.Batch{}, h.prepare(name, &wire.Commit{Id: commit}))
	return h.Meta().LastPush
}

func (h *history) refusal(cmd *wire.Command) string { return h.resultOf(cmd).Refusal.GetCode() }

func deleteName(name string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: name}}}
}

func changeRepo(c *wire.SetRepo) *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: c}}
}

// withRefs returns a history in which ann and team t read o/r, which has dev and v1.
func withRefs(t testing.TB) *history {
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("o/r", "user:ann", "team:t"))
	h.index(&wire.Commit{Id: "c1", Branch: "main"}, "o/r")
	h.index(&wire.Commit{Id: "c1", Files: 3}, dev, v1)
	return h
}

// freeIDs lets the ids of all refs that were deleted so far be given again.
func (h *history) freeIDs() {
	h.passFloor()
	h.forgetThePast()
}

func TestRefsFollowTheirRepositoryInTheSameEntry(t *testing.T) {
	h := withRefs(t)
	name := "o/r"
	for _, c := range []*wire.SetRepo{
		{Readers: &wire.Readers{Principals: []string{"user:bob"}}}, {Public: new(true)}, {Stars: new(uint32(5000))},
		{Archived: new(true), WebUrl: new("https://example.com/{path}")}, {NewName: new("P/Moved")}, {Public: new(false)},
	} {
		c.Name = name
		h.write(&wire.Batch{}, changeRepo(c))
		repos.Assign(&name, c.NewName)
		require.Len(t, h.lastUpdate().Access, 3, c)
		parent, ref := h.repo(name), h.repo(name+":refs/tags/v1")
		require.Equal(t, []any{name + ":refs/tags/v1", parent.Word, parent.WebUrl}, []any{ref.Name, ref.Word, ref.WebUrl})
	}
	require.Nil(t, h.repo(v1))
	require.Nil(t, h.repo("p/moved:refs/tags/V1"), "a ref's case is exact")
	require.NotNil(t, h.repo("p/moved:refs/tags/v1"))

	h.pushPending(name+":refs/tags/v1", "c2")
	h.write(&wire.Batch{}, deleteName(name))
	require.Len(t, h.lastUpdate().Access, 3)
	h.freeIDs()
	require.Zero(t, h.rowsIn(rows.TableRepo, rows.TableWord, rows.TableRef, rows.TableRefList, rows.TableRefTotals, rows.TableBranch, rows.TableAudience, rows.TableHistory, rows.TableList, rows.TablePush))
	require.Equal(t, []uint64{0, 0, 0}, []uint64{h.Meta().Repos, h.Meta().Refs, h.Meta().RefFiles})
	require.Equal(t, 2, h.rowsIn(rows.TableFreeRef))
}

func TestDeletingRefsLeavesTheirRepositoryItsReaders(t *testing.T) {
	h := withRefs(t)
	h.write(&wire.Batch{}, deleteName(dev), deleteName(v1))
	h.freeIDs()
	require.True(t, h.canRead("ann", "o/r"))
	require.Equal(t, "o/r", h.selected("ann", "ref:main", 0))
}

func TestNewReadersWaitForEachRefsPendingPush(t *testing.T) {
	for name, grant := range map[string]*wire.Command{
		"public": setPublic("o/r"), "reader": setReaders("o/r", "user:ann", "user:bob"), "team": setTeam("t", "bob"),
	} {
		t.Run(name, func(t *testing.T) {
			h := withRefs(t)
			removal, id := h.pushPending(dev, "c2"), h.repo(dev).Id
			require.Equal(t, fmt.Sprint(id, "#2"), h.awaited(grant))
			require.False(t, access.Word(h.repo(dev).Word).IsPublic(), "shards would file the secret as public")
			require.Equal(t, h.repo("o/r").Word, h.repo(v1).Word)

			begun := h.begin("bob", "repo:o/r ref:*", 0)
			require.Equal(t, []uint32{id}, begun.View.Withheld)
			require.Equal(t, dev, begun.Lag.Behind[0].Repo)
			require.Zero(t, h.begin("bob", "repo:o/r", 0).Lag.Repos)
			require.Empty(t, h.begin("ann", "repo:o/r ref:*", 0).View.Withheld)
			h.view(func(v *View) {
				found, err := v.Search.GetRepo(&wire.GetRepoRequest{Credentials: &wire.Credentials{User: "bob"}, Name: dev}, dawn)
				require.NoError(t, err)
				require.Nil(t, found.Repo.Indexed, "its tree has the secret")
			})

			h.publish(removal)
			require.Empty(t, h.begin("bob", "repo:o/r ref:*", 0).View.Withheld)
			require.Equal(t, h.repo("o/r").Word, h.repo(dev).Word)
			h.write(&wire.Batch{}, deleteName("o/r"))
			h.freeIDs()
			require.Zero(t, h.rowsIn(rows.TableList, rows.TableEmbargo))
		})
	}
}

func TestARefOpensWithoutWaitingForItsDefaultBranch(t *testing.T) {
	h := withRefs(t)
	h.pushPending("o/r", "c2")
	h.pushPending(dev, "c2")
	h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: "o/r", Public: new(true), Stars: new(uint32(30))}))
	require.True(t, access.Word(h.repo(v1).Word).IsPublic())
	require.EqualValues(t, 30, h.begin("ann", "ref:dev", 0).View.StarsOfOpening(h.repo(dev).Id))
}

func TestAbandonedWritesAreOvertakenOnlyByWhatTheyCouldUndo(t *testing.T) {
	pushTo := func(name string) func(*history) *wire.Command {
		return func(h *history) *wire.Command { return h.prepare(name, &wire.Commit{Id: "c2"}) }
	}
	just := func(cmd *wire.Command) func(*history) *wire.Command {
		return func(*history) *wire.Command { return &wire.Command{Kind: cmd.Kind} }
	}
	writes := map[string]func(*history) *wire.Command{
		"push dev": pushTo(dev), "push v1": pushTo(v1), "push default": pushTo("o/r"), "push new": pushTo("o/r:refs/tags/new"),
		"grant": just(setPublic("o/r")), "removal": just(setReaders("o/r")), "rename": just(changeRepo(&wire.SetRepo{Name: "o/r", NewName: new("p/r")})),
		"delete": just(deleteName("o/r")), "delete dev": just(deleteName(dev)), "delete new": just(deleteName("o/r:refs/tags/new")),
		"drop": just(changeRepo(&wire.SetRepo{Name: "o/r", DropRefs: true})),
		"drop by a repeat": func(h *history) *wire.Command {
			cmd := h.prepare("o/r", &wire.Commit{Id: "c1"})
			cmd.GetAccept().Repeat, cmd.GetAccept().DropRefs = true, true
			return cmd
		},
		"take over": func(h *history) *wire.Command { return h.takeOver("elsewhere") },
		"repeat dev": func(h *history) *wire.Command {
			cmd := h.prepare(dev, &wire.Commit{Id: "c1"})
			cmd.GetAccept().Repeat = true
			return cmd
		},
	}
	for pair, want := range map[[2]string]bool{
		{"grant", "push dev"}: true, {"grant", "push new"}: true, {"grant", "repeat dev"}: true, {"rename", "push dev"}: true,
		{"drop", "push new"}: true, {"drop by a repeat", "push new"}: true,
		{"delete", "push new"}: true, {"take over", "push dev"}: true, {"delete dev", "push dev"}: true,
		{"push dev", "grant"}: true, {"push new", "grant"}: true, {"push new", "delete new"}: true,
		{"removal", "push dev"}: false, {"push dev", "push v1"}: false, {"push dev", "push default"}: false,
		{"push default", "push dev"}: false, {"delete dev", "push v1"}: false, {"push new", "delete dev"}: false,
	} {
		h := withRefs(t)
		h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: "o/r", Source: new("here")}))
		abandoned := writes[pair[0]](h)
		abandoned.UnchangedSince = h.Meta().Epoch
		h.resultOf(writes[pair[1]](h))
		require.Equal(t, want, h.resultOf(abandoned).Overtaken, "%s, after %s", pair[0], pair[1])
	}
}

func (h *history) takeOver(source string) *wire.Command {
	cmd := h.prepare("o/r", &wire.Commit{Id: "from " + source})
	cmd.GetAccept().Source, cmd.GetAccept().TakeOver = source, true
	return cmd
}

func TestATakeOverDeletesTheOldSourcesRefs(t *testing.T) {
	for _, repeats := range []bool{false, true} {
		h := withRefs(t)
		h.write(&wire.Batch{}, h.takeOver("here"))
		require.EqualValues(t, 2, h.Meta().Refs, "it had no other source")
		cmd := h.takeOver("elsewhere")
		if repeats {
			cmd.GetAccept().Repeat, cmd.GetAccept().Commit.Id = true, "from here"
		}
		require.NotZero(t, h.resultOf(cmd).Version, "the answer waits until searches see that")
		require.Zero(t, h.Meta().Refs)
		require.Len(t, h.lastUpdate().Access, 2)
	}
}

func TestAPushToARefIsJudgedByItsRepository(t *testing.T) {
	h := withRefs(t)
	h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: "o/r", Source: new("here")}))
	for _, name := range []string{dev, "o/r:refs/heads/new"} {
		guess, stranger, own := h.prepare(name, &wire.Commit{Id: "c2"}), h.prepare(name, &wire.Commit{Id: "c2"}), h.prepare(name, &wire.Commit{Id: "c2"})
		guess.GetAccept().Guess, stranger.GetAccept().Source, own.GetAccept().Source = true, "there", "here"
		own.GetAccept().Evidence = wire.Evidence_EVIDENCE_OWN
		require.Equal(t, []string{api.CodeHasReaders, api.CodeOtherSource, ""}, []string{h.refusal(guess), h.refusal(stranger), h.refusal(own)})
		require.Empty(t, h.repo(name).Source)
	}
}

func TestASlowWriteMeetsNoReusedIDAndNoRecreatedRepository(t *testing.T) {
	h := withRefs(t)
	old := h.repo(dev)
	slow, toNew := h.prepare(dev, &wire.Commit{Id: "c2"}), h.prepare("o/r:refs/tags/new", &wire.Commit{Id: "c1"})
	h.write(&wire.Batch{}, deleteName(dev))
	for range 3 {
		h.forgetThePast()
	}
	h.index(&wire.Commit{Id: "early"}, "o/r:refs/heads/early")
	require.NotEqual(t, old.Id, h.repo("o/r:refs/heads/early").Id, "a checkpoint may still have its files")

	h.freeIDs()
	h.index(&wire.Commit{Id: "other"}, dev)
	require.Equal(t, old.Id, h.repo(dev).Id)
	require.Equal(t, api.CodeBaseMismatch, h.refusal(slow))
	move := &wire.MoveTree{Repo: old.Id, RefVersion: old.Version, PushNumber: 1}
	require.Equal(t, api.CodeBaseMismatch, h.refusal(&wire.Command{Kind: &wire.Command_MoveTree{MoveTree: move}}))

	h.write(&wire.Batch{}, deleteName("o/r"))
	require.Equal(t, api.CodeNotFound, h.refusal(toNew))
	h.write(&wire.Batch{}, setPublic("o/r"))
	require.Equal(t, api.CodeBaseMismatch, h.refusal(toNew))
}

func TestACatalogThatIsBehindDoesNotTakeAnEarlierRefForTheAwaitedOne(t *testing.T) {
	h := withRefs(t)
	for _, id := range []uint32{h.repo(dev).Id, wire.RefBit | 9} {
		h.view(func(v *View) {
			searchable, err := v.Searchable(&wire.AwaitPushRequest{Repo: id, PushNumber: 1, Accepted: v.meta.Epoch + 1})
			require.NoError(t, err)
			require.False(t, searchable)
		})
	}
}

func TestAnIDIsNotReusedWhileABundleIsKeptUnderIt(t *testing.T) {
	h := withRefs(t)
	push, id := h.prepare(dev, &wire.Commit{Id: "c2"}), h.repo(dev).Id
	bundle := h.newObject("bundle")
	push.GetAccept().Bundles = []*wire.BundleRef{{Object: bundle}}
	h.write(&wire.Batch{}, push)
	h.write(&wire.Batch{LostPushes: []*wire.LostPush{{Seq: h.Meta().LastPush, Repo: id, Bundles: []string{bundle}}, {Seq: 1, Repo: 1}}})
	h.write(&wire.Batch{}, deleteName(dev))
	for range 3 {
		h.freeIDs()
	}
	require.Zero(t, h.rowsIn(rows.TableFreeRef), "o/r is still damaged, and may need the bundle")

	h.publish(h.replace("c2"))
	for range 4 {
		h.freeIDs()
	}
	require.Equal(t, 1, h.rowsIn(rows.TableFreeRef))
}

func TestALostShardTakesTheRefsThatItsCheckpointHad(t *testing.T) {
	h := withRefs(t)
	mark := &wire.MarkShardRepos{Through: h.Meta().LastRepo, RefsMadeBy: h.Meta().Epoch}
	h.index(&wire.Commit{Id: "c1"}, "o/later", "o/r:refs/tags/later")
	h.write(&wire.Batch{LostShards: []uint32{0}})
	for more := true; more; more = mark.After != 0 {
		mark.After = h.resultOf(&wire.Command{Kind: &wire.Command_MarkShardRepos{MarkShardRepos: mark}}).Repo
	}
	h.view(func(v *View) {
		_, names := v.Search.DamagedRepos()
		require.Equal(t, []string{"o/r", dev, v1}, names)
	})
}

func tagNames(repo string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(repo, ":refs/tags/t", i))
	}
	return names
}

func TestOnlyGrowthPastALimitIsRefused(t *testing.T) {
	h := openAt(t, t.TempDir())
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 1, Replicas: 1}}, setPublic("o/r"), setPublic("o/last"))
	pushFiles := func(name string, files uint64) string {
		return h.refusal(h.prepare(name, &wire.Commit{Id: fmt.Sprint(files), Files: files}))
	}
	h.index(&wire.Commit{Id: "c1"}, tagNames("o/r", api.MaxRefs-2)...)
	require.Empty(t, pushFiles(dev, limits.RepoRefFilesPerShard-1))
	require.Equal(t, api.CodeTooLarge, pushFiles(v1, 2))
	require.Nil(t, h.repo(v1))
	require.Empty(t, pushFiles(v1, 1))
	require.Equal(t, api.CodeTooLarge, pushFiles("o/r:refs/tags/one-more", 0))
	require.Empty(t, pushFiles("o/r", 0), "the default branch is never refused for its refs")
	h.view(func(v *View) { require.Equal(t, api.MaxRefs*membersPerRef, v.MembersMoved(setReaders("o/r"))) })

	for i := 1; i < limits.RefFilesPerShard/limits.RepoRefFilesPerShard; i++ {
		h.write(&wire.Batch{}, setPublic(fmt.Sprint("o/", i)))
		require.Empty(t, pushFiles(fmt.Sprint("o/", i, ":refs/tags/v1"), limits.RepoRefFilesPerShard))
	}
	require.Equal(t, api.CodeTooLarge, pushFiles("o/last:refs/tags/v1", 1))
	require.Empty(t, pushFiles(v1, 0))
	require.Empty(t, pushFiles("o/last:refs/tags/v1", 1))
}
