package locations

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/table"
)

func mustBuild(t testing.TB, events ...Event) *Run {
	r, err := Build(t.Context(), disk.InMemory, events)
	require.NoError(t, err)
	return r
}

// parse reads a run in place, and doesn't compare its checksum.
func parse(data []byte) (r *Run, err error) {
	err = Guard(func() (err error) {
		r, err = newRun(filesIn(&disk.Memory{Bytes: data}), disk.Local().Path("absent"))
		return err
	})
	return r, err
}

func event(path string, repo uint32, word access.Word, epoch uint64) Event {
	return Event{Blob: blob.Empty, Path: []byte(path), Repo: repo, Word: word, Epoch: epoch}
}

func TestMergeKeepsWhatSomeEpochCanSee(t *testing.T) {
	public := access.Public(1, 0)
	runs := Stack{
		mustBuild(t, event("changed", 1, 7, 1), event("dies", 1, 7, 1)),
		mustBuild(t, event("changed", 1, public, 2), event("dies", 1, 0, 2), event("brief", 1, 7, 2)),
		mustBuild(t, event("brief", 1, 0, 2)),
	}
	for _, c := range []struct {
		horizon uint64
		oldest  bool
		want    []string
	}{
		{1, true, []string{"brief 2 false", "changed 2 true", "changed 1 true", "dies 2 false", "dies 1 true"}},
		{2, false, []string{"brief 2 false", "changed 2 true", "dies 2 false"}},
		{2, true, []string{"changed 2 true"}},
	} {
		merged, err := Merge(t.Context(), disk.InMemory, runs, c.horizon, c.oldest)
		require.NoError(t, err)
		var got []string
		for e := range merged.Events() {
			got = append(got, fmt.Sprint(string(e.Path), " ", e.Epoch, " ", e.Word != 0))
		}
		require.Equal(t, c.want, got)
		require.Equal(t, !c.oldest, merged.Expired(c.horizon) > 0)
	}
}

// oneList is a caller who can read one reader list, and counts its tests.
type oneList struct {
	list  uint32
	tests int
}

func (f *oneList) Test(e Ref) Verdict {
	f.tests++
	if f.list == 0 || e.Word().List() == f.list {
		return Accept
	}
	return Reject
}

func (*oneList) Tier(e Ref) uint8 { return e.Tier() }

func (f *oneList) Skip() Verdict {
	f.tests++
	return Reject
}

func (f *oneList) Narrow(c Remainder) segment.Iterator {
	return new(c.Lists.With(ByReaders, f.list).Within(c.First, c.End))
}

func TestManyLocationsAreNotAllTested(t *testing.T) {
	const repos = 50_000 // enough for mapped scratch tables
	var events []Event
	for repo := uint32(1); repo <= repos; repo++ {
		events = append(events, event(fmt.Sprint("pad", repo%3), repo, access.Private(repo), 1))
	}
	stack := Stack{mustBuild(t, events...), mustBuild(t, event("pad0", 3, 0, 2))}
	spans := stack.Find(blob.Empty, nil)

	caller := &oneList{list: repos - 1}
	require.EqualValues(t, repos-1, spans.Best(2, caller, 5, nil)[0].Repo())
	require.LessOrEqual(t, caller.tests, manyEvents+1)
	require.Len(t, spans.Best(1, &oneList{list: 3}, 5, nil), 1)
	require.Empty(t, spans.Best(2, &oneList{list: 3}, 5, nil))

	caller.tests = 0
	require.EqualValues(t, repos-1, spans.Page(2, caller, Event{}, 5, nil)[0].Repo())
	require.Less(t, caller.tests, repos/20)

	everyone, count := &oneList{}, 0
	for page := spans.Page(2, everyone, Event{}, 100, nil); len(page) > 0; {
		last := page[len(page)-1]
		count, page = count+len(page), spans.Page(2, everyone, last.Event(), 100, page)
	}
	require.Equal(t, repos-1, count)
	require.Equal(t, repos, everyone.tests, "paging reads each location once")
}

// pathsTested rejects all, and records the paths that it was shown.
type pathsTested struct {
	Everything
	paths []string
}

func (f *pathsTested) Test(e Ref) Verdict {
	f.paths = append(f.paths, string(e.Path()))
	return Reject
}

// Or a search's time would tell of a path that has been withdrawn.
func TestNoWalkShowsItsFilterADeadLocation(t *testing.T) {
	for _, copies := range []uint32{1, 2 * manyEvents} {
		events := []Event{event("a secret", 1, access.Public(1, 0), 1)}
		for repo := range copies {
			events = append(events, event("copy", 2+repo, access.Public(1, 0), 1))
		}
		spans := Stack{mustBuild(t, events...), mustBuild(t, event("a secret", 1, 0, 2))}.Find(blob.Empty, nil)
		for name, walk := range map[string]func(Filter){
			"Best": func(f Filter) { spans.Best(2, f, 5, nil) },
			"Page": func(f Filter) { spans.Page(2, f, Event{}, 5, nil) },
			"Each": func(f Filter) { spans.Each(2, f, func(Ref) {}) },
		} {
			tested := new(pathsTested)
			walk(tested)
			require.Equal(t, []string{"copy"}, slices.Compact(tested.paths), "%s among %d copies", name, copies)
		}
	}
}

