package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

// runningProcess is one that is up, with the newest format that its release knows. That is zero until it has been heard.
type runningProcess struct {
	api.Process
	format uint32
}

func runningProcesses(now *wire.ClusterStatus, catalogs []*wire.CatalogHealth) (running []runningProcess) {
	add := func(role, name, address string, r *wire.Release) {
		process := api.Process{Role: role, Name: name, Version: r.GetVersion(), Host: hostOf(address)}
		if r.GetStarted() != 0 {
			process.Started = time.UnixMicro(r.Started).UTC()
		}
		running = append(running, runningProcess{process, r.GetFormat()})
	}
	members := map[string]*wire.Release{}
	for _, catalog := range catalogs {
		add(api.RoleCatalog, catalog.Address, catalog.Address, catalog.Release)
		for _, member := range slices.Concat(catalog.Etcd, catalog.NextEtcd) {
			if member.Release != nil {
				members[member.Address] = member.Release
			}
		}
	}
	for _, address := range slices.Sorted(maps.Keys(members)) {
		add(api.RoleEtcd, address, address, members[address])
	}
	for _, address := range slices.Sorted(maps.Keys(now.Gateways)) {
		add(api.RoleGateway, address, address, now.Gateways[address])
	}
	for _, n := range now.Nodes {
		if !n.Node.GetDown() {
			add(api.RoleShard, n.Node.GetName(), n.Node.GetAddress(), &wire.Release{Version: n.Version, Format: n.Format, Started: n.Started})
		}
	}
	return running
}

// upgradeOf returns nil unless some process knows a later format than the cluster's.
func upgradeOf(now *wire.ClusterStatus, catalogs []*wire.CatalogHealth) *api.Upgrade {
	upgrade := &api.Upgrade{Waiting: []api.Process{}}
	for _, p := range runningProcesses(now, catalogs) {
		if p.format <= now.Format {
			upgrade.Waiting = append(upgrade.Waiting, p.Process)
		} else {
			upgrade.Format = min(int(p.format), cmp.Or(upgrade.Format, int(p.format)))
		}
	}
	if upgrade.Format == 0 {
		return nil
	}
	return upgrade
}

// finishUpgrade raises the cluster's format. A process of the old release that starts meanwhile, or was only cut off, ends when it learns of that.
func (s *Server) finishUpgrade(c *call) error {
	ctx, cancel := context.WithTimeout(c.r.Context(), statusTimeout)
	defer cancel()
	catalogs := s.cfg.Catalog.Health(ctx)
	now, err := s.cfg.Catalog.Status(ctx, &wire.Empty{})
	if err != nil || len(catalogs) == 0 {
		return healthOf(catalogs).outage()
	}
	upgrade := upgradeOf(now, catalogs)
	if upgrade == nil {
		return c.answer(api.FinishedUpgrade{Format: int(now.Format)})
	}
	if len(upgrade.Waiting) > 0 {
		return api.Errorf(api.CodeInvalidRequest, "Restart those with the new release, as `spur restart run --to VERSION` does, and try again.",
			"the upgrade can't be finished: %s", upgrade)
	}
	if mayBeReindexing(now) && !s.reindexingEnds(ctx) {
		return api.Errorf(api.CodeUnavailable, "Try again once `spur status` shows all shards serving, and none indexing.",
			"the upgrade can't be finished while a shard is missing, or replicas are starting or indexing definitions")
	}
	finish := &wire.Command_FinishUpgrade{FinishUpgrade: &wire.FinishUpgrade{Format: uint32(upgrade.Format)}}
	return s.writer.submit(c, &wire.Command{Kind: finish}, api.FinishedUpgrade{Format: upgrade.Format, Raised: true})
}

// mayBeReindexing allows for a process that this leader hasn't heard yet, and for a shard whose replicas are down, or still being opened.
func mayBeReindexing(now *wire.ClusterStatus) bool {
	someShardIsOut := int(now.Serving) < now.Cluster.Serving().Len()
	return now.OutdatedBytes > 0 || slices.ContainsFunc(now.Nodes, func(n *wire.NodeStatus) bool {
		return n.Format == 0 && !n.Node.GetDown() || someShardIsOut && n.Serving < n.Shards
	})
}

// reindexingEnds reports whether it does before ctx, as a small cluster's will.
func (s *Server) reindexingEnds(ctx context.Context) bool {
	const poll = 250 * time.Millisecond
	for wait.Sleep(ctx, poll) {
		now, err := s.cfg.Catalog.Status(ctx, &wire.Empty{})
		if err == nil && !mayBeReindexing(now) {
			return true
		}
	}
	return false
}
