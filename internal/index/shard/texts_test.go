package shard

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// namingPush stores texts at paths with no language, and returns a push that names them by id as Python.
func namingPush(w *world, count, size int) *testPush {
	stored, named := map[string]string{}, map[string]string{}
	for i := range count {
		text := fmt.Sprintf("def table_%d():\n    pass\n", i) + strings.Repeat("# "+strings.Repeat("x", 61)+"\n", size/64)
		stored[fmt.Sprintf("t%d.txt", i)], named[fmt.Sprintf("t%d.py", i)] = text, text
	}
	w.push(1, stored)
	w.setWord(2, public)
	p := w.newPush(2, named)
	clear(p.sent)
	return p
}

func TestTextsThatAPushNamesAreIndexedABatchAtATime(t *testing.T) {
	const files, size = 30, 1 << 20
	w := newWorld(t, 1)
	p := namingPush(w, files, size)
	require.Greater(t, w.shards[0].Staging.NamedBytes(p.ops), files*size)
	w.stage(p, p.ops)
	for _, c := range w.shards[0].state.current.contents {
		require.Less(t, c.TextBytes(), int64(batchBytes+2*size), "a segment's texts are all in memory while it is built")
	}
	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
	require.Len(t, w.find("symbol:/^table_/", admin), files)
	require.Zero(t, w.shards[0].Staging.NamedBytes(p.ops), "a fork at the same paths reads nothing")
}

func TestALargeTextWaitsForMemoryAndASmallOneDoesNot(t *testing.T) {
	for name, push := range map[string]func(w *world) *testPush{
		"named by id": func(w *world) *testPush { return namingPush(w, 1, largeText) },
		"tripled by its repair": func(w *world) *testPush {
			return w.newPush(2, map[string]string{"a.txt": strings.Repeat("\xE9", largeText/2)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			p := push(w)
			// One byte stays free. It can be had until someone waits for more.
			require.NoError(t, indexingMemory.Acquire(t.Context(), indexingBytes-1))
			staged := make(chan struct{})
			go func() {
				defer close(staged)
				w.stage(p, p.ops)
			}()
			for indexingMemory.TryAcquire(1) {
				indexingMemory.Release(1)
				select {
				case <-staged:
					indexingMemory.Release(indexingBytes - 1)
					require.FailNow(t, "it was indexed with no memory free")
				default:
					runtime.Gosched()
				}
			}
			other := newWorld(t, 1)
			other.push(1, map[string]string{"small.txt": "alpha\n"})
			indexingMemory.Release(indexingBytes - 1)
			<-staged
			require.True(t, indexingMemory.TryAcquire(indexingBytes), "it gave the memory back")
			indexingMemory.Release(indexingBytes)
		})
	}
}

func TestIndexingAHugeLineMakesNoCopyOfItOnTheHeap(t *testing.T) {
	tier.Integration(t)
	const size = 24 << 20
	w := newWorld(t, 1)
	p := w.newPush(1, map[string]string{"flash.bin": "image \u017F\r\n" + strings.Repeat("\xFF", size)})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	w.stage(p, p.ops)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(3*size), "the text takes as much, once")
}

// A huge line is indexed in pieces. Each word lies across the end of one, or near it.
func TestEveryPartOfAHugeLineIsFound(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	const piece = 32 << 10
	random := rand.New(rand.NewPCG(1, 1))
	var line strings.Builder
	var words []string
	for i := range tier.Size(64, 32) {
		word := fmt.Sprintf("\u212Aey\u017F\u212A\u017F%dInternational", random.Uint32())
		line.WriteString(strings.Repeat(".", (i+1)*piece+8-i-line.Len()) + word)
		words = append(words, strings.NewReplacer("\u212A", "k", "\u017F", "s").Replace(word))
	}
	w := newWorld(t, 1)
	w.push(1, map[string]string{"a.txt": "first\n" + line.String() + "\nlast\n"})
	for range 2 {
		for _, word := range words {
			require.Len(t, w.find("content:/"+word+"/ case:no", scan.Run{}), 1, word)
		}
		w.check(all(w.now("last")), scan.Run{})
		w.settle(w.shards[0])
	}
}
