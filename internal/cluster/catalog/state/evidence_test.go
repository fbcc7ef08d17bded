package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

const (
	noEvidence = wire.Evidence_EVIDENCE_NONE
	byOrigin   = wire.Evidence_EVIDENCE_ORIGIN
)

// fromSource returns a push that names a source, with the origin that its repository has.
func (h *history) fromSource(name, commit string, evidence wire.Evidence) *wire.Command {
	cmd := h.prepare(name, &wire.Commit{Id: commit})
	cmd.GetAccept().Source, cmd.GetAccept().Origin, cmd.GetAccept().Evidence = "file://host/o/r", &wire.Origin{}, evidence
	return cmd
}

func (h *history) indexFromSource(name, commit string, evidence wire.Evidence) {
	h.write(&wire.Batch{Publish: []uint64{h.Meta().LastPush + 1}}, h.fromSource(name, commit, evidence))
}

func found(findings ...*wire.Finding) *wire.Command {
	return changeRepo(&wire.SetRepo{Name: "o/r", Findings: findings})
}

func (h *history) withheldFrom(user, text string) []string {
	return h.begin(user, text, 0).WithheldRepos
}

// writeInFormat7 writes as the last release does.
func (h *history) writeInFormat7(batch *wire.Batch, commands ...*wire.Command) {
	epoch := h.Meta().Epoch + 1
	for i, cmd := range commands {
		cmd.Id = fmt.Append(nil, epoch, i)
	}
	batch.Format, batch.TimeMs, batch.Visible, batch.Commands = 7, dawn.UnixMilli(), epoch, commands
	h.apply(h.Position().Next(encoded(batch)))
}

func TestReadersGetNoCommitForWhichNothingVouches(t *testing.T) {
	for name, grant := range map[string]*wire.Command{"public": setPublic("o/r"), "reader": setReaders("o/r", "user:ann")} {
		for _, stated := range []wire.Evidence{wire.Evidence_EVIDENCE_UNRECORDED, noEvidence, wire.Evidence_EVIDENCE_TRUST} {
			t.Run(fmt.Sprint(name, " ", stated), func(t *testing.T) {
				h := newHistory(t)
				h.indexFromSource("o/r", "unpushed", stated)
				require.True(t, h.resultOf(grant).ReadersWait)
				require.Equal(t, "-", h.sees(0, "ann"))
				require.Equal(t, []string{"o/r"}, h.withheldFrom("ann", "x"))
				require.NotEmpty(t, h.refusal(h.fromSource("o/r", "later", stated)))

				h.write(&wire.Batch{}, h.fromSource("o/r", "pushed", byOrigin))
				require.Equal(t, "wait", h.sees(0, "ann"), "the unpushed commit is still the searchable one")
				h.publish(h.Meta().LastPush)
				require.Equal(t, "pushed", h.sees(0, "ann"))
				require.Empty(t, h.withheldFrom("ann", "x"))
			})
		}
	}
}

func TestAPushThatStatesNoEvidenceIsToldToUpgrade(t *testing.T) {
	h := newHistory(t)
	h.indexFromSource("o/r", "c1", wire.Evidence_EVIDENCE_PATH)
	h.write(&wire.Batch{}, setReaders("o/r", "user:ann"))
	require.Equal(t, "c1", h.sees(0, "ann"))
	for _, name := range []string{"o/r", v1} {
		require.Contains(t, h.resultOf(h.fromSource(name, "c2", 0)).Refusal.GetHint(), "Upgrade")
		require.Equal(t, api.CodeHasReaders, h.refusal(h.fromSource(name, "c2", wire.Evidence_EVIDENCE_PATH)))
	}
	named := h.fromSource("o/r", "c2", 0)
	named.GetAccept().TakeOver = true
	require.Empty(t, h.refusal(named))
	require.Empty(t, h.refusal(h.prepare("o/r", &wire.Commit{Id: "c3"})), "it names no source")
}

