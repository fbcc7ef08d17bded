package ingest

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/test/tier"
)

func allocatedBy(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestALargeFileIsChargedWhatItTakes(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector's build allocates differently")
	}
	// The compressor's own buffers are made once, for all pushes.
	const uncounted = 6 << 20
	text := strings.Repeat("abcd", 4<<20)
	for name, member := range map[string]string{"text": `"content":`, "spaced": `"content" :`, "base64": `"content_base64":`} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			line, err := newSpooledLine(c.budget.disk.claim(party{}), 2)
			require.NoError(t, err)
			defer line.close()
			require.NoError(t, line.write(t.Context(), []byte(`{"path":"f",`+member+`"`+text+`"}`)))
			var f file
			parsing := allocatedBy(func() { f, err = line.parse() })
			require.NoError(t, err)
			require.Less(t, parsing, line.memory()+uncounted)

			before, _ := c.GetRepo(t.Context(), nil)
			out := c.newOutput(t.Context(), before)
			require.NoError(t, out.add(f))
			sealed := out.seal()
			encoding := allocatedBy(func() { sealed.bundle.Encode() })
			require.Less(t, len(f.content)+encoding, sealed.memory()+uncounted)
		})
	}
}

func zstdFrame(t *testing.T, text []byte, window int) []byte {
	var packed bytes.Buffer
	z, err := zstd.NewWriter(&packed, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window))
	require.NoError(t, err)
	_, _ = z.Write(text)
	require.NoError(t, z.Flush()) // Its length is then unknown, so the frame names its window.
	require.NoError(t, z.Close())
	return packed.Bytes()
}

func TestEachFrameOfAZstdBodyReservesItsWindow(t *testing.T) {
	skippable := []byte{0x50, 0x2a, 0x4d, 0x18, 2, 0, 0, 0, 'h', 'i'}
	parts := [][]byte{[]byte("small"), bytes.Repeat([]byte("a"), 1<<20), []byte(strings.Repeat("some words ", 50_000)), []byte("small again")}
	windows, reserved := []int{64 << 10, 1 << 20, 8 << 20, 64 << 10}, []int64{0, 1 << 20, 8 << 20, 8 << 20}
	var packed []byte
	for i, part := range parts {
		packed = slices.Concat(packed, skippable, zstdFrame(t, part, windows[i]))
	}
	c := newCluster(t)
	open := func(packed []byte) (io.Reader, func()) {
		plain, release, err := c.decompress(t.Context(), c.budget.small.claim(party{}), bytes.NewReader(packed), "zstd")
		require.NoError(t, err)
		return plain, release
	}
	plain, release := open(packed)
	for i, part := range parts {
		got := make([]byte, len(part))
		_, err := io.ReadFull(plain, got)
		require.NoError(t, err)
		require.True(t, bytes.Equal(part, got))
		require.Equal(t, reserved[i], smallMemory-c.budget.small.free())
	}
	_, err := plain.Read(make([]byte, 1))
	require.Equal(t, io.EOF, err)
	release()
	c.requireAllGivenBack()

	for cut := 1; cut < len(zstdFrame(t, parts[3], windows[3])); cut++ {
		plain, release := open(packed[:len(packed)-cut])
		_, err := io.Copy(io.Discard, plain)
		require.Error(t, err, "less its last %d bytes", cut)
		release()
	}
}

