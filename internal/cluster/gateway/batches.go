package gateway

import (
	"cmp"
	"maps"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// hostWork is what stops with a host.
type hostWork struct {
	name, zone string
	// roles counts its processes.
	roles map[string]int
	// replicas counts those that it holds, and twins the shards that it shares with each other host.
	replicas int
	twins    map[*hostWork]int
}

// batch is a set of hosts that may stop together, if none of them is needed alone.
//
// No two of its hosts share a shard, and it has at most one host with a catalog and one with a member of etcd. So whatever
// stands in for one of its hosts is outside it, and stopping them all loses no more shards or quorums than stopping one.
// The other rules are for capacity, and a single host is exempt from them: a batch has at most a quarter of the gateways and
// a third of the shard processes, and gives no other host the searches of over half its replicas again.
// Every rule also holds for any part of a batch.
type batch struct {
	hosts []*hostWork
	roles map[string]int
	// inherited counts, for each host outside, the shards whose searches it takes over.
	inherited map[*hostWork]int
}

// admits reports whether the batch may have one more host. most limits its processes of each role.
func (b *batch) admits(h *hostWork, most map[string]int) bool {
	for role, count := range h.roles {
		if b.roles[role] > 0 && b.roles[role]+count > most[role] {
			return false
		}
	}
	for twin, shared := range h.twins {
		if b.inherited[twin] > 0 && b.inherited[twin]+shared > (twin.replicas+1)/2 {
			return false
		}
	}
	return b.inherited[h] == 0
}

func (b *batch) add(h *hostWork) {
	b.hosts = append(b.hosts, h)
	for role, count := range h.roles {
		b.roles[role] += count
	}
	for twin, shared := range h.twins {
		b.inherited[twin] += shared
	}
}

// batchesOf divides the hosts of a status's processes, but for its needed hosts. Each joins the first batch that admits it,
// zone by zone, so an unchanged cluster always gets the same batches. While replicas are free to move, any two hosts may come to share a shard.
func batchesOf(status *api.Status, nodes []*wire.NodeStatus, shards []fanout.Holders) [][]string {
	hosts, total := workOf(status, nodes, shards), map[string]int{}
	isMoving := (!status.MovesHeld || len(status.Restarting) > 0) && slices.ContainsFunc(shards, func(h fanout.Holders) bool { return len(h.Answering)+len(h.Silent) > status.Replicas })
	for _, p := range status.Processes {
		total[p.Role]++
	}
	most := map[string]int{api.RoleEtcd: 1, api.RoleCatalog: 1, api.RoleGateway: total[api.RoleGateway] / 4, api.RoleShard: (total[api.RoleShard] + 2) / 3}
	var batches []*batch
	for _, h := range hosts {
		first := slices.IndexFunc(batches, func(b *batch) bool { return !isMoving && b.admits(h, most) })
		if first < 0 {
			first = len(batches)
			batches = append(batches, &batch{roles: map[string]int{}, inherited: map[*hostWork]int{}})
		}
		batches[first].add(h)
	}
	isNeeded := map[string]bool{}
	for _, needed := range status.NeededHosts {
		isNeeded[needed.Host] = true
	}
	named := [][]string{}
	for _, b := range batches {
		var names []string
		for _, h := range b.hosts {
			if len(h.roles) > 0 && !isNeeded[h.name] {
				names = append(names, h.name)
			}
		}
		if len(names) > 0 {
			named = append(named, names)
		}
	}
	return named
}

// workOf returns the hosts in order of zone and name.
func workOf(status *api.Status, nodes []*wire.NodeStatus, shards []fanout.Holders) []*hostWork {
	byName := map[string]*hostWork{}
	named := func(name string) *hostWork {
		if byName[name] == nil {
			byName[name] = &hostWork{name: name, roles: map[string]int{}, twins: map[*hostWork]int{}}
		}
		return byName[name]
	}
	for _, p := range status.Processes {
		named(p.Host).roles[p.Role]++
	}
	// A member of an existing etcd is none of Spur's processes, and stops with its host all the same.
	for _, member := range slices.Concat(status.Etcd, status.NextEtcd) {
		if h := byName[hostOf(member.Address)]; h != nil {
			h.roles[api.RoleEtcd] = max(1, h.roles[api.RoleEtcd])
		}
	}
	for _, n := range nodes {
		named(hostOf(n.Node.GetAddress())).zone = n.Node.GetZone()
	}
	for _, holders := range shards {
		hosts := countByHost(slices.Concat(holders.Answering, holders.Silent))
		for host := range hosts {
			named(host).replicas++
			for twin := range hosts {
				if twin != host {
					named(host).twins[named(twin)]++
				}
			}
		}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b *hostWork) int { return cmp.Or(cmp.Compare(a.zone, b.zone), cmp.Compare(a.name, b.name)) })
}

func (s *Server) holdMoves(c *call) error {
	var req api.HoldRequest
	if err := c.decode(&req); err != nil {
		return err
	}
	if most := int(api.MaxHold.Seconds()); req.Seconds < 0 || req.Seconds > most {
		return api.Errorf(api.CodeInvalidRequest, "Give 0 to end the hold.", "seconds must be from 0 to %d", most)
	}
	if i := slices.IndexFunc(req.Hosts, func(host string) bool { return !limits.IsHost(host) }); i >= 0 {
		return api.Errorf(api.CodeInvalidRequest, "Name hosts as the status's batches do.", "%.80q isn't a host's name or IP address", req.Hosts[i])
	}
	ctx, cancel := c.briefly()
	defer cancel()
	now, err := s.cfg.Catalog.Status(ctx, &wire.Empty{})
	if err != nil {
		return err
	}
	if now.Format < api.HoldFormat {
		return api.Errorf(api.CodeInvalidRequest, "Run `spur upgrade finish` first.", "this cluster's format can't hold moves")
	}
	return s.writer.submit(c, &wire.Command{Kind: &wire.Command_HoldMoves{HoldMoves: &wire.HoldMoves{ForMs: 1000 * uint64(req.Seconds), Hosts: req.Hosts}}}, req)
}
