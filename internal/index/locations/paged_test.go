package locations

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/disk/disktest"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/planner"
)

const tinyCache = 16

// variedEvents are in several tiers, repositories and reader lists. A few blobs have many.
func variedEvents(count int) []Event {
	random, events := rand.New(rand.NewPCG(1, 1)), make([]Event, count)
	for i := range events {
		content, repo := random.IntN(1+random.IntN(count/4)), 1+random.Uint32N(500)
		id, _ := blob.Hash(fmt.Append(nil, content))
		word := access.Public(repo/4, repo%7*50)
		if repo%3 == 0 {
			word = access.Private(repo)
		}
		path := fmt.Appendf(nil, "module%d/file%d.%s", random.IntN(3), content, []string{"go", "c", "md"}[content%3])
		class := Class{Language: []string{"Go", "C", ""}[content%3], Flags: Role(content % 4).Flags()}
		events[i] = Event{Blob: id, Path: path, Class: class, Repo: repo, Word: word.With(repo%5 == 0, false), Owner: repo / 4, Epoch: 1}
	}
	return events
}

func buildOn(t *testing.T, base disk.Path, events []Event) *Run {
	r, err := Build(t.Context(), base, events)
	require.NoError(t, err)
	t.Cleanup(r.Release)
	return r
}

func TestARunThatSpillsAndIsReadFromDiskEqualsOneInMemory(t *testing.T) {
	fs, events := disktest.New(), variedEvents(8000)
	inMemory, paged := buildOn(t, disk.InMemory, events), buildOn(t, fs.Paging(tinyCache).Path("/run"), events)
	require.False(t, paged.Files.InMemory())
	names, err := fs.List("/")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"run.loc", "run.paths"}, names)

	require.Equal(t, slices.Collect(inMemory.Events()), slices.Collect(paged.Events()))
	require.Equal(t, whole(&inMemory.keys), whole(&paged.keys))
	require.Equal(t, whole(&inMemory.postings), whole(&paged.postings))
	wanted, got := inMemory.Lists.With(ByReaders, 0), paged.Lists.With(ByReaders, 0)
	require.Equal(t, wanted.Within(100, 4000).AppendTo(nil), got.Within(100, 4000).AppendTo(nil))
	random := rand.New(rand.NewPCG(1, 1))
	for position := uint32(0); position != segment.End; {
		position += random.Uint32N(1 << random.IntN(8))
		require.Equal(t, wanted.Seek(position), got.Seek(position))
		require.Equal(t, wanted.Len(), got.Len())
		position = got.Seek(position)
	}

	// The stored sieve admits just what the one that is signed on demand does.
	require.NotZero(t, paged.sieve.Len())
	found := func(r *Run, literal string) (positions []uint32) {
		lives := NewLives(r, 0, sched.NewPacer(t.Context()))
		mask := lives.MaskAt(r, 1, lives.Lists(), nil, func(int) bool { return true })
		own := mask.own.withPath(r, segment.Compile(&planner.Plan{Op: planner.Literal, Literal: literal}, false).ForPaths(), new(segment.Scratch))
		for position := own.Seek(0); position != segment.End; position = own.Seek(position + 1) {
			positions = append(positions, position)
		}
		return positions
	}
	for _, literal := range []string{"file12.", "module1/", ".md"} {
		require.NotEmpty(t, found(paged, literal))
		require.Equal(t, found(inMemory, literal), found(paged, literal))
	}
}

func TestABuildThatFailsAtAnyStepLeavesNoFile(t *testing.T) {
	events, full := variedEvents(4000), errors.New("the disk is full")
	for failing := 0; ; failing++ {
		fs, step := disktest.New(), 0
		fs.BeforeChange = func() error {
			step++
			if step == failing+1 {
				return full
			}
			return nil
		}
		r, err := Build(t.Context(), fs.Paging(tinyCache).Path("/run"), events)
		if err == nil {
			r.Release()
			require.Equal(t, failing+1, step, "only the last step, which removes the spill, may fail unnoticed")
			return
		}
		require.ErrorIs(t, err, full)
		names, err := fs.List("/")
		require.NoError(t, err)
		require.Empty(t, names, "step %d", failing)
	}
}

func TestAMergeChecksItsInputsAsItReadsThem(t *testing.T) {
	fs := disktest.New()
	r := buildOn(t, fs.Paging(tinyCache).Path("/run"), variedEvents(1000))
	fs.AfterRead = func(data []byte) error {
		data[0] ^= 1
		return nil
	}
	_, err := Merge(t.Context(), disk.InMemory, Stack{r}, 0, true)
	require.ErrorIs(t, err, segment.ErrDamaged)
}

func TestAMergedRunIsCachedAsItsInputsWere(t *testing.T) {
	const cachePages = 4096
	fs := disktest.New()
	on := fs.Paging(cachePages)
	r := buildOn(t, on.Path("/run"), variedEvents(5000))
	whole(&r.ranked)
	merged, err := Merge(t.Context(), on.Path("/merged"), Stack{r}, 0, true)
	require.NoError(t, err)
	defer merged.Release()
	atHand, size := merged.ranked.BytesAtHand()
	require.Equal(t, size, atHand)
	atHand, size = merged.sieve.BytesAtHand()
	require.Less(t, atHand, size/2, "no search had read that")
}

func TestInterpolationFindsWhatABinarySearchDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	list := List{0}
	for range 5000 {
		list = append(list, list[len(list)-1]+1+random.Uint32N(1<<random.IntN(20)))
	}
	for _, n := range list {
		for _, sought := range []uint32{n + 1, max(1, n)} {
			wanted, _ := slices.BinarySearch(list, sought)
			require.Equal(t, wanted, list.interpolate(sought))
		}
	}
}

func TestEveryReadOfARequestsStackIsCountedOnItsMeter(t *testing.T) {
	fs, events := disktest.New(), variedEvents(8000)
	r := buildOn(t, fs.Paging(tinyCache).Path("/run"), events)
	lives := NewLives(r, 0, sched.NewPacer(t.Context()))
	var reads uint64
	fs.AfterRead = func([]byte) error {
		reads++
		return nil
	}
	var meter disk.Meter
	stack := Stack{r}.CountingOn(&meter)
	require.Equal(t, r.Key(), stack[0].Key())
	for _, e := range events[:100] {
		stack.Find(e.Blob, nil).Each(1, Everything{}, func(at Ref) { at.Event() })
		stack[0].Lists.With(ByRepo, e.Repo).AppendTo(nil)
	}
	mask := lives.MaskAt(stack[0], 1, lives.Lists(), nil, func(int) bool { return true })
	mask.own.withPath(stack[0], segment.Compile(&planner.Plan{Op: planner.Literal, Literal: "file12."}, false).ForPaths(), new(segment.Scratch))
	require.Greater(t, reads, uint64(100))
	require.Equal(t, reads, meter.Reads)
}
