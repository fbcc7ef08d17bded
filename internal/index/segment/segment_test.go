package segment

import (
	"bytes"
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/search/planner"
)

func TestCandidatesCoverEveryMatch(t *testing.T) {
	seeded(t, 12, func(t *testing.T, r *rand.Rand) {
		shape := [][2]int{{0, 0}, {3, 3000}, {60, 2000}, {150, 5000}, {6000, 60}, {10, 60_000}}[r.IntN(6)]
		docs := randomDocs(r, shape[0], shape[1])
		for _, s := range []*Segment{build(t, docs), write(t, docs)} {
			requireDocs(t, s, docs)
			requireCover(t, r, s, docs, 60)
		}
	})
}

// mergeOrder keeps docs as keep says, which may change their tiers.
func mergeOrder(inputs [][]Doc, keep func(*Doc) bool) (order []Source, docs []Doc) {
	from := map[Key]Source{}
	for i, input := range inputs {
		for n, doc := range input {
			if keep(&doc) {
				docs, from[doc.Key] = append(docs, doc), Source{i, uint32(n), doc.Tier}
			}
		}
	}
	sortDocs(docs)
	for _, doc := range docs {
		order = append(order, from[doc.Key])
	}
	return order, docs
}

func TestMergeEqualsBuildingAfresh(t *testing.T) {
	seeded(t, 12, func(t *testing.T, r *rand.Rand) {
		var inputs []*Segment
		var contents [][]Doc
		for range r.IntN(6) {
			docs := randomDocs(r, r.IntN(60), 10<<r.IntN(11))
			contents = append(contents, docs)
			inputs = append(inputs, []func(testing.TB, []Doc) *Segment{build, build, write}[r.IntN(3)](t, docs))
		}
		order, docs := mergeOrder(contents, func(doc *Doc) bool {
			if r.IntN(5) == 0 {
				doc.Tier = uint8(r.IntN(256))
			}
			return r.IntN(5) > 0
		})
		merged, err := Merge(t.Context(), []disk.Path{disk.InMemory, tempPath(t)}[r.IntN(2)], inputs, order)
		require.NoError(t, err)
		defer merged.Release()
		requireDocs(t, merged, docs)
		fresh := build
		if !merged.stored.small() {
			fresh = write
		}
		require.True(t, slices.Equal(bytesOf(t, fresh(t, docs)), bytesOf(t, merged)), "the bytes differ")
	})
}

