package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

const patches = "o/r:history"

func setHistory(name string, setting wire.HistorySetting) *wire.Command {
	return changeRepo(&wire.SetRepo{Name: name, History: &setting})
}

// preparePatches returns a push to a repository's history, as a gateway would make it now.
func preparePatches(h *history, repo string) *wire.Command {
	name := api.LongName(repo, api.HistoryRef)
	end := &wire.HistoryEnd{Rewrites: h.repo(name).Rewrites, BegunMs: dawn.UnixMilli()}
	return h.prepare(name, &wire.Commit{Id: h.repo(repo).Acknowledged.Id, Files: 5, History: end})
}

func (h *history) pushPatches(repo string) (seq uint64) {
	require.Empty(h.t, h.refusal(preparePatches(h, repo)))
	return h.Meta().LastPush
}

func (h *history) fastForward(repo, commit string) *wire.Command {
	push := h.prepare(repo, &wire.Commit{Id: commit})
	push.GetAccept().FastForward = true
	return push
}

// withPatches returns a log in which ann and team t read o/r, and its history is searchable.
func withPatches(t *testing.T) *history {
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("o/r", "user:ann", "team:t"), setHistory("o/r", wire.HistorySetting_HISTORY_READERS))
	h.index(&wire.Commit{Id: "c1"}, "o/r")
	h.publish(h.pushPatches("o/r"))
	return h
}

func (h *history) withholdsPatches(snapshot uint64) bool {
	var withheld []bool
	for _, text := range []string{"x type:diff", "x type:diff repo:o/r", "x type:diff org:o", "x type:diff repo:o/*"} {
		begun := h.begin("ann", text, snapshot)
		withheld = append(withheld, begun.View.Withholds(h.repo(patches).Id), len(begun.WithheldHistories) > 0)
	}
	require.NotContains(h.t, withheld, !withheld[0])
	return withheld[0]
}

func TestOnlyAHistoryPushThatBeganAfterARewriteEndsItsWithholding(t *testing.T) {
	h := withPatches(t)
	before := h.Meta().Visible
	h.write(&wire.Batch{}, h.fastForward("o/r", "c2"))
	require.False(t, h.withholdsPatches(0))
	pending := h.pushPatches("o/r")
	uploading := preparePatches(h, "o/r")

	h.pushPending("o/r", "d1")
	require.True(t, h.withholdsPatches(0))
	require.Equal(t, api.CodeBaseMismatch, h.refusal(uploading))
	h.publish(pending)
	require.True(t, h.withholdsPatches(0), "that push still has the secret")

	healing := h.pushPatches("o/r")
	require.True(t, h.withholdsPatches(0))
	h.publish(healing)
	require.False(t, h.withholdsPatches(0))
	require.True(t, h.withholdsPatches(before))
}

func TestAnotherSourceWithholdsAHistoryWhateverItsPushSays(t *testing.T) {
	h := withPatches(t)
	h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: "o/r", Source: new("first")}))
	push := h.fastForward("o/r", "c2")
	push.GetAccept().Source, push.GetAccept().TakeOver = "second", true
	require.Empty(t, h.refusal(push))
	require.True(t, h.withholdsPatches(0))
}

func TestAHistoryThatTrailsItsBranchLags(t *testing.T) {
	h := withPatches(t)
	lagging := func(text string) uint32 {
		begun, err := h.search(&wire.Credentials{User: "ann"}, text, dawn.Add(time.Hour))
		require.NoError(t, err)
		return begun.Lag.Repos
	}
	require.Zero(t, lagging("x type:diff"))
	h.write(&wire.Batch{Publish: []uint64{h.Meta().LastPush + 1}}, h.fastForward("o/r", "c2"))
	require.Equal(t, []uint32{1, 0, 0}, []uint32{lagging("x type:diff"), lagging("x"), lagging("x type:diff -org:o")})
	overtaken := h.pushPatches("o/r")
	require.EqualValues(t, 1, lagging("x type:diff"))
	h.write(&wire.Batch{}, h.fastForward("o/r", "c3"))
	h.publish(overtaken)
	require.EqualValues(t, 1, lagging("x type:diff repo:o/r"))
	h.publish(h.pushPatches("o/r"))
	require.Zero(t, lagging("x type:diff"))
}

func TestANewCommitHidesNoLagOfAHistoryAtASnapshot(t *testing.T) {
	h := withPatches(t)
	advance := func(at time.Duration, commit string) {
		h.write(&wire.Batch{TimeMs: dawn.Add(at).UnixMilli(), Publish: []uint64{h.Meta().LastPush + 1}}, h.fastForward("o/r", commit))
	}
	snapshot := h.Meta().Visible
	advance(0, "c2")
	h.publish(h.pushPatches("o/r"))
	advance(time.Minute, "c3")
	begun, err := h.beginAs(&wire.BeginRequest{Credentials: &wire.Credentials{Admin: true}, Query: "x type:diff", Snapshot: snapshot}, dawn.Add(time.Minute+time.Second))
	require.NoError(t, err)
	require.EqualValues(t, 1, begun.Lag.Repos)
}

