package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// leased is a history with host:1 on the roster, whose entries have the times that the test gives.
type leased struct{ *history }

func newLeased(t *testing.T, dir string) leased {
	h := openAt(t, dir)
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}})
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: api.RosterTeam, Members: []string{"host:1"}}}})
	return leased{h}
}

// run logs a command at so many minutes after dawn by its leader's clock, and so many after the last entry.
func (h leased) run(stamp, elapsed time.Duration, cmd *wire.Command) *wire.Result {
	epoch := h.Meta().Epoch + 1
	cmd.Id = fmt.Append(nil, epoch)
	batch := &wire.Batch{
		Format: Format, Leader: fmt.Sprint("leader ", epoch), Visible: epoch, Commands: []*wire.Command{cmd},
		TimeMs: dawn.Add(stamp * time.Minute).UnixMilli(), ElapsedUs: uint64((elapsed * time.Minute).Microseconds()),
	}
	results, err := h.Apply(h.Position().Next(encoded(batch)), func(stamp time.Time) time.Time { return stamp })
	require.NoError(h.t, err)
	return results[string(cmd.Id)]
}

func beginPass() *wire.Command {
	return &wire.Command{Kind: &wire.Command_BeginPass{BeginPass: &wire.BeginPass{Host: "h", Issuer: "h", TtlMs: time.Hour.Milliseconds()}}}
}

func finishPass(number uint64) *wire.Command {
	return &wire.Command{Pass: number, Kind: &wire.Command_FinishPass{FinishPass: &wire.FinishPass{}}}
}

// readsAt reports whether host:1 may search at so many minutes after dawn. Other users always may.
func (h leased) readsAt(minutes time.Duration) bool {
	_, err := h.search(&wire.Credentials{User: "ann"}, "needle", dawn.Add(minutes*time.Minute))
	require.NoError(h.t, err)
	_, err = h.search(&wire.Credentials{User: "host:1"}, "needle", dawn.Add(minutes*time.Minute))
	require.True(h.t, err == nil || api.HasCode(err, wire.CodeLeaseEnded), err)
	return err == nil
}

func TestTheLeaseCountsFromTheBeginningOfThePass(t *testing.T) {
	dir := t.TempDir()
	h := newLeased(t, dir)
	require.True(t, h.readsAt(1e6), "without a sync, the admin keeps the roster")

	h.run(0, 0, beginPass())
	require.Equal(t, []bool{true, false}, []bool{h.readsAt(59), h.readsAt(60)}, "the first pass never finishes")

	pass := h.run(30, 30, beginPass()).Version
	require.False(t, h.readsAt(60), "a beginning renews nothing")
	require.Nil(t, h.run(80, 50, finishPass(pass)).Refusal)
	require.Equal(t, []bool{true, false}, []bool{h.readsAt(89), h.readsAt(90)})

	require.NoError(t, h.Close())
	h = leased{openAt(t, dir)}
	require.Equal(t, []bool{true, false}, []bool{h.readsAt(89), h.readsAt(90)}, "after a restart")
}

func TestNoWrongClockProlongsTheLease(t *testing.T) {
	h := newLeased(t, t.TempDir())
	h.run(0, 0, finishPass(h.run(0, 0, beginPass()).Version))
	h.run(0, 59, setReaders("o/a"))
	require.True(t, h.readsAt(0))
	h.run(0, 1, setReaders("o/a"))
	require.False(t, h.readsAt(0), "the next leader's clock is behind")

	h.run(1440, 0, finishPass(h.run(1440, 0, beginPass()).Version))
	require.False(t, h.readsAt(300), "the leader's clock was a day ahead, and then no catalog ran for hours")
}

func TestOnlyTheNewestPassWrites(t *testing.T) {
	h := newLeased(t, t.TempDir())
	grant := func(pass uint64) *wire.Command {
		cmd := setReaders("o/a", "user:host:1")
		cmd.Pass = pass
		return cmd
	}
	require.Equal(t, api.CodeChanged, h.run(0, 0, finishPass(0)).Refusal.GetCode())
	older, newer := h.run(0, 0, beginPass()).Version, h.run(0, 0, beginPass()).Version
	for _, cmd := range []*wire.Command{grant(older), finishPass(older), grant(newer + 1), finishPass(0)} {
		require.Equal(t, api.CodeChanged, h.run(0, 0, cmd).Refusal.GetCode())
	}
	require.False(t, h.canRead("host:1", "o/a"))
	require.Nil(t, h.run(0, 0, grant(newer)).Refusal)
	require.True(t, h.canRead("host:1", "o/a"))
}