func TestALostCommitIsWithheldFromEverySnapshotUntilItIsFoundAgain(t *testing.T) {
	for name, findAgain := range map[string]func(h *history) *wire.Command{
		"a check": func(*history) *wire.Command { return found(&wire.Finding{Commit: "c1", Evidence: byOrigin}) },
		"a repeated push": func(h *history) *wire.Command {
			cmd := h.fromSource("o/r", "c1", byOrigin)
			cmd.GetAccept().Repeat = true
			return cmd
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			h.indexFromSource("o/r", "c1", byOrigin)
			h.write(&wire.Batch{}, setReaders("o/r", "team:t"), setTeam("t", "ann"), setHistory("o/r", wire.HistorySetting_HISTORY_READERS))
			h.indexFromSource(v1, "c1", byOrigin)
			h.publish(h.pushPatches("o/r"))
			before := h.Meta().Visible
			h.write(&wire.Batch{}, found(&wire.Finding{Commit: "an earlier one", Lost: true}))
			require.Equal(t, "c1", h.sees(0, "ann"))

			h.write(&wire.Batch{}, found(&wire.Finding{Commit: "c1", Lost: true}))
			require.Len(t, h.lastUpdate().Access, 3, "its ref and its history go with it")
			require.Equal(t, "- -", h.sees(0, "ann")+" "+h.sees(before, "ann"))
			for text, isInScope := range map[string]bool{
				"x": true, "repo:O/R": true, "org:o": true, "repo:o/*": true, "repo:o/{r,s}": true, "x type:diff": true, "ref:*": true,
				"repo:o/other": false, "org:p": false, "repo:o/s*": false, "x -repo:o/r": false, "topic:go": false,
			} {
				require.Equal(t, isInScope, len(h.withheldFrom("ann", text)) == 1, text)
				require.Empty(t, h.withheldFrom("bob", text), "he was never given it")
			}
			require.Empty(t, h.begin("ann", "repo:o/r", 0).Absent)

			h.write(&wire.Batch{}, findAgain(h))
			require.Equal(t, "c1", h.sees(0, "ann"))
			require.Equal(t, h.repo("o/r").Word, h.repo(v1).Word)
		})
	}
}

func TestALostCommitStaysOutOfOldSnapshotsOnceItIsReplaced(t *testing.T) {
	for name, grant := range map[string]*wire.Command{"public": setPublic("o/r"), "reader": setReaders("o/r", "user:ann")} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			h.indexFromSource("o/r", "c1", byOrigin)
			h.indexFromSource(v1, "t1", byOrigin)
			h.write(&wire.Batch{}, grant)
			before := h.Meta().Visible

			h.write(&wire.Batch{}, found(&wire.Finding{Ref: "refs/tags/v1", Commit: "t1", Lost: true}))
			h.indexFromSource(v1, "t2", byOrigin)
			require.False(t, h.begin("ann", "ref:v1", 0).View.Withholds(h.repo(v1).Id))
			require.Equal(t, []string{"o/r"}, h.begin("ann", "ref:v1", before).WithheldRepos)
			require.Equal(t, "c1", h.sees(before, "ann"))
			require.Empty(t, h.begin("ann", "x", before).WithheldRepos)

			h.write(&wire.Batch{}, found(&wire.Finding{Commit: "c1", Lost: true}))
			h.indexFromSource("o/r", "c2", byOrigin)
			require.Equal(t, "c2", h.sees(0, "ann"))
			require.Empty(t, h.withheldFrom("ann", "x"))
			require.NotEqual(t, "c1", h.sees(before, "ann"))
			require.True(t, h.begin("ann", "x", before).View.Withholds(h.repo("o/r").Id))
			require.Equal(t, []string{"o/r"}, h.begin("ann", "x", before).WithheldRepos)
			require.Equal(t, name == "public", len(h.begin("bob", "x", before).WithheldRepos) > 0)

			h.write(&wire.Batch{}, deleteName("o/r"))
			h.freeIDs()
			require.Zero(t, h.rowsIn(rows.TableList), "each use of a list has ended")
		})
	}
}

