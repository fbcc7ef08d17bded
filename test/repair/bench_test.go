//go:build linux && stress

package repair

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// BenchmarkFilling times how replicas are filled just after an import, from a store of 8 MB/s, and what that does to pushes.
// A push that fails counts as 30 s.
func BenchmarkFilling(b *testing.B) {
	wipe := func(processes int) func(*testing.B, *harness.Fleet) {
		return func(b *testing.B, f *harness.Fleet) {
			for _, m := range f.Members(harness.Shard)[:processes] {
				m.Kill()
				require.NoError(b, os.RemoveAll(m.Dir))
			}
			f.StartAll()
		}
	}
	for name, begin := range map[string]func(*testing.B, *harness.Fleet){
		"resize": func(b *testing.B, f *harness.Fleet) {
			out := harness.Run(b, f.AdminToken, "resize", "--replicas", "3", "--server", f.Members(harness.Gateway)[0].Admin.URL)
			require.Zero(b, out.ExitCode, "%+v", out)
		},
		"one-disk":     wipe(1),
		"all-disks":    wipe(6),
		"zone-returns": returnZone,
	} {
		b.Run(name, func(b *testing.B) {
			f := importedFleet(b)
			admin := f.Members(harness.Gateway)[0].Admin
			f.Store.Rate.Store(8e6)
			sent := f.Store.Sent.Load()
			begin(b, f)
			began := time.Now()
			stop := timePushes(b, admin)
			time.Sleep(time.Second) // The status is from before.
			for status, err := admin.Status(b.Context()); err != nil || status.Shards.Replicated < status.Shards.Total; status, err = admin.Status(b.Context()) {
				require.Less(b, time.Since(began), 10*time.Minute)
				time.Sleep(100 * time.Millisecond)
			}
			b.ReportMetric(time.Since(began).Seconds(), "s-to-fill")
			b.ReportMetric(float64(f.Store.Sent.Load()-sent)/1e6, "MB-from-store")
			stop()
		})
	}
}

// returnZone has a zone's processes miss 60 MB of small pushes, whose bundles the gateways then no longer hold.
func returnZone(b *testing.B, f *harness.Fleet) {
	away := slices.DeleteFunc(f.Members(harness.Shard), func(m *harness.Member) bool { return m.Zone != "zone1" })
	rate := f.Store.Rate.Swap(0)
	for _, m := range away {
		m.Pause()
	}
	pushAll(b, f, "missed", 300, 50)
	for _, m := range f.Members(harness.Gateway) {
		m.Kill()
		m.Start()
	}
	time.Sleep(5 * time.Second)
	f.Store.Rate.Store(rate)
	for _, m := range away {
		m.Resume()
	}
}

func pushAll(b *testing.B, f *harness.Fleet, owner string, repos, files int) {
	admin := f.Members(harness.Gateway)[0].Admin
	var pushes errgroup.Group
	pushes.SetLimit(4)
	for i := range repos {
		pushes.Go(func() error {
			_, err := admin.Push(b.Context(), randomPush(fmt.Sprint(owner, "/r", i), files))
			return err
		})
	}
	require.NoError(b, pushes.Wait())
}

// importedFleet has 48 shards of 3 MB in three zones, with no checkpoint. Its gateways hold none of the bundles.
func importedFleet(b *testing.B) *harness.Fleet {
	rarely := []string{"--checkpoint-every=1h"}
	f := harness.NewFleet(b, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 3, harness.Shard: 6},
		Shards:  48, Replicas: 2, Zones: 3, Flags: map[string][]string{harness.Shard: rarely, harness.Catalog: rarely},
	})
	pushAll(b, f, "import", 150, 250)
	harness.AwaitSettled(b, f.Members(harness.Gateway)[0].Admin)
	for _, m := range f.Members(harness.Gateway) {
		m.Kill()
		m.Start()
	}
	f.AwaitHealthy()
	return f
}

// randomPush has files of 4 KB.
func randomPush(repo string, files int) contract.Push {
	push := contract.Push{Repo: repo, Commit: "1", Full: true}
	for i := range files {
		var text strings.Builder
		for range 150 {
			fmt.Fprintln(&text, rand.Text())
		}
		push.Files = append(push.Files, contract.File{Path: fmt.Sprint(i, ".txt"), Content: text.String()})
	}
	return push
}

// timePushes makes ten small pushes a second, until stop reports how long they took to be acknowledged.
func timePushes(b *testing.B, admin *contract.Client) (stop func()) {
	ticking, cancel := context.WithCancel(b.Context())
	var pushes sync.WaitGroup
	var mu sync.Mutex
	var took []time.Duration
	pushes.Go(func() {
		for ticks := time.Tick(100 * time.Millisecond); ticking.Err() == nil; <-ticks {
			pushes.Go(func() {
				const patience = 30 * time.Second
				ctx, cancel := context.WithTimeout(b.Context(), patience)
				defer cancel()
				began := time.Now()
				_, err := admin.Push(ctx, randomPush("small/"+rand.Text(), 2))
				mu.Lock()
				defer mu.Unlock()
				took = append(took, time.Since(began))
				if err != nil {
					took[len(took)-1] = patience
				}
			})
		}
	})
	return func() {
		cancel()
		pushes.Wait()
		slices.Sort(took)
		b.ReportMetric(float64(took[len(took)/2].Milliseconds()), "ms-ack-p50")
		b.ReportMetric(float64(took[len(took)*99/100].Milliseconds()), "ms-ack-p99")
	}
}
