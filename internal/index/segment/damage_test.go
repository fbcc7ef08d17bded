package segment

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/disk/disktest"
	"github.com/spur-search/spur/internal/search/planner"
)

// answers reads a segment in every way, and returns all that it said.
func answers(s *Segment) (said []byte, err error) {
	plans := []*planner.Plan{
		literal("func"), literal("return error"), literal("absent"),
		{Op: planner.Or, Kids: []*planner.Plan{literal("string"), literal("日本語")}},
	}
	err = Guard(func() error {
		for _, plan := range plans {
			said = fmt.Append(said, offered(s, plan, false), offered(s, plan, true))
		}
		for doc := range s.Len() {
			info := s.Info(doc)
			found, ok := s.Find(info.ID)
			said = s.AppendText(fmt.Append(said, info, found, ok, s.SeekKey(info.Key)), doc)
			for block, end := s.Blocks(doc); block < end; block++ {
				said = fmt.Append(said, s.FirstLine(block))
			}
		}
		return nil
	})
	return said, err
}

// openBytes opens a file with these bytes.
func openBytes(data []byte) (*Segment, error) {
	path := disktest.New().Disk(4).Path("segment")
	if err := path.Write(data); err != nil {
		return nil, err
	}
	return Open(path)
}

// copyAll merges one segment into another just like it.
func copyAll(s *Segment, docs []Doc) (*Segment, error) {
	order := make([]Source, len(docs))
	for i, doc := range docs {
		order[i] = Source{Doc: uint32(i), Tier: doc.Tier}
	}
	return Merge(context.Background(), disk.InMemory, []*Segment{s}, order)
}

func TestAFlippedBitIsAnErrorOrHarmless(t *testing.T) {
	seeded(t, 4, func(t *testing.T, r *rand.Rand) {
		docs := randomDocs(r, 12, 1500)
		for _, whole := range []*Segment{build(t, docs), write(t, docs)} {
			want, err := answers(whole)
			require.NoError(t, err)
			for i := range 150 {
				data := bytesOf(t, whole)
				at := r.IntN(len(data))
				if i%3 == 0 { // The checksums and the footer get their share.
					at = len(data) - 1 - r.IntN(len(data)-int(whole.stored.sums))
				}
				data[at] ^= 1 << r.IntN(8)
				s, err := openBytes(data)
				if err != nil {
					require.ErrorIs(t, err, ErrDamaged)
					continue
				}
				require.ErrorIs(t, verify(s), ErrDamaged, "byte %d", at)
				if got, err := answers(s); err != nil {
					require.ErrorIs(t, err, ErrDamaged)
				} else {
					require.Equal(t, want, got, "byte %d", at)
				}
			}
		}
	})
}

// reopen opens a segment's file again, with a cache of so many pages.
func reopen(t *testing.T, s *Segment, pages int64) *Segment {
	again, err := Open((&disk.Disk{FS: s.stored.path.Disk.FS, Cache: disk.NewCache(pages * disk.PageSize)}).Path(s.stored.path.Name))
	require.NoError(t, err)
	t.Cleanup(again.Release)
	return again
}

func TestDamageAfterFirstUseIsNotServedOrCopied(t *testing.T) {
	docs := randomDocs(rand.New(rand.NewPCG(1, 0)), 12, 1500)
	for name, section := range map[string]func(*Segment) (from, to uint64){
		"text":      func(s *Segment) (uint64, uint64) { return 0, s.stored.recordBytes },
		"lists":     func(s *Segment) (uint64, uint64) { return s.stored.listsAt, s.stored.directoryAt },
		"tables":    func(s *Segment) (uint64, uint64) { return s.stored.docsAt, s.stored.listsAt },
		"directory": func(s *Segment) (uint64, uint64) { return s.stored.directoryAt, s.stored.sums },
		"trailer":   func(s *Segment) (uint64, uint64) { return s.stored.sums, uint64(s.Size()) },
	} {
		written := write(t, docs)
		cached, uncached := reopen(t, written, 1000), reopen(t, written, 1)
		want, err := answers(cached)
		require.NoError(t, err)
		_, err = answers(uncached)
		require.NoError(t, err)
		whole := bytesOf(t, written)
		data := slices.Clone(whole)
		from, to := section(written)
		clear(data[from:to])
		require.NoError(t, os.WriteFile(written.stored.path.Name, data, 0o600))

		require.ErrorIs(t, verify(cached), ErrDamaged, name)
		got, err := answers(cached)
		require.NoError(t, err, name)
		require.Equal(t, want, got, name)
		got, readErr := answers(uncached)
		merged, mergeErr := copyAll(cached, docs)
		if name == "text" || name == "lists" { // These are read again.
			require.ErrorIs(t, readErr, ErrDamaged, name)
			require.ErrorIs(t, mergeErr, ErrDamaged, name)
			continue
		}
		// What is in memory is still good, but may share a page with what isn't.
		if !errors.Is(readErr, ErrDamaged) {
			require.Equal(t, want, got, name)
		}
		if !errors.Is(mergeErr, ErrDamaged) {
			require.Equal(t, whole, merged.stored.data, name)
		}
	}
}

