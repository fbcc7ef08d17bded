package gateway

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/cluster/verify"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// probeTimeout is under the deadline of any load balancer's check.
	probeTimeout = time.Second
	// statusTimeout outlasts an election in etcd followed by one among catalogs.
	statusTimeout = 5 * time.Second
	// startGrace is how long a new gateway waits for every shard before it makes
	// do with some. Without it, one restarted during an outage would never serve.
	startGrace = 2 * time.Minute
	// backupStaleAfter is that of the alert SpurBackupStale. It leaves a daily backup time to run.
	backupStaleAfter = 26 * time.Hour
	// backupBehindAfter is that of the alert SpurBackupBehind.
	backupBehindAfter = time.Minute
)

func (s *Server) status(c *call) error {
	ctx, cancel := context.WithTimeout(c.r.Context(), statusTimeout)
	defer cancel()
	found := healthOf(s.cfg.Catalog.Health(ctx))
	if found.hopeless() {
		return found.outage()
	}
	now, err := s.cfg.Catalog.Status(ctx, &wire.Empty{})
	if err != nil {
		return found.outage()
	}
	if len(found.catalogs) == 0 || !found.isQuorum(len(found.voters())) {
		// An election or a start has ended since.
		found = healthOf(s.cfg.Catalog.Health(c.r.Context()))
	}
	if !found.isQuorum(len(found.voters())) {
		return found.outage()
	}
	// If no search could begin, no replica answers at this point either, and every host with shards is needed.
	point := wire.Point{Cluster: now.Cluster, Epoch: now.Visible}
	if begun, err := s.cfg.Catalog.Begin(ctx, &wire.BeginRequest{Credentials: c.who.Credentials()}); err == nil {
		point = begun.Snapshot()
	}
	var asking sync.WaitGroup
	asking.Go(func() { found.gateways = s.gatewaysThatStay(c.r.Context(), maps.Keys(now.Gateways)) })
	var copies, copiedBytes int64
	asking.Go(func() { copies, copiedBytes = s.cfg.Searcher.SpreadCopies(ctx, point) })
	shards := s.cfg.Survey(c.r.Context(), point)
	asking.Wait()
	status := api.Status{
		Version: release.Version(),
		Shards:  shardsOf(now, time.Now()),
		Repos:   int64(now.Repos), IndexBytes: int64(now.IndexBytes),
		Blobs: max(0, int64(now.Blobs)-copies), ContentBytes: max(0, int64(now.ContentBytes)-copiedBytes), SpreadBlobs: point.Spread.Len(),
		Refs: int64(now.Refs), RefFiles: int64(now.RefFiles),
		PendingPushes: int64(now.PendingPushes), Lag: searcher.Lag(now.Lag), SlowQueries: s.cfg.Searcher.SlowQueries(),
		DamagedRepos: int64(now.DamagedRepos), Damaged: now.Damaged, Repairing: int(now.Renewing),
		Stale: api.Stale(searcher.Lag(now.Mirrors.GetStale())), Syncs: describeSyncs(now.Mirrors.GetTroubled()),
		Reindexing: now.OutdatedBytes > 0, ReindexBytes: int64(now.OutdatedBytes),
		Etcd: found.etcd, Catalogs: found.catalogs, NeededHosts: found.neededHosts(now.Nodes, shards),
		Log: api.LogStatus{
			Leader: now.Leader, LeaderVersion: now.LeaderVersion, Head: now.Head, Visible: now.Visible,
			SnapshotHorizon: now.SnapshotHorizon, ObjectHorizon: now.ObjectHorizon,
		},
	}
	status.AuditFailing = s.cfg.Audit != nil && s.cfg.Audit.Failing()
	status.Lease = describeLease(now.Mirrors.GetLease())
	status.Replicas, status.Zones = int(now.Cluster.GetReplicas()), zonesOf(now)
	status.Outage, status.NextEtcd = now.Outage, found.nextEtcd
	status.Format, status.Upgrade = int(now.Format), upgradeOf(now, found.answers)
	status.Processes = found.processes(now)
	status.MovesHeld, status.Restarting = now.MovesHeld, now.Restarting
	status.Batches = batchesOf(&status, now.Nodes, shards)
	if now.LastBackup != 0 {
		status.LastBackup = time.Unix(now.LastBackup, 0).UTC()
		status.BackupStale = time.Since(status.LastBackup) > backupStaleAfter
	}
	if now.FollowedUntil != 0 {
		lag := max(0, time.Since(time.Unix(now.FollowedUntil, 0)))
		status.BackupFollower = &api.BackupFollower{LagSeconds: int(lag.Seconds()), Behind: lag > backupBehindAfter}
	}
	for _, n := range now.Nodes {
		status.Machines = append(status.Machines, api.Machine{
			Name: n.Node.GetName(), Machine: n.Node.GetMachine(), Address: n.Node.GetAddress(), Version: n.Version,
			Up: !n.Node.GetDown(), Draining: n.Node.GetDraining(), Shards: int(n.Shards), Serving: int(n.Serving),
			Unreachable: n.Unreached && !n.Node.GetDown(), Zone: n.Node.GetZone(), Weight: toThousandths(n.Node.Capacity()),
			WaitsForRoom: roomWaitsOf(n), SetAsideBytes: int64(n.SetAsideBytes),
		})
	}
	return c.answer(status)
}