func TestMergeRefusesABadOrderAndLeavesNoFile(t *testing.T) {
	docs := []Doc{{Info: Info{Key: Key{ID: blob.ID{1}}}, Text: []byte("one\n")}, {Info: Info{Key: Key{ID: blob.ID{2}}}, Text: []byte("two\n")}}
	inputs, path := []*Segment{write(t, docs)}, tempPath(t)
	for want, order := range map[string][]Source{
		"out of order":        {{Doc: 1}, {Doc: 0}},
		"named twice":         {{Doc: 1}, {Doc: 1, Tier: 1}},
		"no doc 2":            {{Doc: 2}},
		"no doc 0 in input 1": {{Segment: 1}},
	} {
		_, err := Merge(t.Context(), path, inputs, order)
		require.ErrorContains(t, err, want)
		require.NotErrorIs(t, err, ErrDamaged)
		require.NoFileExists(t, path.Name)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, order := range [][]Source{{{Doc: 0}}, nil} { // While copying docs, and while merging lists.
		_, err := Merge(ctx, path, inputs, order)
		require.ErrorIs(t, err, context.Canceled)
		require.NoFileExists(t, path.Name)
	}
}

func TestAnExistingFileIsNeverReplaced(t *testing.T) {
	docs := randomDocs(rand.New(rand.NewPCG(1, 0)), 5, 1000)
	s := write(t, docs)
	_, err := Create(t.Context(), s.stored.path)
	require.ErrorIs(t, err, fs.ErrExist)
	require.ErrorIs(t, build(t, nil).WriteFile(s.stored.path), fs.ErrExist)
	requireDocs(t, s, docs)
}

func TestASegmentOutlivesItsFileUntilTheLastRelease(t *testing.T) {
	docs, path := randomDocs(rand.New(rand.NewPCG(1, 0)), 5, 1000), tempPath(t)
	require.NoError(t, build(t, docs).WriteFile(path))
	s, err := Open(path)
	require.NoError(t, err)
	s.Retain()
	s.Release()
	require.NoError(t, os.Remove(path.Name))
	requireDocs(t, s, docs)
	s.Release()
}

func TestSeekKeyAndFindAgreeWithAScan(t *testing.T) {
	seeded(t, 8, func(t *testing.T, r *rand.Rand) {
		// Ids may be far from uniform: counters, or alike in their first 8 bytes.
		shared := []int{0, 6, 18}[r.IntN(3)]
		randomKey := func() (key Key) {
			key.Tier = uint8(r.IntN(6) * 51)
			for i := shared; i < len(key.ID); i++ {
				key.ID[i] = byte(r.Uint32())
			}
			return key
		}
		docs := make([]Doc, r.IntN(3000))
		for i := range docs {
			docs[i].Key = randomKey()
			docs[i].Tier = min(max(docs[i].Tier, 51), 204) / 102 * 102
		}
		sortDocs(docs)
		docs = slices.CompactFunc(docs, func(a, b Doc) bool { return a.Key == b.Key })
		s := build(t, docs)
		for i := range 500 {
			key := randomKey()
			if i < len(docs) && i%2 == 0 {
				key.ID = docs[r.IntN(len(docs))].ID
			}
			want, _ := slices.BinarySearchFunc(docs, key, func(doc Doc, key Key) int { return doc.Compare(key) })
			require.EqualValues(t, want, s.SeekKey(key))
			found, ok := s.Find(key.ID)
			want = slices.IndexFunc(docs, func(doc Doc) bool { return doc.ID == key.ID })
			require.Equal(t, want >= 0, ok)
			require.True(t, !ok || int(found) == want)
		}
	})
}

// offered lists the blocks of every candidate.
func offered(s *Segment, plan *planner.Plan, multiline bool) (blocks []uint32) {
	c := s.Candidates(Compile(plan, multiline))
	for doc := c.Seek(0); doc != End; doc = c.Seek(doc + 1) {
		blocks = append(blocks, c.Blocks(doc)...)
	}
	return blocks
}

func TestCandidatesAreFew(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	docs := randomDocs(r, 20, 3000)
	longLine := bytes.ReplaceAll(randomText(r, 2<<20), []byte("\n"), []byte(" "))
	docs[3].Text = slices.Concat([]byte("the NEEDLE is here\n"), randomText(r, 9000), []byte("\nfar from the haystack"))
	both := &planner.Plan{Op: planner.And, Kids: []*planner.Plan{literal("needle is"), literal("the haystack")}}
	for _, s := range []*Segment{build(t, docs), write(t, docs)} {
		first, end := s.Blocks(3)
		require.Equal(t, []uint32{first}, offered(s, literal("the needle"), false))
		require.Empty(t, offered(s, both, false))
		require.Less(t, len(offered(s, literal("hay"), false)), int(s.stored.blocks)/2)
		require.Len(t, offered(s, both, true), int(end-first))
		require.Empty(t, offered(s, &planner.Plan{Op: planner.None}, false))
		require.Len(t, offered(s, &planner.Plan{Op: planner.All}, false), int(s.stored.blocks))
	}

	// A long line has every trigram of this number, but its filter knows that they aren't in a row.
	docs[5].Text = slices.Concat([]byte("short\n"), longLine, []byte(" and its ending\nshort\n"))
	s := write(t, docs)
	requireDocs(t, s, docs)
	first, _ := s.Blocks(5)
	require.Equal(t, []uint32{first + 1}, offered(s, literal("and its ending"), false))
	require.Empty(t, offered(s, literal("31415926535897932384"), false))
}

func TestSixgramsTellFrequentTrigramsApart(t *testing.T) {
	const phrase = "returnstringvalue"
	var scattered []byte
	for i := range len(phrase) - 2 {
		scattered = append(scattered, phrase[i:i+3]+"\n"...)
	}
	s := write(t, []Doc{{Info: Info{Key: Key{Tier: 1}}, Text: scattered}, {Info: Info{Key: Key{Tier: 2}}, Text: []byte(phrase)}})
	require.Equal(t, []uint32{1}, offered(s, literal(phrase), false))
}

func TestCandidatesBeyondOneStretch(t *testing.T) {
	const manyDocs = BufferedText / signatureSize
	seeded(t, 4, func(t *testing.T, r *rand.Rand) {
		docs := randomDocs(r, 2*manyDocs, 50)
		requireCover(t, r, write(t, docs), docs, 60)

		docs = docs[:manyDocs-100]
		docs[0].Text = randomText(r, 2<<20)
		small := build(t, docs)
		require.True(t, !small.Indexed() && small.stored.blocks > manyDocs)
		requireCover(t, r, small, docs, 20)
	})
}

func TestHasLooksNoFurtherThanItsDoc(t *testing.T) {
	s := write(t, randomDocs(rand.New(rand.NewPCG(1, 0)), 40_000, 50))
	c := s.Candidates(Compile(literal("func func func return return"), false))
	require.False(t, c.Has(0))
	_, end := s.Blocks(0)
	require.Equal(t, end, c.known[len(c.known)-1].to)
}

func TestShortDocsMakeSmallSegments(t *testing.T) {
	for _, count := range []int{1, 100, 10_000} {
		s := build(t, randomDocs(rand.New(rand.NewPCG(1, 0)), count, 10))
		require.Less(t, s.Size(), int64(300+count*signatureSize/4))
		require.Equal(t, count > BufferedText/signatureSize, s.Indexed())
	}
}

func TestAllOffersDocsWithNoText(t *testing.T) {
	s := build(t, []Doc{{Info: Info{Flags: Binary, RawSize: 9}}})
	c := s.Candidates(Compile(&planner.Plan{Op: planner.All}, false))
	require.Zero(t, c.Seek(0))
	require.Empty(t, c.Blocks(0))
}

func TestCandidatesAllocateNothingEach(t *testing.T) {
	s := write(t, randomDocs(rand.New(rand.NewPCG(1, 0)), 2000, 500))
	c := s.Candidates(Compile(&planner.Plan{Op: planner.Or, Kids: []*planner.Plan{literal("func"), literal("return")}}, false))
	buffer, doc := make([]byte, 0, 1<<20), uint32(0)
	require.Zero(t, testing.AllocsPerRun(500, func() {
		doc = c.Seek(doc) + 1
		s.AppendBlock(buffer, c.Blocks(doc - 1)[0])
	}))
}