// streamed compresses a push as a pipe through zstd does, with a window that doesn't depend on its size.
func streamed(t *testing.T, push *bytes.Buffer, window int) io.Reader {
	var packed bytes.Buffer
	encoder, err := zstd.NewWriter(&packed, zstd.WithWindowSize(window), zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	_, err = encoder.Write(push.Bytes())
	require.NoError(t, errors.Join(err, encoder.Flush(), encoder.Close()))
	return &packed
}

// keepDecodersApart is for a test in a bubble, since a decoder has a channel that belongs to where it was made.
func keepDecodersApart(t *testing.T) {
	clear(zstds[:])
	t.Cleanup(func() { clear(zstds[:]) })
}

func TestASmallPushDoesNotWaitForALargeOnesWindow(t *testing.T) {
	keepDecodersApart(t)
	synctest.Test(t, func(t *testing.T) {
		const window = 1 << 20
		c := newCluster(t)
		c.budget.small = newPool(1)
		others := c.budget.large.fill(t)
		var large errgroup.Group
		packed := streamed(t, body(repoNumber(1), bulk("v", 300, 8000)...), window)
		large.Go(func() error {
			_, err := c.Push(t.Context(), Sender{}, packed, "zstd", false)
			return err
		})
		synctest.Wait()
		began := time.Now()
		_, err := c.Push(t.Context(), Sender{}, streamed(t, body(full("c1"), inline("a", "1")), 2*window), "zstd", false)
		require.NoError(t, err)
		require.Zero(t, time.Since(began))
		others.end()
		require.NoError(t, large.Wait())
		c.requireAllGivenBack()
	})
}

func TestLongLinesShareABudgetOfDiskAndAllArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.budget.disk = newPool(2 * spoolStep)
		var lines []*spooledLine
		for range 2 {
			line, err := newSpooledLine(c.budget.disk.claim(party{}), 2)
			require.NoError(t, err)
			lines = append(lines, line)
		}
		require.NoError(t, lines[0].write(t.Context(), make([]byte, 3*spoolStep)), "one line may go past the budget")
		require.Equal(t, api.CodeRateLimited, outcome(lines[1].write(t.Context(), []byte("x"))))
		lines[0].close()
		lines[1].close()

		var pushes sync.WaitGroup
		for i := range 4 {
			pushes.Go(func() { assert.Equal(t, "ok", c.push(repoNumber(i), inline("f", strings.Repeat("x", 2*spoolStep)))) })
		}
		pushes.Wait()
		c.requireAllGivenBack()
	})
}

func TestOneTokenCannotTakeEveryPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, hook := newCluster(t), Sender{TokenHash: []byte("hook")}
		silent, end := io.Pipe()
		for range limits.Pushes {
			go func() { _, _ = c.Push(t.Context(), hook, silent, "", false) }()
		}
		defer end.Close()
		synctest.Wait()
		_, err := c.Push(t.Context(), hook, body(full("c1"), inline("a", "1")), "", false)
		require.Equal(t, api.CodeRateLimited, outcome(err))
		c.must(full("c1"), inline("a", "1"))
	})
}

func TestALineThatOutgrowsItsBudgetIsStoredBeforeTheNextIsParsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.putTime, c.putError = time.Second, errors.New("the store is full")
		c.budget.large = newPool(memoryPerPush + 2*longLine)
		pushed := make(chan string)
		go func() { pushed <- c.push(full("c1"), inline("f", strings.Repeat("x", bundleBytes))) }()
		time.Sleep(c.putTime / 2)
		require.Less(t, c.budget.large.free(), int64(-2*bundleBytes))
		require.Equal(t, api.CodeUnavailable, <-pushed)
		c.requireAllGivenBack()
	})
}

func TestAStringIsDecodedOnlyAsFarAsAFileCanGo(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a gigabyte")
	}
	src := slices.Concat(bytes.Repeat([]byte("a"), blob.MaxSize), bytes.Repeat([]byte(`bcdefgh\ud83d\ude00`), 1<<20), []byte(`"`))
	out, end := unquote(src)
	require.Equal(t, len(src)-1, end)
	require.Greater(t, len(out), blob.MaxSize)
	require.Less(t, cap(out), blob.MaxSize+1<<10)

	src[blob.MaxSize] = '"'
	out, _ = unquote(src)
	require.True(t, bytes.Equal(src[:blob.MaxSize], out), "the largest file is whole")
}

func TestStalledLargePushesAreChargedAndGiveWayToAnotherSenders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.budget.large = newPool(memoryWhileSlow)
		lines := bulk("v", 200, 8000)
		arriving, client := io.Pipe()
		stalled := admit.NewClient(func() { client.Close() })
		ended := make(chan error)
		go func() {
			_, err := c.Push(admit.WithClient(t.Context(), stalled), Sender{}, arriving, "", false)
			ended <- err
		}()
		whole := body(repoNumber(1), lines...).Bytes()
		_, err := client.Write(whole[:len(whole)-100])
		require.NoError(t, err)
		stalled.Await()
		time.Sleep(time.Second)

		require.Equal(t, api.CodeRateLimited, c.push(full("c1"), lines...), "its own sender's push waits in vain")
		_, err = c.Push(t.Context(), Sender{TokenHash: []byte("another")}, body(full("c1"), lines...), "", false)
		require.NoError(t, err)
		require.Error(t, <-ended)
	})
}

