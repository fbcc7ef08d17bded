package ingest

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

// slowGateway has one core, on which each piece of work takes so long.
func slowGateway(t *testing.T, work time.Duration) *cluster {
	c := newCluster(t)
	c.budget.turns = make(chan struct{}, turnsPerCore)
	c.budget.cores = &cores{awaitIdle: func() { time.Sleep(work) }, working: make(chan struct{}, 1), large: make(chan struct{}, 1)}
	return c
}

func TestAnImportWaitsUnreadAndDelaysNoOtherOwnersPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const imports = 1000
		c := slowGateway(t, time.Millisecond)
		var pushes sync.WaitGroup
		var bodies []*bytes.Buffer
		for i := range imports {
			sent := body(repoNumber(i), inline("a", strings.Repeat("x", 2*headerStep)))
			bodies = append(bodies, sent)
			pushes.Go(func() { assert.Equal(t, "ok", c.send(sent)) })
		}
		synctest.Wait()
		unread := slices.DeleteFunc(bodies, func(sent *bytes.Buffer) bool { return sent.Len() == 0 })
		require.Equal(t, imports-turnsPerCore, len(unread))

		began := time.Now()
		c.must(api.PushHeader{Repo: "person/r", Commit: "c", Full: true}, inline("a", "1"))
		require.Less(t, time.Since(began), 2*turnsPerCore*time.Millisecond+mostInterval)
		pushes.Wait()
		c.requireAllGivenBack()
	})
}

func TestSlowUploadsKeepNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := slowGateway(t, 0)
		var finishes []func() string
		for i := range 3 * turnsPerCore {
			finishes = append(finishes, c.stalled(body(repoNumber(i), inline("a", "1")), 1))
		}
		began := time.Now()
		c.must(full("c1"), inline("a", "1"))
		require.LessOrEqual(t, time.Since(began), longestTurn)
		for _, finish := range finishes {
			require.Equal(t, "ok", finish())
		}
	})
}

func TestClientsThatComeBackWhenTheyAreToldFindRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood, work = 6000, 2 * time.Millisecond
		c, began := slowGateway(t, work), time.Now()
		var refusals atomic.Int64
		var pushes sync.WaitGroup
		for i := range flood {
			pushes.Go(func() {
				for {
					_, err := c.Push(t.Context(), Sender{}, body(repoNumber(i)), "", false)
					if !api.HasCode(err, api.CodeRateLimited) {
						assert.NoError(t, err)
						return
					}
					refusals.Add(1)
					time.Sleep(max(time.Second, api.RetryAfter(err)))
				}
			})
			time.Sleep(work / 5)
		}
		c.must(api.PushHeader{Repo: "person/r", Commit: "c", Full: true})
		pushes.Wait()
		require.Positive(t, refusals.Load())
		require.Less(t, refusals.Load(), int64(flood))
		require.Less(t, time.Since(began), flood*work*5/4, "the gateway seldom stood idle")
	})
}

func TestPushesAndTheChunksOfLargeOnesWaitForSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const apart = 10 * time.Millisecond
		c, began := newCluster(t), time.Now()
		c.budget.awaitSearches = func(context.Context) error {
			time.Sleep(apart)
			return nil
		}
		var pushes sync.WaitGroup
		for i := range 10 {
			pushes.Go(func() { assert.Equal(t, "ok", c.push(repoNumber(i))) })
		}
		pushes.Wait()
		require.Equal(t, 10*apart, time.Since(began))

		began = time.Now()
		c.must(full("c1"), bulk("v", 300, 8000)...) // It has three chunks.
		require.Equal(t, (1+2*pushesPerChunk)*apart, time.Since(began))
	})
}

func TestAFloodAcrossManyOwnersKeepsToItsTurnsAndLeavesRoomForAPersonsPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const owners, work = 200, longestTurn / 10
		c := slowGateway(t, work)
		var pushes sync.WaitGroup
		for i := range allPlaces {
			pushes.Go(func() { c.push(api.PushHeader{Repo: fmt.Sprintf("o%d/r%d", i%owners, i), Commit: "c", Full: true}) })
			time.Sleep(work / 20)
		}
		began := time.Now()
		c.must(api.PushHeader{Repo: "person/r", Commit: "c", Full: true})
		require.Less(t, time.Since(began), (owners+2*turnsPerCore)*work)
		pushes.Wait()
	})
}