func TestAHistoryThatOneCannotReadLooksLikeNone(t *testing.T) {
	h := withPatches(t)
	h.write(&wire.Batch{}, setPublic("o/r"), setPublic("o/plain"))
	h.pushPending("o/r", "d1")
	require.False(t, access.Word(h.repo(patches).Word).IsPublic())
	answer := func(repo string) string {
		begun := h.begin("bob", "x type:diff repo:"+repo, 0)
		return fmt.Sprint(begun.Absent, begun.Named, begun.Shards, begun.Lag.Repos, begun.WithheldHistories, begun.RefsUs, begun.View.Names, begun.View.Withheld)
	}
	require.Equal(t, answer("o/plain"), answer("o/r"))
	wide := h.begin("bob", "x type:diff", 0)
	require.Empty(t, wide.WithheldHistories)
	require.Zero(t, wide.RefsUs)
}

func TestAHistorysNewReadersWaitForItsPendingPush(t *testing.T) {
	for name, grant := range map[string]*wire.Command{
		"setting": setHistory("o/r", wire.HistorySetting_HISTORY_PUBLIC), "team": setTeam("t", "bob"),
		"reader": changeRepo(&wire.SetRepo{Name: "o/r", Readers: &wire.Readers{Principals: []string{"user:bob"}}}),
	} {
		t.Run(name, func(t *testing.T) {
			h := withPatches(t)
			h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: "o/r", Public: new(true)}))
			pending, id := h.pushPatches("o/r"), h.repo(patches).Id
			require.Equal(t, fmt.Sprint(id, "#2"), h.awaited(grant))
			require.Equal(t, []uint32{id}, h.begin("bob", "x type:diff", 0).View.Withheld)
			h.publish(pending)
			begun := h.begin("bob", "x type:diff repo:o/r", 0)
			require.Empty(t, begun.View.Withheld)
			require.Equal(t, id, begun.View.Names[1])
		})
	}
}

func TestAnAbandonedOpeningOfAHistoryIsOvertakenByItsPush(t *testing.T) {
	h := withPatches(t)
	h.write(&wire.Batch{}, setPublic("o/r"))
	opening, closing := setHistory("o/r", wire.HistorySetting_HISTORY_PUBLIC), setHistory("o/r", wire.HistorySetting_HISTORY_OFF)
	opening.UnchangedSince, closing.UnchangedSince = h.Meta().Epoch, h.Meta().Epoch
	h.pushPatches("o/r")
	require.True(t, h.resultOf(opening).Overtaken)
	require.False(t, h.resultOf(closing).Overtaken)
}

func TestAHistoryLeavesNoRow(t *testing.T) {
	for name, end := range map[string]*wire.Command{"off": setHistory("o/r", wire.HistorySetting_HISTORY_OFF), "deleted": deleteName("o/r")} {
		t.Run(name, func(t *testing.T) {
			h := withPatches(t)
			h.index(&wire.Commit{Id: "c1", Files: 3}, v1)
			h.write(&wire.Batch{}, deleteName(v1))
			require.EqualValues(t, 5, h.Meta().RefFiles)
			h.write(&wire.Batch{}, setPublic("o/r"))
			h.pushPatches("o/r")
			h.pushPending("o/r", "d1")
			h.write(&wire.Batch{}, end)
			h.freeIDs()
			require.Zero(t, h.rowsIn(rows.TableRef, rows.TableRefList, rows.TableRefTotals, rows.TableWithheld, rows.TableTrailing, rows.TableArrival, rows.TableList))
			require.Equal(t, []uint64{0, 0, 0}, []uint64{h.Meta().Histories, h.Meta().Refs, h.Meta().RefFiles})
			require.Equal(t, 2, h.rowsIn(rows.TableFreeRef))
		})
	}
}

func TestFormat6HasNoHistory(t *testing.T) {
	h := replayFixture(t, fixtures[5])
	set := changeRepo(&wire.SetRepo{Name: "six/r", Create: true, History: new(wire.HistorySetting_HISTORY_PUBLIC)})
	h.apply(h.Position().Next(encoded(&wire.Batch{Format: 6, Commands: []*wire.Command{set}})))
	require.Zero(t, h.repo("six/r").History)
	require.Nil(t, h.repo("six/r:history"))
}
