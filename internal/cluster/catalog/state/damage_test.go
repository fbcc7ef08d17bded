package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

// replace accepts a push that replaces all of o/r, and returns its seq.
func (h *history) replace(commit string) uint64 {
	before := h.repo("o/r")
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
		Name: before.Name, Repo: before.Id, PushNumber: before.Acknowledged.Number, Commit: &wire.Commit{Id: commit}, Replaces: true,
	}}})
	return h.Meta().LastPush
}

func (h *history) lose(seq uint64) {
	h.write(&wire.Batch{LostPushes: []*wire.LostPush{{Seq: seq, Repo: 1}}})
}

func (h *history) view(f func(*View)) {
	require.NoError(h.t, h.Read(func(v *View) error { f(v); return nil }))
}

func (h *history) lastUpdate() (u *wire.Update) {
	h.view(func(v *View) {
		updates, err := v.Updates(v.meta.Epoch - 1)
		require.NoError(h.t, err)
		u = updates[0]
	})
	return u
}

func damagedIn(t testing.TB, view *wire.View) *roaring.Bitmap {
	repos, err := wire.DecodeBitmap(view.Damaged.GetRepos())
	require.NoError(t, err)
	return repos
}

func TestOnlyAReplacingPushFromAfterTheLossHeals(t *testing.T) {
	dir := t.TempDir()
	h := openAt(t, dir)
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}}, setReaders("o/r", "user:u"))
	damaged := func(snapshot uint64) bool {
		resp := h.begin("u", "word", snapshot)
		require.Equal(t, len(resp.Damaged) > 0, damagedIn(t, resp.View).Contains(1))
		return len(resp.Damaged) > 0
	}
	lost := h.push("o/r", "c1", 0)
	early := h.replace("c2")
	h.lose(lost)
	h.publish(lost)
	h.publish(early)
	require.True(t, damaged(0), "shards may leave out that push too")
	require.Empty(t, h.begin("stranger", "word", 0).Damaged)

	change := h.push("o/r", "c3", 0)
	require.True(t, h.lastUpdate().Accepted[0].ToDamaged, "a change may depend on what was lost")
	healing := h.replace("c3")
	h.write(&wire.Batch{Publish: []uint64{change, healing}})
	require.Equal(t, []uint64{change}, h.lastUpdate().Published, "shards can drop only what earlier entries published")
	before := h.Meta().Epoch
	h.publish(healing)
	require.Equal(t, []uint32{1}, h.lastUpdate().Cleared)

	require.NoError(t, h.Close())
	h = openAt(t, dir)
	require.False(t, damaged(0))
	require.True(t, damaged(before))
	h.lose(lost)
	require.False(t, damaged(0), "a replica that replays the log reports the same loss again")
	h.lose(healing)
	require.True(t, damaged(0))
}

// pushBundle accepts a push on shard 0, and returns what a replica that can't read it reports.
func (h *history) pushBundle(name string, commit *wire.Commit) *wire.LostPush {
	before, bundle := h.repo(name), h.newObject("bundle")
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
		Name: name, Repo: before.Id, PushNumber: before.Acknowledged.GetNumber(), Commit: commit, Replaces: commit.RefillOf != 0,
		Bundles: []*wire.BundleRef{{Object: bundle, Salt: 7}}, Shards: wire.EncodeBitmap(roaring.BitmapOf(0)),
	}}})
	return &wire.LostPush{Seq: h.Meta().LastPush, Repo: before.Id, Bundles: []string{bundle}}
}

