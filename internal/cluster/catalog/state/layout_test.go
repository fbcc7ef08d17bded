package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestANewProcessOfADrainedMachineIsDrained(t *testing.T) {
	h := newHistory(t)
	join := func(name, machine string) {
		h.write(&wire.Batch{Nodes: []*wire.Node{{Name: name, Machine: machine}}})
	}
	drain := func(draining bool) {
		h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_Drain{Drain: &wire.Drain{Machine: "a", Draining: draining}}})
	}
	drained := func() (names []string) {
		h.view(func(v *View) {
			for _, node := range v.Placement.Map().Nodes {
				if node.Draining {
					names = append(names, node.Name)
				}
			}
		})
		return names
	}
	join("a0", "a")
	drain(true)
	join("a1", "a")
	join("b0", "b")
	require.Equal(t, []string{"a0", "a1"}, drained())
	join("a0", "b")
	require.Equal(t, []string{"a1"}, drained(), "a process that moves is drained only if its new machine is")
	drain(false)
	join("a2", "a")
	require.Empty(t, drained())
}
