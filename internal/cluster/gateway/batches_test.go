package gateway

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// site is a cluster as batchesOf is told of it. Its hosts are numbered, and each has a shard process.
type site struct {
	status api.Status
	nodes  []*wire.NodeStatus
	shards []fanout.Holders
}

func siteAddress(host int) string { return fmt.Sprintf("h%d:1", host) }

func newSite(hosts int, zoneOf func(host int) string) *site {
	s := &site{}
	for host := range hosts {
		s.nodes = append(s.nodes, &wire.NodeStatus{Node: &wire.Node{Address: siteAddress(host), Zone: zoneOf(host)}})
		s.run(api.RoleShard, host)
	}
	return s
}

func (s *site) run(role string, hosts ...int) {
	for _, host := range hosts {
		s.status.Processes = append(s.status.Processes, api.Process{Role: role, Host: hostOf(siteAddress(host))})
	}
}

func (s *site) place(hosts ...int) {
	var holders fanout.Holders
	for _, host := range hosts {
		holders.Answering = append(holders.Answering, siteAddress(host))
	}
	s.shards, s.status.Replicas = append(s.shards, holders), cmp.Or(s.status.Replicas, len(hosts))
}

// safeBatches stops each batch in thought, and checks what is left.
func (s *site) safeBatches(t *testing.T) [][]string {
	batches := batchesOf(&s.status, s.nodes, s.shards)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(batches...)))), len(s.nodes)-len(s.status.NeededHosts))
	for _, batch := range batches {
		total, stopped := map[string]int{}, map[string]int{}
		for _, p := range s.status.Processes {
			total[p.Role]++
			if slices.Contains(batch, p.Host) {
				stopped[p.Role]++
			}
		}
		require.LessOrEqual(t, max(stopped[api.RoleEtcd], stopped[api.RoleCatalog]), 1)
		require.LessOrEqual(t, stopped[api.RoleGateway], max(1, total[api.RoleGateway]/4))
		require.LessOrEqual(t, stopped[api.RoleShard], (total[api.RoleShard]+2)/3)
		held, takenFrom := map[string]int{}, map[string][]string{}
		for _, holders := range s.shards {
			gone := slices.DeleteFunc(slices.Clone(holders.Answering), func(address string) bool { return !slices.Contains(batch, hostOf(address)) })
			require.LessOrEqual(t, len(gone), 1)
			for _, address := range holders.Answering {
				held[address]++
				if !slices.Contains(gone, address) {
					takenFrom[address] = append(takenFrom[address], gone...)
				}
			}
		}
		for address, from := range takenFrom {
			require.True(t, len(from) <= (held[address]+1)/2 || slices.Min(from) == slices.Max(from), "%s takes over from %v", address, from)
		}
	}
	return batches
}

func TestBatchesOfAThousandMachinesAreFew(t *testing.T) {
	const hosts = 1008
	for name, zoneOf := range map[string]func(int) string{
		"three zones": func(host int) string { return fmt.Sprint(host % 3) },
		"no zones":    func(int) string { return "" },
	} {
		s := newSite(hosts, zoneOf)
		for host := range hosts {
			s.place(host, (host+1)%hosts)
			s.place(host, (host+4)%hosts)
		}
		s.run(api.RoleEtcd, 0, 1, 2, 3, 4)
		s.run(api.RoleCatalog, 0, 1, 2)
		s.run(api.RoleGateway, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24)
		require.LessOrEqual(t, len(s.safeBatches(t)), 8, name)
	}
}

func TestBatchesOfAnyPlacementAreSafe(t *testing.T) {
	for seed := range uint64(50) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			hosts := 8 + random.IntN(40)
			s := newSite(hosts, func(int) string { return fmt.Sprint(random.IntN(3)) })
			for range 2 * hosts {
				s.place(random.Perm(hosts)[:2+seed%2]...)
			}
			s.run(api.RoleEtcd, random.Perm(hosts)[:3]...)
			s.run(api.RoleCatalog, random.Perm(hosts)[:2]...)
			s.run(api.RoleGateway, random.Perm(hosts)[:2+random.IntN(hosts-2)]...)
			s.status.NeededHosts = []api.NeededHost{{Host: "h5"}}
			require.NotContains(t, slices.Concat(s.safeBatches(t)...), "h5")
		})
	}
}

func TestABatchHasOneHostWhileReplicasAreFreeToMove(t *testing.T) {
	s := newSite(12, func(int) string { return "" })
	s.place(0, 1)
	require.Less(t, len(s.safeBatches(t)), 12)
	s.place(2, 3, 4)
	require.Len(t, s.safeBatches(t), 12)
	s.status.MovesHeld = true
	require.Less(t, len(s.safeBatches(t)), 12)
}

func TestABatchHasOneMemberOfAnExistingEtcd(t *testing.T) {
	s := newSite(12, func(int) string { return "" })
	s.status.Etcd = []api.EtcdMember{{Address: "h0:2379"}, {Address: "h1:2379"}, {Address: "elsewhere:2379"}}
	for _, batch := range s.safeBatches(t) {
		require.False(t, slices.Contains(batch, "h0") && slices.Contains(batch, "h1"), batch)
	}
}
