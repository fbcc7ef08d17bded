package shard

import (
	"time"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/room"
)

const (
	// A merge of up to unclaimedBytes claims no room. There are many a second, and most stay in memory.
	unclaimedBytes = 1 << 20
	// gamblePause spaces the merges that are tried though their estimate doesn't fit, since each may fill the disk for a moment.
	gamblePause = 10 * time.Second
)

// SetAccount has the shard's merges claim their room. Call it before the first call of Maintain.
func (s *Shard) SetAccount(account *room.Account) { s.merger.account = account }

// SetCrowded says whether room is so short that dead bytes are worth a merge, even if they are a small share of their part.
func (s *Shard) SetCrowded(isCrowded bool) { s.policy.crowded.Store(isCrowded) }

// WrittenBytes is the part of IndexBytes that was made on disk.
func (s Stats) WrittenBytes() uint64 { return s.IndexBytes - s.UnwrittenBytes - s.UnwrittenRuns }

// Room returns what the shard adds to the books of its disk, if so many of its RunBytes are dead. It leaves out what is passing.
func (s Stats) Room(deadRows uint64) room.Replica {
	dead := int64(min(deadRows, s.RunBytes))
	live := int64(s.RunBytes) - dead
	return room.Replica{
		Unwritten: int64(s.UnwrittenContent + s.UnwrittenRuns/room.PerByte),
		Merge:     max(int64(s.IndexBytes-s.RunBytes), room.PerMergedRowByte*live),
		Refiling:  max(0, live-dead),
	}
}

// deadRowsSample is what DeadRows last found, in a stack with so many events.
type deadRowsSample struct {
	events    int
	oldestRun string
	bytes     uint64
}

// DeadRows estimates the bytes of the runs that a merge will drop once the horizon has passed all of them.
// It reads the disk only if the runs have changed by more than its error.
func (s *Shard) DeadRows() (bytes uint64, err error) {
	const worthALook = 64
	snap, err := s.state.snapshot()
	if err != nil {
		return 0, err
	}
	defer snap.Release()
	if len(snap.runs) == 0 {
		return 0, nil
	}
	sample := deadRowsSample{events: snap.stats.Events, oldestRun: snap.runs[0].name}
	if last := s.deadRows.Load(); last != nil && last.oldestRun == sample.oldestRun {
		if change := sample.events - last.events; max(change, -change) <= last.events/worthALook {
			return last.bytes, nil
		}
	}
	var live uint64
	err = locations.Guard(func() error {
		snap.sampleLive(latest, func(in *locations.Run, _ locations.Ref, standsFor int) {
			live += uint64(int64(standsFor) * in.Size() / int64(in.Len()))
		})
		return nil
	})
	if err != nil {
		return 0, snap.stack.Diagnose(err)
	}
	sample.bytes = snap.stats.RunBytes - min(live, snap.stats.RunBytes)
	s.deadRows.Store(&sample)
	return sample.bytes, nil
}

// mergeCost is what a merge takes while it runs.
type mergeCost struct {
	memory int64
	disk   room.Need
	// reclaims says that it drops dead bytes.
	reclaims bool
}

// costOfRuns knows of dead events only a lower bound, since a run doesn't say how many of an older one's it ends.
func costOfRuns(inputs []run, horizon uint64) mergeCost {
	var size int64
	for _, r := range inputs {
		size += r.Size()
	}
	dead := expired(inputs, horizon)
	kept := size - size/int64(max(1, eventCount(inputs)))*int64(dead)
	return mergeCost{runMergeMemory(inputs), room.Need{Work: room.Merges, Peak: room.PerMergedRowByte * kept}, dead > 0}
}

func costOfContents(inputs []content, output mergeOutput) mergeCost {
	cost := mergeCost{memory: contentMergeMemory(inputs), disk: room.Need{Work: room.Merges}}
	for _, c := range inputs {
		kept := c.Size() - min(c.dead, c.Size())
		if !c.Indexed() {
			kept *= room.PerByte
		}
		cost.disk.Peak += kept
		cost.reclaims = cost.reclaims || c.dead > 0
	}
	if inputs[0].Outdated() {
		cost.disk.Work = room.Upgrades
	}
	if inputs[0].Outdated() && !output.keepsPieces { // The pieces in which it is indexed again stay until they are merged.
		cost.disk.Peak *= 2
	}
	return cost
}

// claimRoom reports false if a merge must wait for room. One that reclaims is tried now and then whatever its
// estimate, or an estimate that is too high could keep a disk full for good. The caller holds write.
func (m *merger) claimRoom(cost mergeCost) (release func(), ok bool) {
	if cost.disk.Peak <= unclaimedBytes {
		return func() {}, true
	}
	release, err := m.account.Claim(cost.disk)
	if err == nil {
		return release, true
	}
	now := m.policy.clock.now()
	if !cost.reclaims || now.Before(m.nextGamble) {
		return nil, false
	}
	release, ok = m.account.ClaimAlone(cost.disk)
	if ok {
		m.nextGamble = now.Add(gamblePause)
	}
	return release, ok
}
