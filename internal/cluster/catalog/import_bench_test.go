package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	wideShards, wideProcesses, wideGateways = 2016, 1008, 15
	// wideAppend is what etcd took on real machines. Each process is up to longestStaging behind with the pushes.
	wideAppend, longestStaging = 24 * time.Millisecond, 2 * time.Second
	// The pushes of a group share their objects, and reach the leader together.
	pushesPerGroup = 50
)

type distantLog struct{ log.Log }

func (l distantLog) Append(ctx context.Context, after log.Position, payload, anchor []byte) (log.Entry, error) {
	time.Sleep(wideAppend)
	return l.Log.Append(ctx, after, payload, anchor)
}

// wideLeader is a real catalog in real time, and the reports of a wide cluster's shard processes.
type wideLeader struct {
	*Server
	tasks sync.WaitGroup
	// ticks has the catalog's state at each of the last ticks, newest first.
	ticks atomic.Pointer[[]*wire.Meta]
}

func startWideLeader(b *testing.B) *wideLeader {
	w := &wideLeader{Server: New(Config{
		Config: leader.Config{MinNodes: wideProcesses, SnapshotAge: time.Hour, ObjectAge: time.Hour, RebuildAfter: time.Hour},
		Dir:    b.TempDir(), Address: "catalog:7071", Log: distantLog{memlog.New()}, Store: memstore.New(),
		Shards: wideShards, Replicas: 2, CheckpointEvery: time.Hour,
	})}
	b.Cleanup(w.tasks.Wait)
	w.tasks.Go(func() { _ = w.Run(b.Context()) })
	for w.live.Load() == nil {
		time.Sleep(tick)
	}
	w.ticks.Store(new(slices.Repeat([]*wire.Meta{w.meta()}, int(longestStaging/topology.Tick(wideProcesses)))))
	w.tasks.Go(func() {
		for wait.Sleep(b.Context(), topology.Tick(wideProcesses)) {
			ticks := *w.ticks.Load()
			w.ticks.Store(new(slices.Concat([]*wire.Meta{w.meta()}, ticks[:len(ticks)-1])))
		}
	})
	for gateway := range wideGateways {
		w.tasks.Go(func() { w.feed(b.Context(), gateway) })
	}
	for {
		time.Sleep(time.Second)
		status, err := w.Status(b.Context(), nil)
		if err == nil && status.Replicated == wideShards {
			return w
		}
	}
}

// meta is nil once the catalog has stopped.
func (w *wideLeader) meta() *wire.Meta {
	if r := w.live.Load(); r != nil {
		return r.state.Meta()
	}
	return nil
}

// feed reports for one gateway's processes.
func (w *wideLeader) feed(ctx context.Context, gateway int) {
	var layout *wire.Map
	var shardsOf map[string][]uint32
	for wait.Sleep(ctx, topology.Tick(wideProcesses)) {
		if newest, _ := w.GetMap(ctx, &wire.GetMapRequest{}); newest != layout {
			layout, shardsOf = newest, map[string][]uint32{}
			for _, placement := range layout.GetPlacements() {
				for _, name := range placement.Nodes {
					shardsOf[name] = append(shardsOf[name], placement.Shard)
				}
			}
		}
		ticks, reports := *w.ticks.Load(), &wire.Reports{Feeder: fmt.Sprint("gateway", gateway)}
		for process := gateway; process < wideProcesses; process += wideGateways {
			name, epoch := fmt.Sprint("process", process), ticks[0].GetEpoch()
			report := &wire.NodeReport{Node: &wire.Node{Name: name, Machine: name, Address: name}, History: ticks[0].GetCluster().History()}
			for _, shard := range shardsOf[name] {
				replica := &wire.ReplicaReport{Shard: shard, Received: epoch, Applied: epoch}
				if staged := ticks[process%len(ticks)].GetLastPush(); staged < ticks[0].GetLastPush() {
					replica.UnderWayFrom = staged + 1
				}
				report.Replicas = append(report.Replicas, replica)
			}
			reports.List = append(reports.List, report)
		}
		_, _ = w.Report(ctx, reports)
	}
}

// push lands a new repository of 60 files.
func (w *wideLeader) push(ctx context.Context, bundle, tree string) error {
	shards := roaring.New()
	for range 60 {
		shards.Add(rand.Uint32N(wideShards))
	}
	owner := rand.IntN(10_000)
	accept := &wire.Accept{
		Name: fmt.Sprintf("owner%d/r%x", owner, rand.Uint64()), Settings: &wire.SetRepo{Public: new(rand.IntN(10) >= 3)},
		Commit:  &wire.Commit{Id: fmt.Sprintf("%040x", rand.Uint64()), Branch: "main", Tree: []*wire.Run{{Object: tree, Length: 1, ObjectSize: pushesPerGroup}}},
		Bundles: []*wire.BundleRef{{Object: bundle}}, Shards: wire.EncodeBitmap(shards), Bytes: 100_000,
	}
	if !*accept.Settings.Public {
		accept.Settings.Readers = &wire.Readers{Principals: []string{fmt.Sprint("team:t", owner)}}
	}
	result, err := w.Submit(ctx, &wire.Command{Id: wire.NewCommandID(), Kind: &wire.Command_Accept{Accept: accept}})
	if refusal := result.GetRefusal(); refusal != nil {
		return fmt.Errorf("refused: %s", refusal.Message)
	}
	return err
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWideLeader offers pushes at the peak's rate, at an import's, and at more than the leader takes. Its CPU includes the callers'.
//
//	go test ./internal/cluster/catalog -run - -bench WideLeader -benchtime 15s
func BenchmarkWideLeader(b *testing.B) {
	const mostInFlight = 4000
	for _, rate := range []int{500, 3700, 20_000} {
		b.Run(fmt.Sprint(rate, "-a-second"), func(b *testing.B) {
			w := startWideLeader(b)
			var pushes sync.WaitGroup
			var mu sync.Mutex
			var waits []time.Duration
			inFlight, groups := make(chan struct{}, mostInFlight), time.NewTicker(time.Second*pushesPerGroup/time.Duration(rate))
			defer groups.Stop()
			began, cpuBefore, first := time.Now(), cpuTime(b), w.meta()
			for b.Loop() {
				<-groups.C
				bundle, tree := objstore.NewName(first.Cluster.Id, "bundle", w.meta().Epoch), objstore.NewName(first.Cluster.Id, "tree", w.meta().Epoch)
				for range pushesPerGroup {
					inFlight <- struct{}{}
					pushes.Go(func() {
						sent := time.Now()
						if err := w.push(b.Context(), bundle, tree); err != nil {
							b.Error(err)
						}
						<-inFlight
						mu.Lock()
						defer mu.Unlock()
						waits = append(waits, time.Since(sent))
					})
				}
			}
			pushes.Wait()
			took, cpu := time.Since(began).Seconds(), cpuTime(b)-cpuBefore
			status, err := w.Status(b.Context(), nil)
			require.NoError(b, err)
			slices.Sort(waits)
			b.ReportMetric(float64(len(waits))/took, "pushes/s")
			b.ReportMetric(float64(status.Head-first.Epoch)/took, "entries/s")
			b.ReportMetric(float64(status.PendingPushes), "pending")
			b.ReportMetric(float64(waits[len(waits)/2].Milliseconds()), "p50-ms")
			b.ReportMetric(float64(waits[len(waits)*99/100].Milliseconds()), "p99-ms")
			b.ReportMetric(float64(cpu.Microseconds())/float64(len(waits)), "cpu-µs/push")
		})
	}
}
