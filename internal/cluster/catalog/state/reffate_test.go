package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

func TestAnotherSourceMustSayWhatBecomesOfTheRefs(t *testing.T) {
	h := withRefs(t)
	set := func(c *wire.SetRepo) string {
		c.Name = "o/r"
		return h.refusal(changeRepo(c))
	}
	require.Empty(t, set(&wire.SetRepo{Source: new("host/old"), Origin: &wire.Origin{HostId: "1"}}))
	require.Empty(t, set(&wire.SetRepo{Source: new("host/renamed"), Origin: &wire.Origin{HostId: "1"}}))
	require.Equal(t, api.CodeOtherSource, set(&wire.SetRepo{Source: new("host/renamed"), Origin: &wire.Origin{HostId: "2"}}))
	require.Equal(t, api.CodeOtherSource, set(&wire.SetRepo{Source: new("host/new")}))
	require.Equal(t, api.CodeOtherSource, set(&wire.SetRepo{Source: new("")}))
	require.Empty(t, set(&wire.SetRepo{Source: new("host/moved"), KeepRefs: true}))
	require.EqualValues(t, 2, h.Meta().Refs)

	require.Empty(t, set(&wire.SetRepo{Source: new("host/new"), DropRefs: true, Public: new(true)}))
	require.Zero(t, h.Meta().Refs)
}

func TestAPushDropsTheRefsOnlyIfItLands(t *testing.T) {
	for _, repeats := range []bool{false, true} {
		h := withRefs(t)
		late := h.prepare("o/r", &wire.Commit{Id: "late"})
		late.GetAccept().DropRefs = true
		h.pushPending("o/r", "c2")
		require.Equal(t, api.CodeBaseMismatch, h.refusal(late))
		require.EqualValues(t, 2, h.Meta().Refs)

		cmd := h.prepare("o/r", &wire.Commit{Id: "c3"})
		cmd.GetAccept().DropRefs = true
		if repeats {
			cmd.GetAccept().Repeat, cmd.GetAccept().Commit.Id = true, "c2"
		}
		require.NotZero(t, h.resultOf(cmd).Version, "the answer waits until searches see that")
		require.Zero(t, h.Meta().Refs)
	}
}

func TestARepeatDropsNoRefThatCameAfterItsPush(t *testing.T) {
	h := withRefs(t)
	first := h.prepare("o/r", &wire.Commit{Id: "c2"})
	first.GetAccept().DropRefs = true
	require.Empty(t, h.refusal(first))
	h.pushPending(dev, "c3")

	again := h.prepare("o/r", &wire.Commit{Id: "c2"})
	again.GetAccept().DropRefs, again.GetAccept().Repeat = true, true
	require.Empty(t, h.refusal(again))
	require.EqualValues(t, 1, h.Meta().Refs)
}

func TestATakeOverKeepsTheRefsIfItSaysSo(t *testing.T) {
	for _, repeats := range []bool{false, true} {
		h := withRefs(t)
		require.Empty(t, h.refusal(changeRepo(&wire.SetRepo{Name: "o/r", Source: new("old")})))
		h.pushPending("o/r", "c2")
		cmd := h.prepare("o/r", &wire.Commit{Id: "c3"})
		move := cmd.GetAccept()
		move.Source, move.TakeOver, move.KeepRefs = "new", true, true
		if repeats {
			move.Repeat, move.Commit.Id = true, "c2"
		}
		require.Empty(t, h.refusal(cmd))
		require.Equal(t, "new", h.repo("o/r").Source)
		require.EqualValues(t, 2, h.Meta().Refs)
	}
}
