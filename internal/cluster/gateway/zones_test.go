package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

func TestWeightsAreCoresAtTheirSpeedBesideTheMedianMachine(t *testing.T) {
	process := func(machine string, chargedSeconds, busySeconds uint64, weight float32) *wire.NodeStatus {
		return &wire.NodeStatus{Node: &wire.Node{Machine: machine, Cores: 2, Weight: weight}, ChargedUs: chargedSeconds * 1e6, BusyUs: busySeconds * 1e6}
	}
	nodes := []*wire.NodeStatus{
		process("usual", 50, 100, 0), process("usual", 50, 100, 0),
		process("noisy", 51, 100, 0), process("slow", 25, 100, 0), process("sick", 1, 100, 0),
		process("given", 100, 100, 7), process("new", 9, 0, 0),
	}
	require.Equal(t, []api.MachineWeight{
		{Machine: "given", Cores: 2, Speed: 2, Weight: 7, Given: true},
		{Machine: "new", Cores: 2, Weight: 2},
		{Machine: "noisy", Cores: 2, Speed: 1, Weight: 2},
		{Machine: "sick", Cores: 2, Speed: 0.3, Weight: 0.6},
		{Machine: "slow", Cores: 2, Speed: 0.5, Weight: 1},
		{Machine: "usual", Cores: 4, Speed: 1, Weight: 4},
	}, weightsOf(nodes, speedsOf(nodes)).Machines)
}

func TestAMachineThatHasJustRestartedKeepsItsSpeed(t *testing.T) {
	speeds := map[string]float32{"measured": 1}
	keepUnmeasured([]*wire.NodeStatus{
		{Node: &wire.Node{Machine: "measured", Speed: 2}}, {Node: &wire.Node{Machine: "restarted", Speed: 0.5}}, {Node: &wire.Node{Machine: "new"}},
	}, speeds)
	require.Equal(t, map[string]float32{"measured": 1, "restarted": 0.5}, speeds)
}
