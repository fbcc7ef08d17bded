package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

func TestTheLastHostWithAGatewayIsNeeded(t *testing.T) {
	require.Empty(t, health{gateways: []string{"a:1", "b:1"}}.neededHosts(nil, nil))
	require.Equal(t, []api.NeededHost{{Host: "a", Reason: "no other host has a gateway"}}, health{gateways: []string{"a:1", "a:2"}}.neededHosts(nil, nil))
}

func TestACatalogThatStillTriesTheOldEtcdCostsNoQuorum(t *testing.T) {
	found := healthOf([]*wire.CatalogHealth{
		{Address: "a:2", CaughtUp: true, Etcd: []*wire.EtcdMember{{Address: "new:1", Answers: true, HasLeader: true, Leads: true}}},
		{Address: "b:2", Etcd: []*wire.EtcdMember{{Address: "old:1"}}},
	})
	require.False(t, found.hopeless())
	require.Equal(t, []api.EtcdMember{{Address: "new:1", State: api.MemberLeader}}, found.etcd)
}
