package segment

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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

// copyAll merges one segment into another just like it.
func copyAll(s *Segment, docs []Doc) (*Segment, error) {
	order := make([]Source, len(docs))
	for i, doc := range docs {
		order[i] = Source{Doc: uint32(i), Tier: doc.Tier}
	}
	return Merge(context.Background(), "", []*Segment{s}, order)
}

func TestAFlippedBitIsAnErrorOrHarmless(t *testing.T) {
	seeded(t, 4, func(t *testing.T, r *rand.Rand) {
		docs := randomDocs(r, 12, 1500)
		for _, whole := range []*Segment{build(t, docs), write(t, docs)} {
			want, err := answers(whole)
			require.NoError(t, err)
			for i := range 150 {
				data := slices.Clone(whole.data)
				at := r.IntN(len(data))
				if i%3 == 0 { // The checksums and the footer get their share.
					at = len(data) - 1 - r.IntN(len(data)-int(whole.sums))
				}
				data[at] ^= 1 << r.IntN(8)
				s, err := loadBytes(data)
				if err != nil {
					require.ErrorIs(t, err, ErrDamaged)
					continue
				}
				require.ErrorIs(t, s.Verify(t.Context()), ErrDamaged, "byte %d", at)
				if got, err := answers(s); err != nil {
					require.ErrorIs(t, err, ErrDamaged)
				} else {
					require.Equal(t, want, got, "byte %d", at)
				}
			}
		}
	})
}

func TestDamageAfterFirstUseIsNotServedOrCopied(t *testing.T) {
	docs := randomDocs(rand.New(rand.NewPCG(1, 0)), 12, 1500)
	for name, at := range map[string]func(*Segment) uint64{
		"text": func(s *Segment) uint64 { return s.recordBytes - 1 },
		"doc":  func(s *Segment) uint64 { return s.docsAt + 5*docSize + docFirstBlock },
		"list": func(s *Segment) uint64 { return s.listsAt + s.listBytes/2 },
	} {
		s, err := loadBytes(slices.Clone(write(t, docs).data))
		require.NoError(t, err)
		s.read(0, s.sums)
		s.data[at(s)] ^= 1
		require.ErrorIs(t, s.Verify(t.Context()), ErrDamaged, name)
		_, err = copyAll(s, docs)
		require.ErrorIs(t, err, ErrDamaged, name)
		path := t.TempDir() + "/saved"
		require.ErrorIs(t, s.WriteFile(path), ErrDamaged, name)
		require.NoFileExists(t, path)
		if name != "list" {
			_, err = answers(s)
			require.ErrorIs(t, err, ErrDamaged)
		}
	}
}

func TestAFileCutShortUnderItsMappingIsAnError(t *testing.T) {
	seeded(t, 8, func(t *testing.T, r *rand.Rand) {
		docs := randomDocs(r, 12, 1500)
		s := write(t, docs)
		if r.IntN(2) == 0 {
			s.read(0, s.sums)
		}
		for _, size := range []int64{s.Size() - footerSize - 1, r.Int64N(s.Size() / 2), 0} {
			require.NoError(t, os.Truncate(s.name, size))
			_, err := answers(s)
			require.ErrorIs(t, err, ErrDamaged)
			require.ErrorIs(t, s.Verify(t.Context()), ErrDamaged)
			_, err = Open(s.name)
			require.ErrorIs(t, err, ErrDamaged)
		}
		_, err := copyAll(s, docs)
		require.ErrorIs(t, err, ErrDamaged)
	})
}

func TestGuardLetsBugsThrough(t *testing.T) {
	var s *Segment
	require.Panics(t, func() { _ = Guard(func() error { return fmt.Errorf("%d", s.Len()) }) })
}

func TestAnotherVersionIsNamedAndIsNotDamage(t *testing.T) {
	data := slices.Clone(build(t, nil).data)
	le.PutUint32(data[len(data)-footerSize+len(magic):], version+1)
	_, err := loadBytes(reseal(data))
	require.ErrorContains(t, err, "version 2")
	require.NotErrorIs(t, err, ErrDamaged)
}

// reseal repairs the checksums of pages and footer, so that a change reaches the code behind them.
func reseal(data []byte) []byte {
	if len(data) < footerSize {
		return data
	}
	end := len(data) - footerSize
	sums := end - (end+pageSize+3)/(pageSize+4)*4
	if sums >= 0 {
		var out output
		out.sum(data[:sums])
		copy(data[sums:end], out.sums)
	}
	le.PutUint32(data[len(data)-4:], checksum(data[end:len(data)-4]))
	return data
}

// requireNoCrash uses whatever the bytes hold, which may fail but not panic or hang.
func requireNoCrash(data []byte) {
	s, err := loadBytes(reseal(data))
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
			require.Equal(t, s.data, reseal(slices.Clone(s.data)))
			starts := []uint64{0, s.docsAt, s.blocksAt, s.tiersAt, s.listsAt, s.directoryAt, s.bucketsAt, s.sums, uint64(len(s.data))}
			for range 40 {
				data, section := slices.Clone(s.data), r.IntN(len(starts)-1)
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
	bases := map[bool][]byte{false: build(f, docs).data, true: write(f, docs).data}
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
