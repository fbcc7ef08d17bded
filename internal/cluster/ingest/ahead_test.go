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

// takeShareOf leaves a sender's pushes that are still arriving no part of a budget.
func takeShareOf(t *testing.T, budget *admit.Queue, size int64) *admit.Ticket {
	share, err := budget.Enter(t.Context(), accountOf(t.Context(), Sender{}).sender, admit.Need{Memory: size / 2})
	require.NoError(t, err)
	return share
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
				c.firstChunks, c.windows = admit.NewRoom(2*firstChunkMemory), admit.NewRoom(2*window)
				var finishes []func() string
				for i := range slow {
					whole := encode(t, body(repoNumber(i), bulk("v", 300, 8000)...))
					finishes = append(finishes, c.halted(whole, len(whole)/4, encoding))
				}
				require.EqualValues(t, firstChunkMemory, c.firstChunks.State().Memory, "the slow ones have only their half")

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
				require.Zero(t, c.firstChunks.State().Memory+c.windows.State().Memory)
				require.Nil(t, c.ahead.file)
			})
		})
	}
}

func TestALargePushStandsAsideBeforeItsLineHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		takeShareOf(t, c.firstChunks, firstChunkBudget)
		whole := body(full("c1"), bulk("v", 2, chunkBytes*9/10)...).Bytes()
		finish := c.halted(whole, len(whole)-100, "")
		require.EqualValues(t, firstChunkBudget/2, c.firstChunks.State().Memory)
		require.Equal(t, "ok", finish())
	})
}

func TestPushesThatHaveArrivedShareABudgetAndDropNoneOfTheirSenders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pushes = 5
		c := newCluster(t)
		c.firstChunks, c.putTime = admit.NewRoom(2*firstChunkMemory), 3*time.Second
		whole := body(full("c1"), bulk("v", 100, 8000)...).Bytes()
		finish := c.halted(whole, len(whole)/2, "")
		var burst sync.WaitGroup
		for i := range pushes {
			burst.Go(func() { assert.Equal(t, "ok", c.push(repoNumber(i), bulk(repoNumber(i).Repo, 20, 8000)...)) })
		}
		synctest.Wait()
		require.Equal(t, pushes-1, c.firstChunks.State().Waiting)
		burst.Wait()
		for i := range pushes {
			require.Equal(t, idOf(*bulk(repoNumber(i).Repo, 1, 8000)[0].Content), c.repos[repoNumber(i).Repo].files["d0/f0"])
		}
		require.Equal(t, "ok", finish())
	})
}

func TestABodyThatBreaksWhileItIsReadAheadIsRefused(t *testing.T) {
	c := newCluster(t)
	takeShareOf(t, c.firstChunks, firstChunkBudget)
	broken := io.MultiReader(body(full("c1"), bulk("v", 20, 8000)...), iotest.ErrReader(io.ErrUnexpectedEOF))
	require.Equal(t, api.CodeInvalidRequest, c.send(broken))
	require.Nil(t, c.ahead.file)
}

func TestAPushThatCannotReadAheadWaitsAndIsWhole(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		others := takeShareOf(t, c.firstChunks, firstChunkBudget)
		began := time.Now()
		time.AfterFunc(time.Second, others.Leave)
		lines := bulk("v", 40, 8000)
		c.must(full("c1"), lines...)
		require.Equal(t, time.Second, time.Since(began))
		for _, line := range lines {
			require.Equal(t, idOf(*line.Content), c.repos["o/r"].files[line.Path])
		}
	})
}
