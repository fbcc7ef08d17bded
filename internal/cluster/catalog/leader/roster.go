package leader

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// quietAfter is four missed reports. Nothing waits for a quiet replica whose twin is heard.
	quietAfter = time.Second
	// downAfter leaves time to change feeder twice. Nothing waits for a process that is down.
	downAfter = 3 * time.Second
	// stalledAfter is how far a replica may trail the log and still hold pushes back.
	stalledAfter = 8 * time.Second
)

// roster joins the map with what shard processes report.
type roster struct {
	nodes  map[string]*node
	layout *wire.Map
	// placed lists each shard's nodes. It is empty until the first placement.
	placed sharding.Table[[]*node]
}

type node struct {
	name string
	// logged is its entry in the map, and reported what it last said of itself. Either may be nil.
	logged, reported *wire.Node
	heard            time.Time
	// excused is how much of its silence since then the leader was deaf.
	excused  time.Duration
	version  string
	format   uint32
	started  int64
	replicas map[uint32]*wire.ReplicaReport
	// troubled lists the shards that it can't restore, or of which it can't read a push.
	troubled []uint32
	// readiness is as of the last decision.
	readiness readiness
	homecoming
	hindrance
	// freeBytes is the free space on its disk, or nil if that isn't known.
	freeBytes *uint64
	// These five are as in its report.
	loopbackDevice *uint64
	setAsideBytes  uint64
	building       map[uint32]uint64
	withoutRoom    []uint32
	roomWaits      []*wire.RoomWait
	// chargedUs and busyUs are as in its report.
	chargedUs, busyUs uint64
	// usage is worked out anew for each round of placement.
	usage
	// busySince is when it last had fewer than maxRestores replicas to build as a round began.
	busySince time.Time
}

func (r *roster) node(name string) *node {
	n := r.nodes[name]
	if n == nil {
		n = &node{name: name}
		r.nodes[name] = n
	}
	return n
}

func (r *roster) follow(layout *wire.Map) {
	if layout == r.layout {
		return
	}
	for _, old := range r.layout.GetNodes() {
		r.node(old.Name).logged = nil
	}
	for _, logged := range layout.Nodes {
		r.node(logged.Name).logged = logged
	}
	r.layout, r.placed = layout, sharding.Table[[]*node]{}
	if len(layout.Placements) > 0 {
		r.placed = sharding.NewTable[[]*node](layout.Cluster.Live())
	}
	for _, p := range layout.Placements {
		var nodes []*node
		for _, name := range p.Nodes {
			nodes = append(nodes, r.node(name))
		}
		r.placed.Set(p.Shard, nodes)
	}
}

// Report takes a shard process's progress, which replaces its last.
func (l *Leader) Report(now time.Time, report *wire.NodeReport) {
	n := l.roster.node(report.Node.Name)
	// A host that was replaced may wake up, and report under its successor's name.
	if report.Started != 0 && report.Started < n.started && now.Sub(n.heard) < quietAfter {
		return
	}
	n.reported, n.heard, n.version, n.format = report.Node, now, report.Version, report.Format
	n.started = report.Started
	n.excused, n.freeBytes = 0, report.FreeBytes
	n.loopbackDevice, n.setAsideBytes = report.LoopbackDevice, report.SetAsideBytes
	n.building, n.withoutRoom, n.roomWaits = report.BuildingBytes, report.WithoutRoom, report.RoomWaits
	n.chargedUs, n.busyUs = report.ChargedUs, report.BusyUs
	n.replicas = make(map[uint32]*wire.ReplicaReport, len(report.Replicas))
	n.noteHindrance(now, report, l.config.RebuildAfter)
	n.troubled = slices.Clip(report.Unrestorable)
	for _, replica := range report.Replicas {
		n.replicas[replica.Shard] = replica
		if len(replica.Unreadable) > 0 {
			n.troubled = append(n.troubled, replica.Shard)
		}
	}
}

// HasHeardAll reports whether, at the last decision of this term, every process had reported or was down.
func (l *Leader) HasHeardAll() bool {
	for _, n := range l.roster.nodes {
		if n.isUnheard() {
			return false
		}
	}
	return l.roster.layout != nil
}

// silence is how long a node hasn't been heard in this term.
func (s *survey) silence(n *node) time.Duration {
	if n.heard.IsZero() {
		return s.now.Sub(s.since)
	}
	return s.now.Sub(n.heard)
}

// A replica's readiness says how much the cluster waits for it.
type readiness int