func TestNoPushIsPassedOverBeforeItsBundlesAreKept(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setPublic("o/r"))
	first, second := h.pushBundle("o/r", &wire.Commit{Id: "c1"}), h.pushBundle("o/r", &wire.Commit{Id: "c2"})
	h.write(&wire.Batch{Publish: []uint64{first.Seq, second.Seq}, LostPushes: []*wire.LostPush{first}})
	h.view(func(v *View) {
		require.True(t, v.Damage.GivenUp(first))
		require.False(t, v.Damage.GivenUp(second))
	})
	h.write(&wire.Batch{LostPushes: []*wire.LostPush{second}})
	h.view(func(v *View) {
		require.True(t, v.Damage.GivenUp(second))
		require.Len(t, v.Damage.KeptBundles(1), 2)
		require.EqualValues(t, 7, v.Damage.KeptBundles(1)[0].Salt)
	})

	h.publish(h.pushBundle("o/r", &wire.Commit{Id: "c2", RefillOf: 2}).Seq)
	refilled := h.Meta().Epoch
	h.forgetThePast()
	h.view(func(v *View) {
		require.True(t, v.Damage.GivenUp(second), "a replica may replay the log")
		require.True(t, v.Objects.IsKeptForRefill(first.Bundles[0]))
		require.Equal(t, refilled, v.Checkpoints.Renewal(new(uint32(0))).GetUnstored())
	})
	h.passFloor()
	h.passFloor()
	h.forgetThePast()
	h.view(func(v *View) {
		require.Empty(t, v.Damage.KeptBundles(1))
		require.False(t, v.Objects.IsKeptForRefill(first.Bundles[0]))
	})
}

// passFloor lets the log floor pass all that has happened.
func (h *history) passFloor() {
	reached := h.Meta().Epoch
	for range 2 {
		for shard := range h.Meta().Cluster.Shards {
			h.commit(shard)
		}
	}
	h.forgetThePast()
	require.GreaterOrEqual(h.t, h.Meta().LogFloor, reached)
}

func TestABundleIsKeptForEveryDamagedRepositoryWhicheverItCameWith(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setPublic("o/upstream"), setPublic("o/fork"))
	first, second := h.pushBundle("o/upstream", &wire.Commit{Id: "c1"}), h.pushBundle("o/upstream", &wire.Commit{Id: "c2"})
	fork := h.pushBundle("o/fork", &wire.Commit{Id: "c1"})
	h.write(&wire.Batch{Publish: []uint64{first.Seq, second.Seq}})
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: "o/upstream"}}})
	h.write(&wire.Batch{LostPushes: []*wire.LostPush{first}})
	h.view(func(v *View) { require.False(t, v.Damage.GivenUp(second), "its bundle isn't kept yet") })
	h.write(&wire.Batch{LostPushes: []*wire.LostPush{second}})

	// The fork's loss shows only after its upstream's damage is forgotten.
	h.passFloor()
	h.write(&wire.Batch{Publish: []uint64{fork.Seq}, LostPushes: []*wire.LostPush{fork}})
	for range 3 {
		h.passFloor()
	}
	var offered []string
	h.view(func(v *View) {
		for _, ref := range v.Damage.KeptBundles(fork.Repo) {
			require.True(t, v.Objects.IsHeld(ref.Object))
			offered = append(offered, ref.Object)
		}
	})
	require.ElementsMatch(t, slices.Concat(fork.Bundles, first.Bundles, second.Bundles), offered)
	require.Equal(t, fork.Bundles[0], offered[0])

	h.publish(h.pushBundle("o/fork", &wire.Commit{Id: "c1", RefillOf: 1}).Seq)
	for range 3 {
		h.passFloor()
	}
	for _, bundle := range offered {
		h.view(func(v *View) { require.False(t, v.Objects.IsHeld(bundle)) })
	}
}

func replaceKept(lost *wire.LostPush, rest *wire.BundleRef, quietAt uint64) *wire.Command {
	return &wire.Command{Kind: &wire.Command_ReplaceKept{ReplaceKept: &wire.ReplaceKept{Bundle: lost.Bundles[0], Rest: rest, QuietAt: quietAt}}}
}