func TestMergeRefusesADamagedRun(t *testing.T) {
	r := mustBuild(t, event("a.go", 1, 7, 1))
	whole(&r.paths)[0]++
	_, err := Merge(t.Context(), disk.InMemory, Stack{r}, 0, true)
	require.ErrorIs(t, err, segment.ErrDamaged)
}

func TestFaultIsDamageOnlyIfAChecksumAgrees(t *testing.T) {
	r := mustBuild(t, event("a.go", 1, 7, 1))
	read := func(position uint32) error {
		return Stack{r}.Diagnose(Guard(func() error { r.At(position).Path(); return nil }))
	}
	require.ErrorIs(t, read(99), errFault)
	require.NotErrorIs(t, read(99), segment.ErrDamaged)
	whole(&r.ranked)[0] = 99
	require.ErrorIs(t, read(0), segment.ErrDamaged)
}

func TestASearchForABlobEndsThoughItsBoundsAreDamaged(t *testing.T) {
	r := mustBuild(t, event("a.go", 1, 7, 1))
	r.fanout = table.Of([]uint32{1, math.MaxUint32}) // Their sum wraps to the place of the only blob.
	later := blob.ID{0xff}
	err := Guard(func() error { r.Span(later); return nil })
	require.ErrorIs(t, err, errFault)
}

// pathRejecter rejects every path.
type pathRejecter struct{ Everything }

func (pathRejecter) Test(Ref) Verdict { return RejectPath }

func TestEveryWalkEndsWhicheverBitIsFlippedInMemory(t *testing.T) {
	var events []Event
	for repo := range uint32(6) {
		word := access.Public(1, 0)
		if repo%2 == 0 {
			word = access.Private(repo + 1)
		}
		events = append(events, event(fmt.Sprint("path", repo/2), repo+1, word, 1))
	}
	good := mustBuild(t, events...).Files.data
	walks := map[string]func(*Run, Spans){
		"Languages": func(_ *Run, spans Spans) { _ = slices.Collect(spans.Languages()) },
		"Labels": func(_ *Run, spans Spans) {
			for _, s := range spans {
				spans.PublicLabels(s, spans.PublicPeriod(), nil)
			}
		},
		"Best":   func(_ *Run, spans Spans) { spans.Best(5, pathRejecter{}, 3, nil) },
		"Each":   func(_ *Run, spans Spans) { spans.Each(5, pathRejecter{}, func(Ref) {}) },
		"Page":   func(_ *Run, spans Spans) { spans.Page(5, pathRejecter{}, Event{}, 3, nil) },
		"Narrow": func(r *Run, _ Spans) { r.Narrow(nil, r.Lists.With(ByReaders, 0)) },
	}
	faults := map[string]int{}
	for bit := range len(good) * 8 {
		data := slices.Clone(good)
		data[bit/8] ^= 1 << (bit % 8)
		r, err := parse(data)
		if err != nil {
			continue
		}
		for name, walk := range walks {
			if err := Guard(func() error { walk(r, Stack{r}.Find(blob.Empty, nil)); return nil }); err != nil {
				require.ErrorIs(t, Stack{r}.Diagnose(err), segment.ErrDamaged, "%s with bit %d", name, bit)
				faults[name]++
			}
		}
	}
	require.Len(t, faults, len(walks), "some walk never met the damage")
}

func TestRowsHaveTheDocumentedSizes(t *testing.T) {
	sizes := []int{table.Size[summary](), table.Size[blobRow](), table.Size[groupRow](), table.Size[eventRow](), table.Size[keyRow]()}
	require.Equal(t, []int{232, 32, 20, 24, 12}, sizes)
}

// FuzzRun skips the checksum. Reading must end, and never crash.
func FuzzRun(f *testing.F) {
	names, _ := filepath.Glob("../shard/testdata/v*/*" + Ext)
	require.NotEmpty(f, names)
	for _, name := range names {
		data, err := os.ReadFile(name)
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		err := Guard(func() error {
			if len(data) < disk.SumLen {
				return nil
			}
			r, err := parse(slices.Clone(data))
			if err != nil {
				return err
			}
			for id := range r.BlobTiers() {
				spans := Stack{r, r}.Find(id, nil)
				spans.Class([]byte("a"), 0)
				spans.Best(5, &oneList{list: 1}, 3, nil)
				spans.Page(5, Everything{}, event("a", 1, 0, 0), 3, nil)
			}
			for e := range (Stack{r}).LiveIn(5, func(r *Run) Postings { return r.Lists.Range(ByRepo, 0, 9) }) {
				r.SeekKey(segment.Key{Tier: e.Tier(), ID: e.Blob()})
			}
			return nil
		})
		if err != nil {
			require.True(t, errors.Is(err, segment.ErrDamaged) || errors.Is(err, errFault) || errors.Is(err, release.ErrTooNew), err)
		}
	})
}

func TestALaterVersionIsNotDamage(t *testing.T) {
	later := []byte(magic)
	later[len(magic)-1]++
	later = append(later, make([]byte, disk.SumLen)...)
	_, err := parse(later)
	require.ErrorIs(t, err, release.ErrTooNew)
	require.NotErrorIs(t, err, segment.ErrDamaged)
}