func TestOneSendersLargePushesLeaveRoomForAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.budget.large = newPool(2 * memoryPerPush)
		line := inline("f", strings.Repeat("x", 2*longLine))
		whole := body(repoNumber(1), line).Bytes()
		refused := make(chan error, limits.Pushes)
		for len(refused) == 0 {
			arriving, client := io.Pipe()
			defer client.Close()
			go func() { _, _ = client.Write(whole[:len(whole)-100]) }()
			ctx := admit.WithClient(t.Context(), admit.NewClient(func() { client.Close() }))
			go func() {
				_, err := c.Push(ctx, Sender{TokenHash: []byte("slow")}, arriving, "", false)
				refused <- err
			}()
			time.Sleep(time.Second)
		}
		require.Equal(t, api.CodeRateLimited, outcome(<-refused))
		c.must(full("c1"), line)
	})
}

func TestSmallPushesThatRemoveManyFilesShareABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repos, files = 4, 5000
		c := newCluster(t)
		for i := range repos {
			c.must(repoNumber(i), bulk("v", files, 10)...)
		}
		c.budget.small, c.putTime = newPool(files*memoryPerOp), time.Second
		began := time.Now()
		var pushes sync.WaitGroup
		for i := range repos {
			emptying := repoNumber(i)
			emptying.Commit = "emptied"
			pushes.Go(func() { assert.Equal(t, "ok", c.push(emptying, inline("README", "moved"))) })
		}
		synctest.Wait()
		require.Equal(t, 1, c.budget.small.countHolders())
		c.must(full("c1"), inline("a", "1"))
		require.Less(t, time.Since(began), 3*c.putTime, "a usual push doesn't wait in that line")
		pushes.Wait()
		c.requireAllGivenBack()
	})
}

func TestPathsThatPackBadlyAreCharged(t *testing.T) {
	tier.Integration(t)
	if testing.Short() {
		t.Skip("it packs 130 MB of paths")
	}
	var lines []api.PushLine
	random := rand.NewChaCha8([32]byte{})
	for range 2 * sparePathMemory / 3000 {
		path := make([]byte, 3000)
		_, _ = random.Read(path)
		lines = append(lines, api.PushLine{Path: base64.URLEncoding.EncodeToString(path), Delete: true})
	}
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.must(full("c1"), inline("a", "1"))
		finish := c.stalled(body(change("c1", "c2"), lines...), len(lines)-1)
		time.Sleep(time.Second)
		require.Less(t, c.budget.large.free(), int64(largeMemory-sparePathMemory*3/2), "it is charged while its client is slow")
		c.must(repoNumber(1), bulk("v", 150, 8000)...)
		require.Equal(t, "ok", finish())
		c.must(change("c2", "c3"), lines...)
		c.requireAllGivenBack()
	})
}

func TestASmallPushDoesNotWaitForLargeOnesUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.must(full("c1"), bulk("v", shareBytes/100, 10)...)
		c.budget.large.fill(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := c.Push(ctx, Sender{}, body(full("c2"), inline("README", "moved")), "", false)
		require.NoError(t, err)
	})
}

func TestAZstdFrameMayHaveTheLongestHeader(t *testing.T) {
	const (
		longestFields = 0b1100_0011 // 8 bytes for the content's size, and 4 for a dictionary's id
		oneMiBWindow  = 10 << 3
		lastRawBlock  = 1
	)
	text := body(full("c1"), inline("a", "1")).Bytes()
	frame := []byte{0x28, 0xb5, 0x2f, 0xfd, longestFields, oneMiBWindow, 0, 0, 0, 0}
	frame = binary.LittleEndian.AppendUint64(frame, uint64(len(text)))
	blockHeader := binary.LittleEndian.AppendUint32(nil, uint32(len(text)<<3|lastRawBlock))[:3]
	_, err := newCluster(t).Push(t.Context(), Sender{}, bytes.NewReader(slices.Concat(frame, blockHeader, text)), "zstd", false)
	require.NoError(t, err)
}
