package ingest

import (
	"bytes"
	"io"
	"path/filepath"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
)

// halted begins a push whose client pauses after so many bytes. finish sends the rest.
func (c *cluster) halted(whole []byte, sent int, encoding string) (finish func() string) {
	arriving, client := io.Pipe()
	connection := admit.NewClient(func() { client.CloseWithError(io.ErrUnexpectedEOF) })
	result := make(chan string)
	go func() {
		_, err := c.Push(admit.WithClient(c.t.Context(), connection), Sender{}, arriving, encoding, false)
		arriving.Close()
		result <- outcome(err)
	}()
	_, _ = client.Write(whole[:sent])
	connection.Await()
	synctest.Wait()
	return func() string {
		connection.Resume()
		_, _ = client.Write(whole[sent:])
		client.Close()
		return <-result
	}
}

func TestASmallPushDoesNotWaitForLargeOnesThatHaveOnlyBegun(t *testing.T) {
	const window, slow = 1 << 20, 4
	for encoding, encode := range map[string]func(*testing.T, *bytes.Buffer) []byte{
		"":     func(_ *testing.T, push *bytes.Buffer) []byte { return push.Bytes() },
		"zstd": func(t *testing.T, push *bytes.Buffer) []byte { return zstdFrame(t, push.Bytes(), window) },
	} {
		t.Run(encoding, func(t *testing.T) {
			keepDecodersApart(t)
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t)
				c.budget.small, c.budget.arriving = newPool(1), newPool(3*pieceBytes)
				var finishes []func() string
				for i := range slow {
					whole := encode(t, body(repoNumber(i), bulk("v", 300, 8000)...))
					finishes = append(finishes, c.halted(whole, len(whole)/4, encoding))
				}
				require.EqualValues(t, 1+largeMemory, c.budget.small.free()+c.budget.large.free(), "the slow ones hold nothing")

				for i, files := range []int{20, 125, 300} { // The last is large, and needn't wait either.
					began := time.Now()
					_, err := c.Push(t.Context(), Sender{}, bytes.NewReader(encode(t, body(repoNumber(slow+i), bulk("v", files, 8000)...))), encoding, false)
					require.NoError(t, err)
					require.Zero(t, time.Since(began))
				}
				time.Sleep(2 * limits.PushQueueTime)
				for _, finish := range finishes {
					require.Equal(t, "ok", finish())
				}
				c.requireAllGivenBack()
			})
		})
	}
}

func TestALargePushStandsAsideBeforeItsLineHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		whole := body(full("c1"), bulk("v", 2, chunkBytes*9/10)...).Bytes()
		finish := c.halted(whole, len(whole)-100, "")
		require.EqualValues(t, smallMemory, c.budget.small.free())
		require.Equal(t, "ok", finish())
	})
}

func TestPushesThatHaveArrivedShareABudgetAndDropNoneOfTheirSenders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pushes = 5
		c := newCluster(t)
		c.budget.small, c.putTime = newPool(1), 3*time.Second
		whole := body(full("c1"), bulk("v", 100, 8000)...).Bytes()
		finish := c.halted(whole, len(whole)/2, "")
		var burst sync.WaitGroup
		for i := range pushes {
			burst.Go(func() { assert.Equal(t, "ok", c.push(repoNumber(i), bulk(repoNumber(i).Repo, 20, 8000)...)) })
		}
		synctest.Wait()
		require.Equal(t, 1, c.budget.small.countHolders())
		burst.Wait()
		for i := range pushes {
			require.Equal(t, idOf(*bulk(repoNumber(i).Repo, 1, 8000)[0].Content), c.repos[repoNumber(i).Repo].files["d0/f0"])
		}
		require.Equal(t, "ok", finish())
	})
}

func TestABodyThatBreaksWhileItIsReadAheadIsRefused(t *testing.T) {
	c := newCluster(t)
	broken := io.MultiReader(body(full("c1"), bulk("v", 20, 8000)...), iotest.ErrReader(io.ErrUnexpectedEOF))
	require.Equal(t, api.CodeInvalidRequest, c.send(broken))
	c.requireAllGivenBack()
}

func TestAPushThatCannotReadAheadWaitsAsALargeOneAndIsWhole(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.budget.arriving = newPool(0)
		others := c.budget.large.fill(t)
		began := time.Now()
		time.AfterFunc(time.Second, others.end)
		lines := bulk("v", 40, 8000)
		c.must(full("c1"), lines...)
		require.Equal(t, time.Second, time.Since(began))
		for _, line := range lines {
			require.Equal(t, idOf(*line.Content), c.repos["o/r"].files[line.Path])
		}
	})
}

func TestAHeaderThatNeverComesIsRefused(t *testing.T) {
	emptyFrame := []byte{0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0}
	packed := append(bytes.Repeat(emptyFrame, headerWithin), zstdFrame(t, body(full("c1")).Bytes(), 1<<20)...)
	c, sent := newCluster(t), bytes.NewReader(packed)
	_, err := c.Push(t.Context(), Sender{}, sent, "zstd", false)
	require.Equal(t, api.CodeInvalidRequest, outcome(err))
	require.Less(t, len(packed)-sent.Len(), headerWithin+headerStep)
}

func TestASmallPushDoesNotWaitForAClientThatStopsWithinItsHeader(t *testing.T) {
	keepDecodersApart(t)
	synctest.Test(t, func(t *testing.T) {
		const window = 8 << 20
		c := newCluster(t)
		c.budget.small = newPool(1)
		text := body(repoNumber(1), inline("a", "1")).Bytes()
		start := zstdFrame(t, text[:10], window)
		finish := c.halted(append(start, zstdFrame(t, text[10:], window)...), len(start), "zstd")
		began := time.Now()
		_, err := c.Push(t.Context(), Sender{}, streamed(t, body(full("c1"), bulk("v", 20, 8000)...), window), "zstd", false)
		require.NoError(t, err)
		require.Zero(t, time.Since(began))
		require.Equal(t, "ok", finish())
	})
}