func TestARecoveryEndsTheLeaseAndThePass(t *testing.T) {
	h := newLeased(t, t.TempDir())
	h.run(0, 0, finishPass(h.run(0, 0, beginPass()).Version))
	underWay, last := h.run(0, 0, beginPass()).Version, h.Position()
	recovery := &wire.Batch{Format: Format, TimeMs: dawn.UnixMilli(), Generation: &wire.Generation{After: last.Epoch, Id: 1}}
	h.apply(log.Position{Epoch: last.Epoch + wire.GenerationGap, Hash: last.Hash}.Next(encoded(recovery)))

	require.False(t, h.readsAt(0))
	require.Equal(t, api.CodeChanged, h.run(0, 0, finishPass(underWay)).Refusal.GetCode())
	pass := h.run(0, 0, beginPass()).Version
	require.False(t, h.readsAt(0))
	h.run(0, 0, finishPass(pass))
	require.True(t, h.readsAt(0))
}

func beginShare(name string) *wire.Command {
	cmd := beginPass()
	cmd.GetBeginPass().Share = name
	return cmd
}

func endShare(name string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_ResetPermissions{ResetPermissions: &wire.ResetPermissions{Share: name}}}
}

func (h leased) setTeam(name string, members ...string) {
	require.Nil(h.t, h.run(0, 0, &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: name, Members: members}}}).Refusal)
}

func TestAUserNeedsTheLeasesOfOnlyTheSharesThatGiveThemRights(t *testing.T) {
	h := newLeased(t, t.TempDir())
	a := h.run(0, 0, beginShare("a")).Version
	h.run(0, 0, beginShare("b"))
	require.False(t, h.readsAt(0), "no share has found their account")
	for _, team := range []string{"a/accounts", "a/team/1", "b/accounts", "b/site/absent", "c/of-the-admins"} {
		h.setTeam("host/share/"+team, "host:1")
	}
	require.Nil(t, h.run(0, 0, finishPass(a)).Refusal, "another share's pass doesn't end it")
	require.True(t, h.readsAt(0))

	h.setTeam("host/share/b/user/1", "host:1")
	newer := h.run(30, 30, beginShare("a")).Version
	require.Equal(t, api.CodeChanged, h.run(30, 0, finishPass(a)).Refusal.GetCode())
	require.Nil(t, h.run(30, 0, finishPass(newer)).Refusal)
	require.Equal(t, []bool{true, false}, []bool{h.readsAt(59), h.readsAt(60)}, "one share renews no other")
	h.setTeam("host/share/b/user/1")
	require.Equal(t, []bool{true, false}, []bool{h.readsAt(89), h.readsAt(90)})
}

func TestAShareThatBeginsAgainGivesNoLeaseToWhatAResetLeft(t *testing.T) {
	h := newLeased(t, t.TempDir())
	h.run(0, 0, beginShare("a"))
	h.run(0, 0, beginShare("b"))
	h.setTeam("host/share/a/accounts", "host:1")
	h.setTeam("host/share/b/team/1", "host:1")
	require.Nil(t, h.run(0, 0, endShare("b")).Refusal)
	again := h.run(0, 0, beginShare("b")).Version
	require.False(t, h.readsAt(0))
	require.Nil(t, h.run(0, 0, finishPass(again)).Refusal)
	require.True(t, h.readsAt(0))
}

func TestAShareThatHasEndedLeavesNoRightWithoutALease(t *testing.T) {
	h := newLeased(t, t.TempDir())
	h.run(0, 0, beginShare("a"))
	b := h.run(0, 0, beginShare("b")).Version
	h.setTeam("host/share/a/accounts", "host:1")
	h.setTeam("host/share/b/team/1", "host:1")
	require.True(t, h.readsAt(0))
	require.Nil(t, h.run(0, 0, endShare("b")).Refusal)
	require.False(t, h.readsAt(0), "its teams have yet to be emptied")
	require.Equal(t, api.CodeChanged, h.run(0, 0, finishPass(b)).Refusal.GetCode())
	h.setTeam("host/share/b/team/1")
	require.True(t, h.readsAt(0))

	require.Equal(t, api.CodeNotFound, h.run(0, 0, endShare("b")).Refusal.GetCode())
	require.Equal(t, api.CodeInvalidRequest, h.run(0, 0, endShare("a")).Refusal.GetCode())
	require.Equal(t, api.CodeInvalidRequest, h.run(0, 0, beginPass()).Refusal.GetCode())
	require.Equal(t, api.CodeChanged, h.run(0, 0, finishPass(0)).Refusal.GetCode())
	h.run(0, 0, endShare(""))
	require.Nil(t, h.run(0, 0, beginPass()).Refusal)
	require.Equal(t, api.CodeInvalidRequest, h.run(0, 0, beginShare("a")).Refusal.GetCode())
}
