package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A process weighs its rows each second, and reports more often. So within weighedAfter it tells of what it has applied.
	weighedAfter = 2 * time.Second
	// A process that has reported for longestCatchUp without catching up is taken at its word, or one stuck replica would use up its room.
	longestCatchUp = 10 * time.Minute
	// mostReserves bounds the owners that are remembered for one process.
	mostReserves = 16
)

// processRoom is what the leader knows of one process's room, for as long as the map gives that replicas.
//
// Pushes are published without a process that is down or behind, and it must apply them when it is back.
// So when a promise ends, such a process is charged its part, until its own reports are up to date again.
type processRoom struct {
	// limit, bytes, passing, forOthers and shards are as it has reported them.
	limit, bytes, passing uint64
	forOthers             map[uint32]uint64
	shards                []uint32
	// missed is the part of bytes that it may still need for published pushes. reserved is what the largest owners of that must leave to others, by name.
	missed   uint64
	reserved map[string]uint64
	// assured is what was sure to be left, as of its last report, once every promise is kept. admitted is tableRoom.admitted as of then.
	assured  uint64
	admitted growth
	// heard is of all its reports, and current of those in which all its replicas were weighed and had applied all that was visible.
	heard, current           streak
	lastUpToDate, lastLogged time.Time
}

// streak is the latest run of reports that has no gap of weighedAfter.
type streak struct{ first, last time.Time }

func (s *streak) extend(now time.Time) {
	if !s.lasts(now) {
		s.first = now
	}
	s.last = now
}

func (s *streak) lasts(now time.Time) bool { return now.Sub(s.last) < weighedAfter }

func (p *processRoom) isUpToDate(now time.Time) bool {
	return p.current.lasts(now) && p.current.last.Sub(p.current.first) >= weighedAfter
}

// takes bounds the process's part of some growth.
func (p *processRoom) takes(g growth) uint64 { return g.onShards(len(p.shards)) }

func (g growth) onShards(count int) uint64 { return min(g.total, g.perShard*uint64(count)) }

// leastOfAnyOwner leaves out the promises that still count.
func (p *processRoom) leastOfAnyOwner() growth {
	bytes := remainder(p.bytes, p.missed+largestOf(p.forOthers)+largestOf(p.reserved))
	return growth{bytes, bytes / uint64(len(p.shards))}
}

func largestOf[K comparable](byOwner map[K]uint64) (largest uint64) {
	for _, bytes := range byOwner {
		largest = max(largest, bytes)
	}
	return largest
}

// note takes a report.
func (t *tableRoom) note(now time.Time, report *wire.NodeReport, visible uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unknown.note(report)
	if len(report.Replicas) == 0 && (report.TableRoom == nil || report.LacksTables) {
		return
	}
	if report.TableRoom == nil || len(report.Replicas) == 0 {
		delete(t.processes, report.Node.Name)
		return
	}
	p := t.processes[report.Node.Name]
	if p == nil || p.isStuck(now) {
		if report.TablesUnweighed && *report.TableRoom == 0 {
			return // One owner's passing rows may be all that fills it.
		}
		p = &processRoom{}
		p.believe(report)
		p.noteShards(report)
		if t.processes == nil {
			t.processes = map[string]*processRoom{}
		}
		t.processes[report.Node.Name] = p
	}
	assured := t.unpromised(p)
	p.noteShards(report)
	p.hear(now, report, visible)
	p.assured, p.admitted = min(p.bytes, assured), t.admitted
	t.lowerLeast(p)
}

func (p *processRoom) isStuck(now time.Time) bool {
	return p.heard.lasts(now) && min(now.Sub(p.heard.first), now.Sub(p.lastUpToDate)) >= longestCatchUp
}

func (p *processRoom) hear(now time.Time, report *wire.NodeReport, visible uint64) {
	p.heard.extend(now)
	switch {
	case report.TablesUnweighed || report.LacksTables:
		p.current = streak{}
	case !slices.ContainsFunc(report.Replicas, func(r *wire.ReplicaReport) bool { return r.Applied < visible }):
		p.current.extend(now)
	}
	if !p.isUpToDate(now) {
		p.takeAsBound(report)
		return
	}
	p.believe(report)
	p.lastUpToDate = now
}

func (p *processRoom) believe(report *wire.NodeReport) {
	p.limit, p.bytes, p.passing, p.forOthers = report.TableLimit, *report.TableRoom, report.TableRoomPassing, report.TableRoomForOthers
	p.missed, p.reserved = 0, nil
}

