package shard

import (
	"context"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// One process of a cluster of 480 shards, at the peak.
const (
	busyTicksPerSecond  = 8
	busySearchesPerTick = 35
	// Each shard gets this many pushes of one file in a tick, and a change of access that touches it in every fourth.
	busyPushesPerTick = 1
	ticksPerChange    = 4
	// A node's two mergers each look for work once a second.
	ticksPerMerge = 4
)

// BenchmarkBusyProcess gives what pushes cost a process with four shards of about 25 MB: the work of staging,
// applying and merging them, and the parts that they leave for its searches. A burst has three times the pushes.
func BenchmarkBusyProcess(b *testing.B) {
	b.Run("peak", func(b *testing.B) { benchBusyProcess(b, 5*time.Minute, busyPushesPerTick) })
	b.Run("burst", func(b *testing.B) { benchBusyProcess(b, time.Minute, 3*busyPushesPerTick) })
}

// spending adds up the CPU and the allocations of one kind of work.
type spending struct {
	cpu       time.Duration
	allocated uint64
}

func (s *spending) on(b *testing.B, label string, work func(context.Context)) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	began := cpuTime()
	pprof.Do(b.Context(), pprof.Labels("doing", label), work)
	s.cpu += cpuTime() - began
	runtime.ReadMemStats(&after)
	s.allocated += after.TotalAlloc - before.TotalAlloc
}

func benchBusyProcess(b *testing.B, length time.Duration, pushesPerTick int) {
	const distinctTicks = 300
	p := busyProcess{machine: openMachine(b, processShards)}
	requests := p.requests(b, distinctTicks*busySearchesPerTick)
	var staging, applying, merging, searching spending
	var segments, runs int
	ticks := int(length.Seconds()) * busyTicksPerSecond
	for tick := range ticks {
		p.clock = p.clock.Add(time.Second / busyTicksPerSecond)
		pushes := p.newPushes(pushesPerTick)
		staging.on(b, "stage", func(ctx context.Context) { p.stageAll(ctx, b, pushes) })
		applying.on(b, "apply", func(context.Context) { p.applyAll(b, pushes, tick%ticksPerChange == 0) })
		if tick%ticksPerMerge == 0 {
			merging.on(b, "merge", func(ctx context.Context) {
				for _, s := range p.shards {
					require.NoError(b, maintainNow(ctx, s))
				}
			})
		}
		searching.on(b, "search", func(ctx context.Context) {
			p.search(ctx, b, requests[tick%distinctTicks*busySearchesPerTick:][:busySearchesPerTick])
		})
		for _, s := range p.shards {
			segments += s.Stats().Segments
			runs += s.Stats().Runs
		}
	}
	for name, spent := range map[string]spending{"stage": staging, "apply": applying, "merge": merging, "search": searching} {
		b.ReportMetric(spent.cpu.Seconds()*1000/length.Seconds(), name+"-ms/s")
		b.ReportMetric(float64(spent.allocated)/1e6/length.Seconds(), name+"-MB/s")
	}
	b.ReportMetric(float64(segments)/float64(ticks*processShards), "segments")
	b.ReportMetric(float64(runs)/float64(ticks*processShards), "runs")
	b.ReportMetric(0, "ns/op")
	b.Logf("%.0f KB of text a second: %+v", float64(p.pushedBytes)/1000/length.Seconds(), p.shards[0].Stats())
}

type busyProcess struct {
	*machine
	// live holds the files that have been pushed, and not yet replaced.
	live        []filePush
	pushedBytes int
}

// filePush adds one file to a repository. Every shard gets it, in place of one of its own.
type filePush struct {
	*wire.Push
	benchPush
}

// newPushes makes pushes of which most also remove an earlier one's file.
func (p *busyProcess) newPushes(count int) (pushes []filePush) {
	const leastLive = 200
	for range count {
		p.seq++
		push := filePush{Push: &wire.Push{Seq: p.seq, Repo: uint32(p.random.IntN(p.repos) + 1)}}
		f := p.corpus.Repo(p.repos + p.random.IntN(1<<20)).File(0)
		content := append(p.corpus.Append(nil, f.Blob), randomName()...)
		push.add(f.Path, content)
		p.pushedBytes += len(content) * len(p.shards)
		if len(p.live) >= leastLive {
			old := p.live[0]
			p.live = p.live[1:]
			push.Repo = old.Repo
			push.ops = append(push.ops, &wire.Op{Blob: old.ops[0].Blob, Path: old.ops[0].Path, Remove: true})
		}
		p.live = append(p.live, push)
		pushes = append(pushes, push)
	}
	return pushes
}

func (p *busyProcess) stageAll(ctx context.Context, b *testing.B, pushes []filePush) {
	for _, s := range p.shards {
		for _, push := range pushes {
			require.NoError(b, s.Staging.Stage(ctx, push.Push, push.ops, push.blobs))
		}
	}
}

// applyAll applies an entry that accepts the pushes, and one that publishes them.
func (p *busyProcess) applyAll(b *testing.B, pushes []filePush, changesAccess bool) {
	const keptEpochs = 6 * 60 * 2 * busyTicksPerSecond
	accepted, published := new(wire.Update), new(wire.Update)
	for _, push := range pushes {
		accepted.Accepted = append(accepted.Accepted, push.Push)
		published.Published = append(published.Published, push.Seq)
	}
	if changesAccess {
		repo := uint32(p.random.IntN(p.repos) + 1)
		word := p.table.Word(repo, p.epoch)
		word = word.With(word.IsFork(), !word.IsArchived())
		accepted.Access = []*wire.AccessChange{{Repo: repo, Word: uint32(word)}}
	}
	for _, u := range []*wire.Update{accepted, published} {
		p.epoch++
		u.Epoch, u.SnapshotHorizon = p.epoch, max(p.epoch, keptEpochs)-keptEpochs
		p.table.Apply(u)
		for i, s := range p.shards {
			require.NoError(b, s.Apply(stepOf(u, i)))
		}
	}
}