func TestAKeptBundleIsReplacedOnlyOnceAllDamageIsKnown(t *testing.T) {
	h := newHistory(t)
	quietSince := func(earlier uint64) (epoch uint64) {
		h.view(func(v *View) { epoch = v.Damage.DamageQuietSince(earlier) })
		return epoch
	}
	h.write(&wire.Batch{}, setPublic("o/upstream"), setPublic("o/fork"))
	upstream, fork := h.pushBundle("o/upstream", &wire.Commit{Id: "c1"}), h.pushBundle("o/fork", &wire.Commit{Id: "c1"})
	h.write(&wire.Batch{Publish: []uint64{upstream.Seq, fork.Seq}, LostPushes: []*wire.LostPush{upstream}})
	require.Zero(t, quietSince(0))
	h.forgetThePast()
	quiet := quietSince(0)
	require.NotZero(t, quiet)
	require.NotEmpty(t, h.refusal(replaceKept(upstream, nil, quiet)), "a shard may have yet to apply the fork")

	h.write(&wire.Batch{LostPushes: []*wire.LostPush{fork}})
	h.passFloor()
	require.NotEmpty(t, h.refusal(replaceKept(upstream, nil, quiet)), "the fork's tree wasn't read")

	quiet = quietSince(quiet)
	h.passFloor()
	rest := &wire.BundleRef{Object: "rest", Salt: 9}
	require.Empty(t, h.refusal(replaceKept(upstream, rest, quiet)))
	require.Empty(t, h.refusal(replaceKept(upstream, &wire.BundleRef{Object: "a repeat"}, quiet)))
	require.Empty(t, h.refusal(replaceKept(fork, nil, quiet)))
	h.passFloor()
	h.view(func(v *View) {
		kept := v.Damage.KeptBundles(fork.Repo)
		require.Len(t, kept, 1)
		require.Equal(t, rest.String(), kept[0].String())
		require.True(t, v.Objects.IsHeld(rest.Object))
		require.False(t, v.Objects.IsHeld(upstream.Bundles[0]) || v.Objects.IsHeld(fork.Bundles[0]))
	})
}

func TestAShardIsHealingUntilTheHorizonPassesTheEndOfItsDamage(t *testing.T) {
	h := newHistory(t)
	healing := func(shard uint32) (is bool) {
		h.view(func(v *View) { is = v.GetCheckpoints(&wire.GetCheckpointsRequest{Shard: shard}).Healing })
		return is
	}
	h.write(&wire.Batch{}, setPublic("o/r"))
	lost := h.pushBundle("o/r", &wire.Commit{Id: "c1"})
	require.False(t, healing(0))
	h.write(&wire.Batch{Publish: []uint64{lost.Seq}, LostPushes: []*wire.LostPush{lost}})
	h.forgetThePast()
	require.True(t, healing(0))
	require.False(t, healing(1), "the repository has no file there")

	h.publish(h.pushBundle("o/r", &wire.Commit{Id: "c1", RefillOf: 1}).Seq)
	require.True(t, healing(0))
	h.forgetThePast()
	require.False(t, healing(0))
}

// commitKeeping commits an empty checkpoint that keeps some earlier files.
func commitKeeping(h *history, shard uint32, ids ...string) {
	next := &wire.Checkpoint{Id: h.newObject("id"), Epoch: h.Meta().Epoch}
	h.view(func(v *View) { next.Parent = v.Checkpoints.Of(&shard)[0].Id })
	commit := &wire.CommitCheckpoint{Shard: &shard, Checkpoint: next, Keep: ids}
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_CommitCheckpoint{CommitCheckpoint: commit}})
}

func TestAnEarlierCheckpointsFileIsHeldForAsLongAsEachNewOneAsks(t *testing.T) {
	h := newHistory(t)
	shard := uint32(0)
	lost := &wire.CheckpointFile{Name: "lost", Parts: []string{h.newObject("part"), h.newObject("part")}}
	other := &wire.CheckpointFile{Name: "other", Parts: []string{h.newObject("part")}}
	h.commit(shard, lost, other)
	for range 3 {
		commitKeeping(h, shard, lost.ID(), "no file's id")
		h.passHorizons()
	}
	h.view(func(v *View) {
		require.Len(t, v.GetCheckpoints(&wire.GetCheckpointsRequest{Shard: shard}).KeptFiles, 1)
		require.True(t, v.Objects.IsOnlyKeptForRefill(lost.Parts[1]))
		require.False(t, v.Objects.IsHeld(other.ID()))
	})
	h.commit(shard)
	h.passHorizons()
	h.view(func(v *View) { require.Subset(t, v.Objects.Garbage("", 10), lost.Parts) })
}