func TestAFileCutShortWhileOpenIsAnError(t *testing.T) {
	seeded(t, 8, func(t *testing.T, r *rand.Rand) {
		docs := randomDocs(r, 12, 1500)
		s := reopen(t, write(t, docs), 1)
		_, err := answers(s)
		require.NoError(t, err)
		for _, size := range []int64{s.Size() - footerSize - 1, r.Int64N(int64(s.stored.recordBytes)), 0} {
			require.NoError(t, os.Truncate(s.stored.path.Name, size))
			if size < int64(s.stored.recordBytes) {
				_, err = answers(s)
				require.ErrorIs(t, err, ErrDamaged)
			}
			require.ErrorIs(t, verify(s), ErrDamaged)
			_, err = Open(s.stored.path)
			require.ErrorIs(t, err, ErrDamaged)
		}
		_, err = copyAll(s, docs)
		require.ErrorIs(t, err, ErrDamaged)
	})
}

func TestAMeterCountsReadsAndAMergeLeavesTheCacheAlone(t *testing.T) {
	docs := randomDocs(rand.New(rand.NewPCG(1, 0)), 12, 1500)
	s := reopen(t, write(t, docs), 1000)
	_, err := copyAll(s, docs)
	require.NoError(t, err)
	var first, second disk.Meter
	for _, meter := range []*disk.Meter{&first, &second} {
		_, err = answers(s.Using(&Scratch{Meter: meter}))
		require.NoError(t, err)
	}
	require.GreaterOrEqual(t, first.Bytes, s.stored.recordBytes)
	require.Zero(t, second.Reads)
	require.Greater(t, second.Hits, first.Hits)
}

func TestGuardLetsBugsThrough(t *testing.T) {
	var s *Segment
	require.Panics(t, func() { _ = Guard(func() error { return fmt.Errorf("%d", s.Len()) }) })
}

func TestAnotherVersionIsNamedAndIsNotDamage(t *testing.T) {
	data := slices.Clone(build(t, nil).stored.data)
	le.PutUint32(data[len(data)-footerSize+len(magic):], version+1)
	_, err := openBytes(reseal(data))
	require.ErrorContains(t, err, fmt.Sprint("version ", version+1))
	require.NotErrorIs(t, err, ErrDamaged)
}

// reseal repairs the checksums of pages and footer, so that a change reaches the code behind them.
func reseal(data []byte) []byte {
	if len(data) < footerSize {
		return data
	}
	end := len(data) - footerSize
	sums := end - (end+disk.PageSize+3)/(disk.PageSize+4)*4
	if sums >= 0 {
		copy(data[sums:end], disk.AppendPageSums(nil, data[:sums]))
	}
	le.PutUint32(data[len(data)-4:], disk.Checksum(data[end:len(data)-4]))
	return data
}

// requireNoCrash uses whatever the bytes hold, which may fail but not panic or hang.
func requireNoCrash(data []byte) {
	s, err := openBytes(reseal(data))
	if err != nil {
		return
	}
	_, _ = answers(s)
	var docs []Doc
	_ = Guard(func() error {
		for doc := range s.Len() {
			docs = append(docs, Doc{Info: s.Info(doc)})
		}
		return nil
	})
	if merged, err := copyAll(s, docs); err == nil {
		_, _ = answers(merged)
	}
}

func TestNonsenseUnderGoodChecksumsDoesNotCrash(t *testing.T) {
	seeded(t, 4, func(t *testing.T, r *rand.Rand) {
		docs := randomDocs(r, 60, 100)
		for _, s := range []*Segment{build(t, docs), write(t, docs)} {
			whole := bytesOf(t, s)
			require.Equal(t, whole, reseal(slices.Clone(whole)))
			starts := []uint64{0, s.stored.docsAt, s.stored.blocksAt, s.stored.tiersAt, s.stored.listsAt, s.stored.directoryAt, s.stored.bucketsAt, s.stored.sums, uint64(len(whole))}
			for range 40 {
				data, section := slices.Clone(whole), r.IntN(len(starts)-1)
				part := data[starts[section]:starts[section+1]]
				for range min(len(part), 1<<r.IntN(8)) {
					part[r.IntN(len(part))] = byte(r.Uint32() >> r.IntN(32))
				}
				require.NotPanics(t, func() { requireNoCrash(data) })
			}
		}
	})
}

// FuzzSegment overwrites parts of a good segment: each 3 bytes of edits are a distance
// from its end and a new byte. Inputs stay short, though a segment with postings is not.
func FuzzSegment(f *testing.F) {
	docs := randomDocs(rand.New(rand.NewPCG(1, 0)), 12, 20)
	bases := map[bool][]byte{false: build(f, docs).stored.data, true: bytesOf(f, write(f, docs))}
	f.Add(false, []byte{60, 0, 9}, uint16(0))
	f.Add(true, []byte{0, 40, 255}, uint16(0))
	f.Fuzz(func(_ *testing.T, indexed bool, edits []byte, cut uint16) {
		data := slices.Clone(bases[indexed])
		for ; len(edits) >= 3; edits = edits[3:] {
			data[len(data)-1-int(le.Uint16(edits))%len(data)] = edits[2]
		}
		requireNoCrash(data[int(cut)%len(data):])
	})
}
