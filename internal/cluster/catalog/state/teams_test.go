package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func changeTeam(name string, add, remove []string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_ChangeTeam{ChangeTeam: &wire.ChangeTeam{Name: name, Add: add, Remove: remove}}}
}

func draftCommand(c *wire.DraftTeam) *wire.Command {
	return &wire.Command{Kind: &wire.Command_DraftTeam{DraftTeam: c}}
}

// draft sends members ahead, and returns the command that makes them a team's.
func (h *history) draft(team string, members ...string) *wire.Command {
	id, continues := fmt.Sprint("draft", h.Meta().Epoch), false
	for some := range slices.Chunk(members, identity.MembersAtOnce) {
		h.write(&wire.Batch{}, draftCommand(&wire.DraftTeam{Id: []byte(id), Team: team, Members: some, Continues: continues}))
		continues = true
	}
	return &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: team, Roster: id}}}
}

// resultOf is write, for commands that may be refused. It returns the result of the last.
func (h *history) resultOf(commands ...*wire.Command) *wire.Result {
	epoch := h.Meta().Epoch + 1
	for i, cmd := range commands {
		cmd.Id = fmt.Append(nil, "asked", epoch, i)
	}
	entry := h.Position().Next(encoded(&wire.Batch{Format: Format, TimeMs: dawn.UnixMilli(), Visible: epoch, Commands: commands}))
	h.payloads = append(h.payloads, entry.Payload)
	results, err := h.Apply(entry, func(stamp time.Time) time.Time { return stamp })
	require.NoError(h.t, err)
	return results[string(commands[len(commands)-1].Id)]
}

// awaited says which pushes the answer to a command waits for.
func (h *history) awaited(cmd *wire.Command) (pushes string) {
	result := h.resultOf(cmd)
	require.Nil(h.t, result.Refusal)
	if result.PushNumber != 0 {
		pushes = fmt.Sprintf("%d#%d ", result.Repo, result.PushNumber)
	}
	for _, push := range result.Awaited {
		pushes += fmt.Sprintf("%d#%d ", push.Repo, push.PushNumber)
	}
	return strings.TrimSpace(pushes)
}

func (h *history) rowsIn(tables ...byte) (count int) {
	h.view(func(v *View) {
		for _, table := range tables {
			for range v.rows.Under(rows.In(table)) {
				count++
			}
		}
	})
	return count
}

// forgetThePast writes entries until the horizons have passed all that came before, and nothing is left to sweep.
func (h *history) forgetThePast() {
	for first := true; first || h.newest.Load().catchingUp; first = false {
		h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch})
	}
}

func TestSomeoneWhoJoinsATeamWaitsForItsPendingPushes(t *testing.T) {
	crowd := people(0, identity.MembersAtOnce+1)
	for name, join := range map[string]func(*history) *wire.Command{
		"added":   func(*history) *wire.Command { return changeTeam("t", []string{"bob"}, nil) },
		"put":     func(*history) *wire.Command { return setTeam("t", "alice", "bob") },
		"drafted": func(h *history) *wire.Command { return h.draft("t", "alice", "bob") },
		"put in place of many": func(h *history) *wire.Command {
			if !h.canRead("bob", "o/r") {
				h.write(&wire.Batch{}, changeTeam("t", crowd, nil))
			}
			return setTeam("t", "alice", "bob")
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			h, seq := pendingRemoval(t, dir, "alice")
			h.write(&wire.Batch{}, setReaders("o/second", "team:t"), setReaders("o/first", "team:t"), setReaders("o/other", "team:other"))
			for _, repo := range []string{"o/second", "o/second", "o/second", "o/first", "o/other", "o/other"} {
				h.push(repo, fmt.Sprint(h.Meta().Epoch), 0)
			}
			require.Equal(t, "1#2 2#3", h.awaited(join(h)))
			require.Equal(t, "c1 wait", h.sees(0, "alice", "bob"))
			require.Equal(t, "1#2 2#3", h.awaited(join(h)), "a retry")

			h.forgetThePast()
			require.NoError(t, h.Close())
			h = openAt(t, dir)
			require.Equal(t, "c1 wait", h.sees(0, "alice", "bob"))
			h.publish(seq)
			require.Equal(t, "c2 c2", h.sees(0, "alice", "bob"))
		})
	}
}

func TestAJoinWaitsForAGrantsEmbargoAndARemovalForNone(t *testing.T) {
	h, _ := pendingRemoval(t, t.TempDir(), "alice", "ann", "amy", "abe")
	require.Equal(t, "1#2", h.awaited(setReaders("o/r", "team:t", "user:bob")))
	require.Equal(t, "1#2", h.awaited(setReaders("o/r", "team:t", "user:bob")), "a retry")
	require.Equal(t, "1#2", h.awaited(changeTeam("t", []string{"carol"}, nil)))
	require.Equal(t, "c1 wait wait", h.sees(0, "alice", "bob", "carol"))

	require.Empty(t, h.awaited(changeTeam("t", nil, []string{"ann"})))
	require.Empty(t, h.awaited(setTeam("t", "abe", "alice", "carol")))
	require.Empty(t, h.awaited(h.draft("t", "alice", "carol")))
	require.Empty(t, h.awaited(setReaders("o/r", "team:t")))
	require.Equal(t, "c1 - - - - wait", h.sees(0, "alice", "ann", "amy", "abe", "bob", "carol"))
}