func TestABundleStaysKeptIfItsRepositoryIsDamagedAgainJustAfterHealing(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setPublic("o/r"))
	lost := h.pushBundle("o/r", &wire.Commit{Id: "c1"})
	h.write(&wire.Batch{Publish: []uint64{lost.Seq}, LostPushes: []*wire.LostPush{lost}})
	refill := h.pushBundle("o/r", &wire.Commit{Id: "c1", RefillOf: 1})
	h.publish(refill.Seq)
	refill.Bundles = lost.Bundles
	h.write(&wire.Batch{LostPushes: []*wire.LostPush{refill}})
	for range 3 {
		h.passFloor()
	}
	h.view(func(v *View) { require.True(t, v.Objects.IsKeptForRefill(lost.Bundles[0])) })
}

func TestACursorEndsOnlyIfARepositoryThatRankedItMayHaveChanged(t *testing.T) {
	t.Run("it loses an earlier push", func(t *testing.T) { testCursorAfterLosses(t, false, false) })
	t.Run("it does so once it is healed", func(t *testing.T) { testCursorAfterLosses(t, true, false) })
	t.Run("it is healed and damaged again", func(t *testing.T) { testCursorAfterLosses(t, true, true) })
}

func testCursorAfterLosses(t *testing.T, heals, losesALaterPush bool) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("o/r", "user:u"))
	before := h.pushBundle("o/r", &wire.Commit{Id: "c1"})
	h.publish(before.Seq)
	first := h.begin("u", "word", 0)
	nextPage := func(user, text string) error {
		_, err := h.nextPage(user, text, first)
		return err
	}
	after := h.pushBundle("o/r", &wire.Commit{Id: "c2"})
	h.publish(after.Seq)
	h.write(&wire.Batch{LostPushes: []*wire.LostPush{after}})
	require.NoError(t, nextPage("u", "word"))
	if heals {
		h.publish(h.pushBundle("o/r", &wire.Commit{Id: "c2", RefillOf: 2}).Seq)
		require.NoError(t, nextPage("u", "word"))
	}

	lost := before
	if losesALaterPush {
		lost = h.pushBundle("o/r", &wire.Commit{Id: "c3"})
	}
	h.view(func(v *View) { require.False(t, v.Damage.GivenUp(&wire.LostPush{Seq: lost.Seq, Repo: lost.Repo})) })
	h.write(&wire.Batch{LostPushes: []*wire.LostPush{lost}})
	h.view(func(v *View) {
		require.True(t, v.Damage.GivenUp(lost))
		require.Equal(t, !heals || losesALaterPush, v.Damage.NeedsFullPush(lost.Repo))
	})
	require.True(t, api.HasCode(nextPage("u", "word"), api.CodeSnapshotExpired))
	require.NoError(t, nextPage("u", "word -repo:o/r"))
	require.NoError(t, nextPage("stranger", "word"))
}

// nextPage begins a later page of a user's search.
func (h *history) nextPage(user, text string, first *wire.BeginResponse) (resp *wire.BeginResponse, err error) {
	parsed, err := query.Parse(text)
	require.NoError(h.t, err)
	req := &wire.BeginRequest{
		Credentials: &wire.Credentials{User: user}, Query: text,
		Snapshot: first.View.ContentEpoch, FirstPageEpoch: first.View.AccessEpoch, RankedAt: first.Head,
	}
	h.view(func(v *View) { resp, err = v.Search.Begin(req, parsed, dawn) })
	return resp, err
}

func deleteRepo(name string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: name}}}
}

// Shards rank by all that the caller could read at the first page, less what the view calls damaged.
func TestADamagedRepositoryRanksNoPageAfterItsCallerHasLostIt(t *testing.T) {
	for name, loss := range map[string]*wire.Command{"revoked": setReaders("o/r", "user:other"), "deleted": deleteRepo("o/r")} {
		for _, text := range []string{"word", "repo:o/r", "org:o", "org:o OR org:p", "org:o ref:HEAD", "org:o ref:*", "org:o OR repo:p/r"} {
			t.Run(name+" "+text, func(t *testing.T) {
				h := newHistory(t)
				h.write(&wire.Batch{}, setReaders("o/r", "user:u"))
				lost := h.push("o/r", "c1", 0)
				h.publish(lost)
				h.lose(lost)
				first := h.begin("u", text, 0)
				require.Equal(t, []string{"o/r"}, first.Damaged)

				h.write(&wire.Batch{}, loss)
				next, err := h.nextPage("u", text, first)
				require.NoError(t, err)
				require.Equal(t, []uint32{1}, damagedIn(t, next.View).ToArray())
				require.Empty(t, next.View.DamagedSince)
				require.Empty(t, next.Damaged)
				require.Zero(t, next.DamagedRepos)
			})
		}
	}
}