// gatewaysThatStay asks each itself, since the leader still lists one that is stopping or has just gone.
func (s *Server) gatewaysThatStay(ctx context.Context, listed iter.Seq[string]) (staying []string) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	for address := range listed {
		asking.Go(func() {
			if s.cfg.GatewayStays(ctx, address) {
				mu.Lock()
				defer mu.Unlock()
				staying = append(staying, address)
			}
		})
	}
	asking.Wait()
	return staying
}

func (s *Server) drainMachine(c *call) error {
	req := api.DrainRequest{Machine: c.r.PathValue("name"), Draining: true}
	if err := cmp.Or(limits.CheckName("a machine's name", req.Machine), c.decode(&req)); err != nil {
		return err
	}
	return s.writer.submit(c, &wire.Command{Kind: &wire.Command_Drain{Drain: &wire.Drain{Machine: req.Machine, Draining: req.Draining}}}, req)
}

func (s *Server) verify(c *call) error {
	var req api.VerifyRequest
	if err := c.decode(&req); err != nil {
		return err
	}
	report, err := verify.Run(c.r.Context(), s.cfg.Catalog, s.cfg.Searcher, s.cfg.Trees, req)
	if err != nil {
		return err
	}
	if req.Cursor == "" {
		s.metrics.mismatches.Set(0)
	}
	s.metrics.mismatches.Add(float64(len(report.Mismatches)))
	return c.answer(report)
}

func (s *Server) healthz(c *call) error { return c.answer(nothing) }

func (s *Server) readyz(c *call) error {
	if err := s.Ready(); err != nil {
		return err
	}
	return c.answer(nothing)
}

// Ready first succeeds when every shard answers this gateway. From then on it
// needs only the catalog: with shards missing, searches and pushes still work.
func (s *Server) Ready() error {
	if s.draining.Load() {
		return api.Errorf(api.CodeUnavailable, "Use another gateway.", "this gateway is shutting down")
	}
	_, err, _ := s.readiness.Do("", func() (any, error) { return nil, s.checkReady() })
	return err
}

func (s *Server) checkReady() error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	// A catalog that has just started answers the admin before others. So until the first success, this asks as a stranger.
	wasReady := s.ready.Load()
	begun, err := s.cfg.Catalog.Begin(ctx, &wire.BeginRequest{Credentials: &wire.Credentials{Admin: wasReady}})
	switch {
	case err != nil && wasReady:
		return api.Errorf(api.CodeUnavailable, "Wait, or check the catalogs and etcd.", "the catalog isn't answering")
	case err != nil:
		return api.Errorf(api.CodeUnavailable, "Wait, or check the catalogs and etcd, and that the catalogs reach the shard processes.",
			"the catalog isn't answering, or has yet to hear from the shard processes")
	case wasReady:
		return nil
	}
	total := uint32(begun.Cluster.Serving().Len())
	serving := s.serving(ctx, begun)
	if serving < total && (serving == 0 || time.Since(s.started) < startGrace) {
		return api.Errorf(api.CodeUnavailable, "Wait, or check the shard processes.", "%d of %d shards are serving", serving, total)
	}
	s.ready.Store(true)
	return nil
}

// serving counts the shards that both the leader and this gateway hear from.
func (s *Server) serving(ctx context.Context, begun *wire.BeginResponse) uint32 {
	status, err := s.cfg.Catalog.Status(ctx, &wire.Empty{})
	if err != nil || status.Serving == 0 {
		return 0
	}
	// No repository has id 0, so this costs a shard nothing.
	digest, _ := s.cfg.Searcher.Digest(ctx, begun.Snapshot(), 0, 0)
	return min(status.Serving, uint32(len(digest.GetAnswered())))
}