func TestEachRefIsWithheldByItself(t *testing.T) {
	for name, grant := range map[string]*wire.Command{"public": setPublic("o/r"), "reader": setReaders("o/r", "user:ann")} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			h.indexFromSource("o/r", "c1", byOrigin)
			h.indexFromSource(dev, "unpushed", noEvidence)
			h.indexFromSource(v1, "c1", byOrigin)
			h.write(&wire.Batch{}, grant)
			require.Equal(t, "o/r o/r:tags/v1 +", h.selected("ann", "ref:*", 0))
			require.Empty(t, h.withheldFrom("ann", "ref:dev"), "no reader may learn its name")

			h.write(&wire.Batch{}, found(&wire.Finding{Ref: "refs/tags/v1", Commit: "c1", Lost: true}, &wire.Finding{Ref: "refs/heads/dev", Commit: "unpushed", Lost: true}))
			require.Equal(t, "o/r +", h.selected("ann", "ref:*", 0))
			require.Equal(t, []string{"o/r"}, h.withheldFrom("ann", "ref:v1"))
			require.Empty(t, h.withheldFrom("ann", "ref:dev"))
			require.Empty(t, h.withheldFrom("ann", "x"))
			h.view(func(v *View) {
				listed, err := v.Search.GetRepo(&wire.GetRepoRequest{Credentials: &wire.Credentials{User: "ann"}, Name: "o/r", WithRefs: true}, dawn)
				require.NoError(t, err)
				require.Empty(t, listed.Refs.Repos)
			})

			h.write(&wire.Batch{}, h.fromSource(dev, "pushed", byOrigin))
			require.True(t, h.begin("ann", "ref:dev", 0).View.Withholds(h.repo(dev).Id), "the unpushed commit is still the searchable one")
			h.publish(h.Meta().LastPush)
			require.Equal(t, h.repo("o/r").Word, h.repo(dev).Word)

			h.write(&wire.Batch{}, deleteName("o/r"))
			h.freeIDs()
			require.Zero(t, h.rowsIn(rows.TableList), "each use of a list has ended")
		})
	}
}

func TestAnUpgradeLeavesSharedCommitsReadableAndPrivateOnesWithNoEvidence(t *testing.T) {
	for _, wasShared := range []bool{true, false} {
		h := openAt(t, t.TempDir())
		h.writeInFormat7(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 1, Replicas: 1}})
		h.writeInFormat7(&wire.Batch{Publish: []uint64{1}}, h.fromSource("o/r", "c1", byOrigin))
		h.writeInFormat7(&wire.Batch{Publish: []uint64{2}}, h.fromSource(v1, "c1", byOrigin))
		if wasShared {
			h.writeInFormat7(&wire.Batch{}, setReaders("o/r", "user:bob"), found(&wire.Finding{Commit: "c1", Lost: true}))
		}
		require.Zero(t, h.repo("o/r").Evidence, "the last release keeps none")

		h.write(&wire.Batch{}, setReaders("o/r", "user:ann"))
		require.Equal(t, wasShared, h.canRead("ann", "o/r"))
		h.indexFromSource("o/r", "c2", byOrigin)
		require.Equal(t, wasShared, h.selected("ann", "ref:v1", 0) == "o/r:tags/v1")
	}
}

func TestTrustOutlastsAClientThatKnowsNothingOfIt(t *testing.T) {
	h := newHistory(t)
	setOrigin := func(origin *wire.Origin) {
		h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: "o/r", Source: new("file://host/o/r"), Origin: origin}))
	}
	h.indexFromSource("o/r", "c1", noEvidence)
	h.write(&wire.Batch{}, setReaders("o/r", "user:ann"))
	setOrigin(&wire.Origin{Trusted: true})
	require.False(t, h.canRead("ann", "o/r"), "what is indexed may not have come from the source that is trusted")

	h.indexFromSource("o/r", "c2", 0)
	require.Equal(t, "c2", h.sees(0, "ann"))
	named := h.fromSource("o/r", "c3", 0)
	named.GetAccept().TakeOver = true
	h.write(&wire.Batch{}, named)
	setOrigin(&wire.Origin{Held: "abc"})
	require.True(t, h.repo("o/r").Origin.Trusted)

	setOrigin(&wire.Origin{Held: "abc"})
	require.False(t, h.repo("o/r").Origin.Trusted, "that write has changed nothing else")
	require.True(t, h.canRead("ann", "o/r"))
}