// Its row then looks like that of a repository which ranked the first page, and was only damaged since.
func TestACursorEndsIfARepositoryThatItLeftOutIsDamagedAnew(t *testing.T) {
	for name, damageAnew := range map[string]func(h *history, dir string) *history{
		"after healing, and before a restart": func(h *history, dir string) *history {
			h.publish(h.replace("c3"))
			h.lose(h.push("o/r", "c4", 0))
			require.NoError(h.t, h.Close())
			return openAt(h.t, dir)
		},
		"in the entry that deletes it": func(h *history, _ string) *history {
			lost := h.push("o/r", "c3", 0)
			h.publish(lost)
			h.write(&wire.Batch{LostPushes: []*wire.LostPush{{Seq: lost, Repo: 1}}}, deleteRepo("o/r"))
			return h
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			h := openAt(t, dir)
			h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}}, setPublic("o/r"))
			h.publish(h.push("o/r", "c1", 0))
			lost := h.push("o/r", "c2", 0)
			h.publish(lost)
			h.lose(lost)
			first := h.begin("u", "word", 0)
			require.Equal(t, []string{"o/r"}, first.Damaged)

			_, err := damageAnew(h, dir).nextPage("u", "word", first)
			require.True(t, api.HasCode(err, api.CodeSnapshotExpired), "%v", err)
		})
	}
}

// continueAfterLoss asks for a cursor's next page once a repository that ranked its first has lost data.
func continueAfterLoss(t *testing.T) error {
	h := newHistory(t)
	h.write(&wire.Batch{}, setPublic("o/r"))
	lost := h.pushBundle("o/r", &wire.Commit{Id: "c1"})
	h.publish(lost.Seq)
	first := h.begin("u", "word", 0)
	h.write(&wire.Batch{LostPushes: []*wire.LostPush{lost}})

	_, err := h.nextPage("u", "word", first)
	return err
}

// Shards no longer have the ranks that its later pages need, so it could repeat files.
func TestACursorExpiresOnALossOfWhatRankedIt(t *testing.T) {
	err := continueAfterLoss(t)
	require.True(t, api.HasCode(err, api.CodeSnapshotExpired), "%v", err)
}

// A fix replaces the test above with one that the later pages repeat nothing.
func TestACursorOutlastsALossOfWhatRankedIt(t *testing.T) {
	knownbug.Expect(t, "a loss of data ends the cursors whose order it changes", "the cursor has expired")
	err := continueAfterLoss(t)
	require.False(t, api.HasCode(err, api.CodeSnapshotExpired), "the cursor has expired")
	require.NoError(t, err)
}

func TestShardsThatMayHaveReadALostBundleAreAskedForCheckpoints(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setPublic("o/r"))
	lost := h.pushBundle("o/r", &wire.Commit{Id: "c1"})
	for _, batch := range []*wire.Batch{{LostPushes: []*wire.LostPush{lost}}, {Publish: []uint64{lost.Seq}}} {
		h.write(batch)
		require.True(t, h.lastUpdate().Unstored)
		h.view(func(v *View) { require.Equal(t, v.meta.Epoch, v.Checkpoints.Renewal(new(uint32(0))).GetUnstored()) })
	}
}