func TestNewMembersShareAnEmbargoUnlessTheyHaveLeftSinceItBegan(t *testing.T) {
	h, _ := pendingRemoval(t, t.TempDir(), "alice")
	for _, user := range []string{"bob", "cy", "di"} {
		h.write(&wire.Batch{}, changeTeam("t", []string{user}, nil))
	}
	require.Equal(t, 1, h.rowsIn(rows.TableEmbargo))
	require.Equal(t, "c1 wait wait wait", h.sees(0, "alice", "bob", "cy", "di"))

	h.write(&wire.Batch{}, changeTeam("t", nil, []string{"alice"}))
	h.write(&wire.Batch{}, changeTeam("t", []string{"alice"}, nil))
	require.Equal(t, "wait", h.sees(0, "alice"))
}

func TestTeamsFollowAModelThroughDraftsAndSweeps(t *testing.T) {
	tier.Integration(t)
	h, random := newHistory(t), rand.New(rand.NewPCG(1, 0))
	everyone := fold.SortedSet(people(0, 3*identity.MembersAtOnce))
	some := func() []string {
		share := []float64{0.01, 0.2, 0.7}[random.IntN(3)]
		return slices.DeleteFunc(slices.Clone(everyone), func(string) bool { return random.Float64() > share })
	}
	var members []string
	past := map[uint64][]string{}
	write := func(cmd *wire.Command, next []string) {
		past[h.Meta().Epoch] = members
		h.write(&wire.Batch{}, cmd)
		members = next
		past[h.Meta().Epoch] = members
	}
	change := func() {
		add := some()
		remove := fold.Without(some(), add)
		write(changeTeam("t", add, remove), fold.SortedSet(slices.Concat(fold.Without(members, remove), add)))
	}
	for range 40 {
		switch next := some(); random.IntN(4) {
		case 0:
			write(setTeam("t", next...), next)
		case 1:
			replace := h.draft("t", next...)
			change()
			write(replace, next)
		case 2:
			h.draft("t", next...) // It is abandoned.
			h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch - random.Uint64N(min(h.Meta().Epoch, 10))})
		case 3:
			change()
		}
		h.view(func(v *View) {
			require.Equal(t, members, v.Identity.Team("t").GetMembers())
			require.Len(t, members, int(v.Identity.Team("t").GetSize()))
			for epoch, then := range past {
				for range 10 {
					user := everyone[random.IntN(len(everyone))]
					teams, _ := v.Identity.TeamsOf(user, epoch)
					if epoch >= v.meta.MembershipHorizon {
						require.Equal(t, slices.Contains(then, user), slices.Equal(teams, []string{"team:t"}), "%s at %d is in %v", user, epoch, teams)
					}
				}
			}
		})
	}
	h.forgetThePast()
	require.Equal(t, 2*len(members)+1, h.rowsIn(rows.TableMember, rows.TableMembership, rows.TableRoster, rows.TableSweep, rows.TableHistory))
}

func TestReplacingALargeTeamTakesOnlyShortEntries(t *testing.T) {
	const size = 8 * identity.MembersAtOnce
	h, team := newHistory(t), strings.Repeat("t", 255)
	h.write(&wire.Batch{}, changeTeam(team, people(0, size), nil))
	h.forgetThePast()
	for _, replace := range []func() *wire.Command{
		func() *wire.Command { return h.draft(team, people(size, 2*size)...) },
		func() *wire.Command { return setTeam(team, "last") },
	} {
		cmd := replace()
		written := h.db.Metrics().WAL.BytesIn
		h.write(&wire.Batch{}, cmd)
		require.Less(t, h.db.Metrics().WAL.BytesIn-written, uint64(10<<10))
		for h.rowsIn(rows.TableRoster) > 1 {
			before := h.rowsIn(rows.TableMember)
			h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch})
			require.LessOrEqual(t, before-h.rowsIn(rows.TableMember), fold.SweptPerEntry)
		}
	}
	require.Equal(t, 2, h.rowsIn(rows.TableMember, rows.TableMembership))
}

func TestADraftThatWasGivenUpChangesNoTeam(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setTeam("t", "alice"), setReaders("o/r", "team:t"))
	replace := h.draft("t", append(people(0, 2*identity.MembersAtOnce), "bob")...)
	require.False(t, h.canRead("bob", "o/r"))
	for h.rowsIn(rows.TableRoster) > 0 {
		h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch})
		if h.rowsIn(rows.TableSweep) > 0 || h.rowsIn(rows.TableRoster) == 0 {
			require.NotNil(t, h.resultOf(replace).Refusal)
			more := &wire.DraftTeam{Id: []byte(replace.GetSetTeam().Roster), Team: "t", Members: []string{"cy"}, Continues: true}
			require.NotNil(t, h.resultOf(draftCommand(more)).Refusal)
		}
	}
	require.True(t, h.canRead("alice", "o/r"))
	require.Equal(t, 2, h.rowsIn(rows.TableMember, rows.TableMembership))
}

func TestALateCopyOfADraftsFirstPartChangesNoTeam(t *testing.T) {
	h := newHistory(t)
	replace := h.draft("t", "alice")
	h.write(&wire.Batch{}, replace, setReaders("o/r", "team:t"))
	require.NotNil(t, h.resultOf(draftCommand(&wire.DraftTeam{Id: []byte(replace.GetSetTeam().Roster), Team: "t", Members: []string{"alice"}})).Refusal)
	h.forgetThePast()
	require.True(t, h.canRead("alice", "o/r"))
}