func TestWhatOnlyTrustVouchedForReachesNoReaderWhoComesAfterItsEnd(t *testing.T) {
	h := newHistory(t)
	trust := func(isTrusted bool) {
		h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: "o/r", Source: new("file://host/o/r"), Origin: &wire.Origin{Trusted: isTrusted}}))
	}
	h.indexFromSource("o/r", "c1", noEvidence)
	trust(true)
	h.indexFromSource("o/r", "unpushed", wire.Evidence_EVIDENCE_TRUST)
	trust(false)
	h.write(&wire.Batch{}, setReaders("o/r", "user:ann"))
	require.False(t, h.canRead("ann", "o/r"))
}

func TestAnOriginThatClosesTurnsItsPublicClonePrivate(t *testing.T) {
	h := newHistory(t)
	h.indexFromSource("o/r", "c1", byOrigin)
	isPublicAfter := func(closed bool) bool {
		h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: "o/r", CloneOrigin: &wire.CloneOrigin{Closed: closed}}))
		return h.canRead("", "o/r")
	}
	h.write(&wire.Batch{}, setPublic("o/r"))
	require.Equal(t, []bool{true, false}, []bool{isPublicAfter(false), isPublicAfter(true)})
	h.write(&wire.Batch{}, setPublic("o/r"))
	require.Equal(t, []bool{true, true}, []bool{isPublicAfter(true), isPublicAfter(true)}, "it was closed when it was published")
}

func TestAnOriginCountsAsClosedFromTheStartOnlyIfItsPublisherSaysSo(t *testing.T) {
	for _, isPublisher := range []bool{true, false} {
		h := newHistory(t)
		h.indexFromSource("o/r", "c1", byOrigin)
		h.write(&wire.Batch{}, setPublic("o/r"))
		h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: "o/r", CloneOrigin: &wire.CloneOrigin{Closed: true, Unasked: isPublisher}}))
		require.Equal(t, isPublisher, h.canRead("", "o/r"))
	}
}

func TestAJobReopensACloneWithAClosedOriginOnlyIfItKnowsOfThat(t *testing.T) {
	h := newHistory(t)
	h.indexFromSource("o/r", "c1", byOrigin)
	h.write(&wire.Batch{}, setPublic("o/r"))
	h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: "o/r", CloneOrigin: &wire.CloneOrigin{Closed: true}}))
	publish := func(found *wire.CloneOrigin) *wire.Refusal {
		cmd := changeRepo(&wire.SetRepo{Name: "o/r", Public: new(true), CloneOrigin: found})
		cmd.Id, cmd.Precondition = fmt.Append(nil, found), &wire.Precondition{Exists: true, Versions: []uint64{h.repo("o/r").Version}}
		batch := &wire.Batch{Format: Format, TimeMs: dawn.UnixMilli(), Visible: h.Meta().Epoch + 1, Commands: []*wire.Command{cmd}}
		results, err := h.Apply(h.Position().Next(encoded(batch)), func(stamp time.Time) time.Time { return stamp })
		require.NoError(t, err)
		return results[string(cmd.Id)].Refusal
	}
	require.Contains(t, publish(nil).GetHint(), "Upgrade")
	require.False(t, h.canRead("", "o/r"))
	require.Nil(t, publish(&wire.CloneOrigin{Closed: true, Unasked: true}))
	require.True(t, h.canRead("", "o/r"))
}

func TestAnUnconfirmedPushWithNoSourceWaitsUntilItIsConfirmed(t *testing.T) {
	h := newHistory(t)
	push := func(id string, unconfirmed bool) {
		cmd := h.prepare("o/r", &wire.Commit{Id: id})
		cmd.GetAccept().Unconfirmed = unconfirmed
		h.write(&wire.Batch{}, cmd)
	}
	confirm := func(commit string) *wire.Result {
		return h.resultOf(changeRepo(&wire.SetRepo{Name: "o/r", Confirm: commit}))
	}
	push("unpushed", true)
	h.write(&wire.Batch{}, setReaders("o/r", "user:ann"))
	push("listed", false)
	require.Equal(t, api.CodeChanged, confirm("unpushed").Refusal.GetCode())
	require.False(t, h.canRead("ann", "o/r"))

	require.EqualValues(t, 2, confirm("listed").PushNumber, "its readers wait until the unpushed commit is replaced")
	push("late", true)
	require.True(t, h.canRead("ann", "o/r"), "no push takes a repository from its readers")
}
