package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

func TestNeededHosts(t *testing.T) {
	well := []*wire.EtcdMember{
		{Address: "a:1", Answers: true, HasLeader: true, Leads: true},
		{Address: "b:1", Answers: true, HasLeader: true},
		{Address: "c:1", Answers: true, HasLeader: true},
	}
	unseen := []*wire.EtcdMember{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}
	cutOff := []*wire.EtcdMember{well[0], well[1], {Address: "c:1", Answers: true}}
	needed := func(first, second []*wire.EtcdMember, bothCaughtUp bool, alone uint32) []api.NeededHost {
		found := healthOf([]*wire.CatalogHealth{{Address: "a:2", CaughtUp: true, Etcd: first}, {Address: "b:2", CaughtUp: bothCaughtUp, Etcd: second}})
		return found.neededHosts([]*wire.NodeStatus{{Node: &wire.Node{Address: "d:3"}, ServingAlone: alone}}, nil)
	}
	require.Empty(t, needed(well, unseen, true, 0))
	require.Equal(t, []api.NeededHost{{Host: "a", Reason: "no other host has a catalog"}, {Host: "d", Reason: "2 shards would be missing"}}, needed(well, well, false, 2))
	require.Equal(t, []api.NeededHost{{Host: "a", Reason: "etcd would lose its quorum"}, {Host: "b", Reason: "etcd would lose its quorum"}}, needed(cutOff, cutOff, true, 0))
}

func TestAHostIsNeededUnlessAnotherHasJustAnswered(t *testing.T) {
	reportedWell := []*wire.NodeStatus{{Node: &wire.Node{Address: "a:1"}}, {Node: &wire.Node{Address: "b:1"}}}
	for name, c := range map[string]struct {
		fanout.Holders
		want map[string]int
	}{
		"both answer":          {fanout.Holders{Answering: []string{"a:1", "b:1"}}, map[string]int{"a": 0, "b": 0}},
		"one has just stopped": {fanout.Holders{Answering: []string{"a:1"}, Silent: []string{"b:1"}}, map[string]int{"a": 1, "b": 0}},
		"neither is heard":     {fanout.Holders{Silent: []string{"a:1", "b:1"}}, map[string]int{"a": 1, "b": 1}},
		"both are on one host": {fanout.Holders{Answering: []string{"a:1", "a:2"}}, map[string]int{"a": 1, "b": 0}},
	} {
		require.Equal(t, c.want, shardsAtStake(reportedWell, []fanout.Holders{c.Holders}), name)
	}
}