const (
	absent  readiness = iota // down, restoring, or far behind
	unheard                  // may be well, but the term is too young to know
	lagging                  // a little quiet or behind
	current
)

func (s *survey) readiness(n *node, shard uint32) readiness {
	return s.replicaReadiness(s.nodeReadiness(n), n.replicas[shard])
}

// nodeReadiness returns the best that any of a node's replicas can have.
func (s *survey) nodeReadiness(n *node) readiness {
	switch {
	case s.isDown(n):
		return absent
	case n.heard.IsZero():
		return unheard
	case s.silence(n) >= quietAfter:
		return lagging
	}
	return current
}

func (s *survey) replicaReadiness(ofNode readiness, replica *wire.ReplicaReport) readiness {
	switch {
	case ofNode < lagging:
		return ofNode
	case replica == nil || replica.Applied < min(s.stalled, s.meta.Visible):
		return absent
	case replica.OutdatedBytes > 0:
		return absent // It is indexing what an earlier release stored.
	case replica.Applied < s.meta.Visible:
		return lagging
	}
	return ofNode
}

// inSync holds the reports of a shard's replicas in the best readiness. The report of an unheard replica is nil.
type inSync struct {
	reports   []*wire.ReplicaReport
	readiness readiness
}

// findInSync fills s.synced, in the memory that the last decision used.
func (s *survey) findInSync() {
	if s.synced.Span() != s.roster.placed.Span() {
		s.synced = sharding.NewTable[inSync](s.roster.placed.Span())
	}
	for _, n := range s.roster.nodes {
		n.readiness, n.isReturning = s.nodeReadiness(n), false
	}
	for shard, nodes := range s.roster.placed.All() {
		best := inSync{reports: s.synced.At(shard).reports[:0]}
		for _, n := range nodes {
			readiness := s.replicaReadiness(n.readiness, n.replicas[shard])
			n.followReturn(shard, readiness)
			if readiness > best.readiness {
				best = inSync{best.reports[:0], readiness}
			}
			if readiness == best.readiness && readiness != absent {
				best.reports = append(best.reports, n.replicas[shard])
			}
		}
		s.synced.Set(shard, best)
	}
}

// nodeChanges returns the nodes whose entries in the map are out of date.
func (s *survey) nodeChanges() (changes []*wire.Node) {
	for name, n := range s.roster.nodes {
		down := s.isDown(n)
		switch was, is := n.logged, n.reported; {
		case was == nil && down:
			delete(s.roster.nodes, name)
		case was != nil && down && !was.Down:
			silent := proto.CloneOf(was)
			silent.Down = true
			changes = append(changes, silent)
		case is != nil && !down && (was == nil || was.Down || !isDescribedAs(was, is)):
			changes = append(changes, proto.CloneOf(is))
		}
	}
	slices.SortFunc(changes, func(a, b *wire.Node) int { return byName(s.roster.nodes[a.Name], s.roster.nodes[b.Name]) })
	return changes
}

// isDescribedAs reports whether the map has all that a process says of itself.
func isDescribedAs(logged, reported *wire.Node) bool {
	return logged.Machine == reported.Machine && logged.Address == reported.Address &&
		logged.Zone == reported.Zone && logged.Cores == reported.Cores && logged.Weight == reported.Weight
}

