package shard

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/store/durable"
)

// partMaker decides where a new segment or run goes, and builds runs. It changes no version, so it doesn't need the write lock.
type partMaker struct {
	dir   disk.Path
	clock *clock
	state *state
}

// place says where a new part goes, and what the policy is to know of it.
type place struct {
	name                                         string
	base                                         disk.Path // name, with its folder
	made, deadSince                              time.Time
	onDisk, madeWhileBusy, ofHugePush, ofPatches bool
}

func randomName() string {
	const nameLen = 16 // 80 bits
	return strings.ToLower(rand.Text()[:nameLen])
}

func (m *partMaker) newPlace(onDisk bool) place {
	at := m.savedPlace(savedPart{Name: randomName(), Made: m.clock.now()})
	at.onDisk, at.madeWhileBusy = onDisk, true
	return at
}

func (m *partMaker) savedPlace(saved savedPart) place {
	return place{name: saved.Name, base: m.dir.Join(saved.Name), made: saved.Made, deadSince: saved.DeadSince, onDisk: true, ofPatches: saved.OfPatches}
}

// mergedPlace is where a merge's output goes. What stays in memory is as old as its oldest input that was there.
func (m *partMaker) mergedPlace(inputs []*part, large, quiet bool) place {
	at := m.newPlace(large || quiet)
	oldest := at.made
	for _, p := range inputs {
		if !p.onDisk && p.made.Before(oldest) {
			oldest = p.made
		}
	}
	at.onDisk = at.onDisk || at.made.Sub(oldest) >= maxInMemory
	if !at.onDisk {
		at.made = oldest
	}
	at.madeWhileBusy, at.ofPatches = !quiet, len(inputs) > 0 && inputs[0].ofPatches
	return at
}

// target is the argument that makes a builder write there.
func (p place) target(ext string) disk.Path {
	if !p.onDisk {
		return disk.InMemory
	}
	return p.base.WithExt(ext)
}

func (p place) part(data partData, files []disk.Stored) *part {
	made := &part{storedFiles: &storedFiles{files: files}, data: data, name: p.name, made: p.made, deadSince: p.deadSince, onDisk: p.onDisk, madeWhileBusy: p.madeWhileBusy}
	made.ofHugePush, made.ofPatches = p.ofHugePush, p.ofPatches
	made.written.Store(p.onDisk)
	made.hold()
	return made
}

func (p place) content(seg *segment.Segment) content {
	file := disk.Stored{Path: p.base.WithExt(segmentExt), Checksums: seg.Checksums()}
	return content{Segment: seg, part: p.part(seg, []disk.Stored{file})}
}

func (p place) run(r *locations.Run) run { return run{r, p.part(r, r.Files.Stored(p.base))} }

// allowance says how a new run may use memory in place of a disk that is full.
type allowance struct {
	// evenIfFull is for the work that mustn't wait for room: applying the log, and deleting.
	evenIfFull bool
	// held is the memory of the runs that the same work has made, and that no version has yet.
	held int64
}

// isFailedWrite reports whether a builder has failed only because its disk takes nothing, as when it is full.
func isFailedWrite(err error) bool {
	_, isOfAFile := errors.AsType[*fs.PathError](err)
	return (isOfAFile || durable.IsFull(err)) && !errors.Is(err, ErrDamaged)
}

func bytesInMemory(runs []run) (bytes int64) {
	for _, r := range runs {
		if !r.onDisk {
			bytes += r.Size()
		}
	}
	return bytes
}

func (m *partMaker) fitsInMemory(runBytes int64) bool {
	m.state.mu.Lock()
	defer m.state.mu.Unlock()
	return m.state.current.runsInMemory+runBytes <= maxRunsInMemory
}

// makeRun builds a run of about so many bytes, on disk if it is large. The runs in memory never pass maxRunsInMemory.
func (m *partMaker) makeRun(size int64, isLarge bool, allowed allowance, build func(base disk.Path) (*locations.Run, error)) (run, error) {
	fitsInMemory := m.fitsInMemory(allowed.held + size)
	at := m.newPlace(isLarge || !fitsInMemory)
	built, err := build(at.target(""))
	if isFailedWrite(err) && allowed.evenIfFull && fitsInMemory {
		at = m.newPlace(false)
		built, err = build(disk.InMemory)
	}
	if err != nil {
		return run{}, err
	}
	return at.run(built), nil
}

func (m *partMaker) buildRun(ctx context.Context, events []locations.Event, allowed allowance) (run, error) {
	const bytesPerEvent, usualPath = 200, 60 // The first has such a path, and the indexes.
	size := len(events) * bytesPerEvent
	for i := range events {
		size += max(0, len(events[i].Path)-usualPath)
	}
	return m.makeRun(int64(size), size > maxRunInMemory, allowed, func(base disk.Path) (*locations.Run, error) {
		return locations.Build(ctx, base, events)
	})
}

// buildRuns makes a run for each stack that some events belong to.
func (m *partMaker) buildRuns(ctx context.Context, events []locations.Event, allowed allowance) (built []run, err error) {
	for _, own := range locations.SplitEvents(events) {
		if len(own) == 0 {
			continue
		}
		r, err := m.buildRun(ctx, own, allowed)
		if err != nil {
			letGo(built)
			return nil, err
		}
		built = append(built, r)
	}
	return built, nil
}

// mergeRuns makes its run in memory if the disk is full and the merge drops dead events. The next save can then free the inputs' room.
func (m *partMaker) mergeRuns(ctx context.Context, inputs []run, horizon uint64, oldest, quiet bool) (run, error) {
	var size int64
	for _, r := range inputs {
		size += r.Size()
	}
	isLargeFile := func(r run) bool { return r.onDisk && r.Len() > maxLooseEvents }
	at := m.mergedPlace(partsOf(inputs), size > maxRunInMemory || slices.ContainsFunc(inputs, isLargeFile), quiet)
	merged, err := locations.Merge(ctx, at.target(""), stackOf(inputs), horizon, oldest)
	if durable.IsFull(err) && expired(inputs, horizon) > 0 && m.fitsInMemory(size-bytesInMemory(inputs)) {
		at.onDisk = false
		merged, err = locations.Merge(ctx, disk.InMemory, stackOf(inputs), horizon, oldest)
	}
	if err != nil {
		return run{}, err
	}
	return at.run(merged), nil
}