// takeAsBound lets only a higher limit add to the room that is sure. After a crash, a process also lacks rows that it once had.
func (p *processRoom) takeAsBound(report *wire.NodeReport) {
	room := *report.TableRoom
	if room > p.bytes && report.LacksTables || room < p.bytes && report.TablesUnweighed {
		return
	}
	sure := remainder(p.bytes+cmp.Or(report.TableLimit, p.limit), p.missed+p.limit)
	p.limit, p.bytes, p.missed, p.passing = report.TableLimit, room, remainder(room, sure), max(p.passing, report.TableRoomPassing)
	forOthers := map[uint32]uint64{}
	maps.Copy(forOthers, p.forOthers)
	for owner, bytes := range report.TableRoomForOthers {
		forOthers[owner] = max(forOthers[owner], bytes)
	}
	p.forOthers = forOthers
}

func (p *processRoom) noteShards(report *wire.NodeReport) {
	if report.LacksTables && len(report.Replicas) < len(p.shards) {
		return
	}
	p.shards = nil
	for _, replica := range report.Replicas {
		p.shards = append(p.shards, replica.Shard)
	}
	slices.Sort(p.shards)
}

// chargeAbsent charges ended promises to the processes whose reports may lack them.
func (t *tableRoom) chargeAbsent(now time.Time, ended []*promise) {
	absent := map[uint32][]*processRoom{} // by shard
	for _, p := range t.processes {
		if !p.isUpToDate(now) {
			for _, shard := range p.shards {
				absent[shard] = append(absent[shard], p)
			}
		}
	}
	if len(absent) == 0 {
		return
	}
	for _, push := range ended {
		if !push.mayHaveLanded {
			continue
		}
		touched := map[*processRoom]int{}
		for _, shard := range push.touched().ToArray() {
			for _, p := range absent[shard] {
				touched[p]++
			}
		}
		for p, shards := range touched {
			p.charge(push.claim, shards)
		}
	}
	for _, p := range t.processes {
		p.forgetSmallReserves()
	}
}

func (p *processRoom) charge(c claim, shards int) {
	if p.reserved == nil {
		p.reserved = map[string]uint64{}
	}
	p.missed += c.growth.onShards(shards)
	if c.owner != "" {
		p.reserved[c.owner] += c.reserve.onShards(shards)
	}
}

// boundChargesByTwins pays back what rewrites, deletions and merges have freed, which only a twin that is up to date can tell.
// A process's shards fill alike, so each counts for an equal part of its tables.
func (t *tableRoom) boundChargesByTwins(now time.Time) {
	sizes := map[uint32]uint64{} // by shard
	for _, p := range t.processes {
		if p.isUpToDate(now) {
			for _, shard := range p.shards {
				sizes[shard] = max(sizes[shard], p.used()/uint64(len(p.shards)))
			}
		}
	}
	for _, p := range t.processes {
		p.boundCharges(sizes)
	}
}

func (p *processRoom) used() uint64 { return remainder(p.limit, p.bytes) }

// boundCharges does nothing unless each of the process's shards has a size.
func (p *processRoom) boundCharges(sizes map[uint32]uint64) {
	var needed uint64
	for _, shard := range p.shards {
		size, isKnown := sizes[shard]
		if !isKnown {
			return
		}
		needed += size
	}
	p.missed = min(p.missed, remainder(needed, p.used()))
	for owner, bytes := range p.reserved {
		p.reserved[owner] = min(bytes, limits.TableBytesForOthers(p.missed))
	}
}

func (p *processRoom) forgetSmallReserves() {
	owners := slices.SortedFunc(maps.Keys(p.reserved), func(a, b string) int { return cmp.Compare(p.reserved[b], p.reserved[a]) })
	for _, owner := range owners[min(len(owners), mostReserves):] {
		delete(p.reserved, owner)
	}
}

// forgetUnplaced forgets the silent processes whose replicas are now elsewhere.
func (t *tableRoom) forgetUnplaced(now time.Time, layout *wire.Map) {
	isPlaced := make(map[string]bool, len(layout.Nodes))
	for _, placement := range layout.Placements {
		for _, name := range placement.Nodes {
			isPlaced[name] = true
		}
	}
	maps.DeleteFunc(t.processes, func(name string, p *processRoom) bool { return !isPlaced[name] && !p.heard.lasts(now) })
}