// Status describes the cluster. Sizes are of one replica of each shard.
func (l *Leader) Status(now time.Time, v *state.View) *wire.ClusterStatus {
	meta := v.Meta()
	l.roster.follow(v.Placement.Map())
	s := &survey{Leader: l, now: now, meta: meta}
	status := &wire.ClusterStatus{
		Cluster: meta.Cluster, Leader: meta.Leader, LeaderVersion: release.Version(), Head: meta.Epoch, Visible: meta.Visible,
		SnapshotHorizon: meta.SnapshotHorizon, ObjectHorizon: meta.ObjectHorizon,
		Repos: meta.Repos, PendingPushes: uint64(v.PendingPushes()), Lag: v.Search.Lag(now), Renewing: v.Checkpoints.Renewing(),
		Refs: meta.Refs - meta.Histories, RefFiles: meta.RefFiles,
	}
	status.MovesHeld = meta.HoldsMoves()
	if status.MovesHeld {
		status.Restarting = meta.Restarting
	}
	status.WithoutRoom, status.Outage = l.withoutRoom, s.isOutage()
	status.PostponedRefilings = uint32(v.Refilings.Postponed())
	status.SplitObstacle, status.ServedOnlyIn = l.splitObstacle, map[string]uint32{}
	status.DamagedRepos, status.Damaged = v.Search.DamagedRepos()
	byNode := map[string]*wire.NodeStatus{}
	for _, n := range v.Placement.Map().Nodes {
		heard := l.roster.node(n.Name)
		byNode[n.Name] = &wire.NodeStatus{Node: n, Version: heard.version, Format: heard.format, ChargedUs: heard.chargedUs, BusyUs: heard.busyUs}
		byNode[n.Name].Unreached, byNode[n.Name].Started = heard.unreached, heard.started
		if !n.Down {
			byNode[n.Name].RoomWaits, byNode[n.Name].SetAsideBytes = heard.roomWaits, heard.setAsideBytes
		}
	}
	for shard, nodes := range l.roster.placed.All() {
		var outdated uint64
		for _, n := range nodes {
			byNode[n.name].Shards++
			outdated = max(outdated, n.replicas[shard].GetOutdatedBytes())
		}
		serving := s.serving(shard)
		var reports []*wire.ReplicaReport
		for _, n := range serving {
			byNode[n.name].Serving++
			reports = append(reports, n.replicas[shard])
		}
		if !meta.Cluster.Serving().Has(shard) {
			continue
		}
		for _, n := range s.withoutCover(serving) {
			byNode[n.name].ServingAlone++
		}
		if zone := soleZone(serving); zone != "" {
			status.ServedOnlyIn[zone]++
		}
		addShard(status, reports)
		addSizes(status, reports, nodes, shard)
		status.OutdatedBytes += outdated
	}
	for _, name := range slices.Sorted(maps.Keys(byNode)) {
		status.Nodes = append(status.Nodes, byNode[name])
	}
	return status
}

// serving returns the nodes whose replicas of a shard are current, and can be called.
func (s *survey) serving(shard uint32) []*node {
	return slices.DeleteFunc(slices.Clone(s.roster.placed.At(shard)), func(n *node) bool { return n.unreached || s.readiness(n, shard) != current })
}

// withoutCover returns those of a shard's serving nodes that can't be spared. A replica that
// may be dropped at any moment is no cover: one that is draining, or either end of a sole replica's move.
func (s *survey) withoutCover(serving []*node) []*node {
	if onOneMachine(serving) || s.meta.Cluster.GetReplicas() == 1 {
		return serving
	}
	staying := slices.DeleteFunc(slices.Clone(serving), func(n *node) bool { return n.logged.GetDraining() })
	if onOneMachine(staying) {
		return staying
	}
	return nil
}

// onOneMachine holds for two replicas while one moves within its machine.
func onOneMachine(nodes []*node) bool {
	return !slices.ContainsFunc(nodes, func(n *node) bool { return n.logged.GetMachine() != nodes[0].logged.GetMachine() })
}

func addShard(status *wire.ClusterStatus, serving []*wire.ReplicaReport) {
	if len(serving) == 0 {
		return
	}
	status.Serving++
	if len(serving) >= int(status.Cluster.Replicas) {
		status.Replicated++
	}
	if slices.ContainsFunc(serving, (*wire.ReplicaReport).GetMerging) {
		status.Merging++
	}
}

// addSizes goes by the last report of any of a shard's replicas, if none serves.
func addSizes(status *wire.ClusterStatus, serving []*wire.ReplicaReport, placed []*node, shard uint32) {
	var report *wire.ReplicaReport
	for _, n := range placed {
		if n.replicas[shard].GetContentBytes() >= report.GetContentBytes() {
			report = n.replicas[shard]
		}
	}
	if len(serving) > 0 {
		report = serving[0]
	}
	status.LargestShardBytes = max(status.LargestShardBytes, report.GetContentBytes())
	status.Blobs += report.GetBlobs()
	status.ContentBytes += report.GetContentBytes()
	status.IndexBytes += report.GetIndexBytes()
}

// AwaitsReports reports whether most processes have just fallen quiet together. It is then likelier that the gateways or the
// leader have stalled, and a status would tell of an outage that isn't one. Reports or downAfter soon end that.
func (l *Leader) AwaitsReports(now time.Time) bool {
	up, quiet := 0, 0
	for _, n := range l.roster.nodes {
		if n.heard.IsZero() || now.Sub(n.heard) >= downAfter {
			continue
		}
		up++
		if now.Sub(n.heard) < quietAfter {
			continue
		}
		if n.heard.Before(l.listeningSince) && now.Sub(l.listeningSince) < quietAfter {
			return true // Its gateway has yet to call since the stall.
		}
		quiet++
	}
	return 2*quiet > up
}