func TestARefillIsNoRivalToAClientsPush(t *testing.T) {
	h := newHistory(t)
	lost := h.push("o/r", "c1", 0)
	h.lose(lost)
	accept := func(commit *wire.Commit, replaces bool) {
		h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
			Name: "o/r", Repo: 1, PushNumber: 1, Commit: commit, Replaces: replaces,
		}}})
	}
	digest := h.repo("o/r").Acknowledged.Digest
	for range 2 { // Each of two gateways sends one.
		accept(&wire.Commit{Id: "c1", Digest: digest, RefillOf: 1}, true)
		require.EqualValues(t, 2, h.repo("o/r").Acknowledged.Number)
	}
	accept(&wire.Commit{Id: "c2"}, false)
	last := h.repo("o/r").Acknowledged
	require.Equal(t, "c2", last.Id)
	require.False(t, repos.FollowsLast(&wire.Accept{PushNumber: 1}, last))
}

func TestAPushOfADeletedRepositoryCanBeGivenUp(t *testing.T) {
	h := newHistory(t)
	first, second := h.push("o/r", "c1", 0), h.push("o/r", "c2", 0)
	h.write(&wire.Batch{Publish: []uint64{first, second}})
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: "o/r"}}})
	lost := []*wire.LostPush{{Seq: first, Repo: 1}, {Seq: second, Repo: 1}}
	h.write(&wire.Batch{LostPushes: lost})
	h.view(func(v *View) {
		require.Equal(t, []uint64{first, second}, v.GetCheckpoints(&wire.GetCheckpointsRequest{Unreadable: lost}).GivenUp)
		require.NotZero(t, v.Damage.Row(1).HealedEpoch)
		count, _ := v.Search.DamagedRepos()
		require.Zero(t, count)
	})
}

func TestRenewalLastsUntilNoKeptCheckpointHasTheBadFile(t *testing.T) {
	h := newHistory(t)
	shard, parent := uint32(3), ""
	commit := func(part string) (renewal *wire.Renewal) {
		c := &wire.Checkpoint{Id: fmt.Sprint(h.Meta().Epoch), Parent: parent, Epoch: h.Meta().Epoch, Files: []*wire.CheckpointFile{{Parts: []string{part}}}}
		parent = c.Id
		h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_CommitCheckpoint{CommitCheckpoint: &wire.CommitCheckpoint{Shard: &shard, Checkpoint: c}}})
		h.view(func(v *View) { renewal = v.Checkpoints.Renewal(&shard) })
		return renewal
	}
	commit("bad")
	why := &wire.RenewCheckpoints{Shards: []uint32{shard}, BadFiles: []string{"bad", "collected long ago"}}
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_RenewCheckpoints{RenewCheckpoints: why}})
	require.Equal(t, []string{"bad"}, commit("bad").BadFiles, "this upload began before the report")
	require.Equal(t, []uint32{shard}, h.lastUpdate().Renew)
	require.NotNil(t, commit("good"))
	require.Nil(t, commit("good"))
}

func damagePublic(h *history, repos int) {
	for some := range slices.Chunk(people(0, repos), 1000) {
		var commands []*wire.Command
		var lost []*wire.LostPush
		for i, name := range some {
			commands = append(commands, setPublic("o/"+name))
			lost = append(lost, &wire.LostPush{Seq: 1, Repo: h.Meta().LastRepo + uint32(i) + 1})
		}
		h.write(&wire.Batch{LostPushes: lost}, commands...)
	}
}

func TestDamagedRepositoriesPastThoseNamedAreCounted(t *testing.T) {
	h := newHistory(t)
	damagePublic(h, api.MaxDamaged+100)
	resp := h.begin("anyone", "word -repo:o/user000007", 0)
	require.Len(t, resp.Damaged, api.MaxDamaged)
	require.EqualValues(t, api.MaxDamaged+99, resp.DamagedRepos)
}

// BenchmarkManyDamaged begins searches while 100,000 public repositories are damaged.
func BenchmarkManyDamaged(b *testing.B) {
	const repos = 100_000
	h := newHistory(b)
	damagePublic(h, repos)
	for text, withheld := range map[string]int{"needle": repos, "needle repo:o/user000007": 1, "needle org:other": 0, "needle -org:o": repos} {
		b.Run(text, func(b *testing.B) {
			var resp *wire.BeginResponse
			var err error
			for b.Loop() {
				resp, err = h.search(nil, text, dawn)
				require.NoError(b, err)
			}
			require.EqualValues(b, withheld, damagedIn(b, resp.View).GetCardinality())
		})
	}
}
