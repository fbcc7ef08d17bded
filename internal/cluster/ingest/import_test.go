package ingest

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/test/tier"
)

// The clock is the test's own, so this finds only the bounds on what is in flight. Sixteen gateways need 20 MB a second each for 240,000 files.
func TestAStoreThatTakesASecondForEachWriteStillCarriesAnImport(t *testing.T) {
	tier.Integration(t)
	if testing.Short() {
		t.Skip("it parses hundreds of megabytes")
	}
	synctest.Test(t, func(t *testing.T) {
		const clients, seconds, fileBytes = 1000, 6, 8000
		c := newCluster(t)
		c.putTime = time.Second
		in := New(Config{Catalog: pacedCatalog{c}, Blobs: c, Store: c, Trees: tree.NewStore(c, 1<<24), Recent: bundle.NewRecent(1 << 24)})
		var acknowledged atomic.Int64
		var pushes sync.WaitGroup
		end := time.Now().Add(seconds*time.Second + c.putTime/2)
		for client := range clients {
			pushes.Go(func() {
				// As in the lab's corpus, a repository sends 16 files on average, and the 2% that send over 1 MiB have a third of the bytes.
				sizes := rand.New(rand.NewPCG(1, uint64(client)))
				for time.Now().Before(end) {
					files := 1 + int(4.3*math.Exp(1.6*sizes.NormFloat64()))
					_, err := in.Push(t.Context(), Sender{}, body(repoNumber(client), bulk("v", files, fileBytes)...), "", false)
					assert.NoError(t, err)
					if time.Now().Before(end) {
						acknowledged.Add(int64(files * fileBytes))
					}
				}
			})
		}
		pushes.Wait()
		perSecond := acknowledged.Load() / seconds / 1e6
		t.Log(perSecond, "MB a second")
		require.Greater(t, perSecond, int64(30))
	})
}

func TestOnlyInAnImportDoPushesOfSeveralMegabytesShareTheirObjects(t *testing.T) {
	for bytesPerSecond, wantObjects := range map[int]int{0: 2, 25 << 20: 1} {
		synctest.Test(t, func(t *testing.T) {
			const fileBytes, files = 100_000, 3 * shareBytes / 2 / 100_000
			f := newFleet(t, 16)
			g := f.gateways[0]
			g.packers.choose(bytesPerSecond*int(rateMemory.Seconds()), nil)
			g.groups.closed, g.groups.peak, g.groups.peakAt = time.Now(), fullMembers, time.Now()
			var pushes sync.WaitGroup
			for i := range 2 {
				pushes.Go(func() {
					_, err := g.Push(t.Context(), Sender{}, body(repoNumber(i), bulk("v", files, fileBytes)...), "", false)
					assert.NoError(t, err)
				})
			}
			synctest.Wait()
			if wantObjects == 1 {
				assert.Less(t, g.budget.large.free(), int64(largeMemory-2*files*fileBytes), "what waits for its group is still charged")
			}
			pushes.Wait()
			objects := slices.Compact([]string{f.accepts[0].Bundles[0].Object, f.accepts[1].Bundles[0].Object})
			require.Len(t, objects, wantObjects)
			require.EqualValues(t, largeMemory, g.budget.large.free())
		})
	}
}

func TestPushesThatWaitForMemoryKeepOthersInLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		others := c.budget.small.fill(t)
		ctx, cancel := context.WithCancel(t.Context())
		var read atomic.Int64
		var pushes sync.WaitGroup
		for i := range 2 * mostTurns {
			sent := body(repoNumber(i), bulk("v", 1, 2*freeChunk)...)
			noting := readerFunc(func(p []byte) (int, error) {
				n, err := sent.Read(p)
				if err != nil {
					read.Add(1)
				}
				return n, err
			})
			pushes.Go(func() { _, _ = c.Push(ctx, Sender{}, noting, "", false) })
		}
		time.Sleep(50 * longestTurn)
		assert.EqualValues(t, cap(c.budget.turns), read.Load())
		cancel()
		pushes.Wait()
		others.end()
		c.requireAllGivenBack()
	})
}
