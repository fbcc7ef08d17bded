package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestOnlyAWriteThatConcernsItsUsersOvertakesAChangeOfATeam(t *testing.T) {
	add := func(user string) *wire.Command {
		return &wire.Command{Kind: &wire.Command_ChangeTeam{ChangeTeam: &wire.ChangeTeam{Name: "t", Add: []string{user}}}}
	}
	remove := func(user string) *wire.Command {
		return &wire.Command{Kind: &wire.Command_ChangeTeam{ChangeTeam: &wire.ChangeTeam{Name: "t", Remove: []string{user}}}}
	}
	for name, c := range map[string]struct {
		first, late *wire.Command
		overtakes   bool
	}{
		"another joins":                     {add("cy"), add("bob"), false},
		"another leaves":                    {remove("ann"), add("bob"), false},
		"a removal follows another's join":  {add("cy"), remove("ann"), false},
		"the user is removed":               {remove("ann"), add("ann"), true},
		"the user is removed to no effect":  {remove("bob"), add("bob"), true},
		"the user is added to no effect":    {add("ann"), remove("ann"), true},
		"the team is replaced without them": {setTeam("t", "ann"), add("bob"), true},
	} {
		h := newHistory(t)
		h.write(&wire.Batch{}, add("ann"))
		c.late.UnchangedSince = h.Meta().Epoch
		h.write(&wire.Batch{}, c.first)
		h.write(&wire.Batch{}, add("dee"))
		require.Equal(t, c.overtakes, h.resultOf(c.late).Overtaken, name)
	}
}
