package segment

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/planner"
)

// countedWords is StoredWords in memory.
type countedWords struct {
	words []uint64
	reads int
}

func (w *countedWords) At(n uint32) uint64 {
	w.reads++
	return w.words[n]
}

func (*countedWords) Preload(uint32)      {}
func (*countedWords) PreloadAll([]uint32) {}

const siftedLines = 3 * linesWorthSample

func siftedLine(line uint32, into *Doc) {
	into.Text = fmt.Appendf(into.Text[:0], "vendor/common/%s/f%d.go", []string{"alpha", "beta", "gamma"}[line%3], line%5000)
}

func newCountedWords() *countedWords {
	var signer SieveSigner
	var doc Doc
	stored := new(countedWords)
	for first := uint32(0); first < siftedLines; first += 64 {
		var block SieveBlock
		for n := range uint32(64) {
			siftedLine(first+n, &doc)
			block.Set(n, new(signer.Sign(&doc)))
		}
		stored.words = append(stored.words, block[:]...)
	}
	return stored
}

func sifted(sieve *Sieve, plan *planner.Plan, among *Subset) (lines []uint32) {
	sieve.Sift(Compile(plan, false).ForPaths(), among, new(Scratch), func(some []uint32) { lines = append(lines, some...) })
	return lines
}

func literalPlan(text string) *planner.Plan { return &planner.Plan{Op: planner.Literal, Literal: text} }

func TestAStoredSieveAdmitsWhatOneInMemoryDoes(t *testing.T) {
	stored, inMemory, random := NewStoredSieve(newCountedWords()), NewSieve(siftedLines, siftedLine), rand.New(rand.NewPCG(1, 1))
	either := &planner.Plan{Op: planner.Or, Kids: []*planner.Plan{literalPlan("f123"), literalPlan("absent"), literalPlan("f77.go")}}
	both := &planner.Plan{Op: planner.And, Kids: []*planner.Plan{literalPlan("beta"), either}}
	for _, oneIn := range []int{1, 2, 40, 3000} {
		among := NewSubset(siftedLines)
		for line := range uint32(siftedLines) {
			if random.IntN(oneIn) == 0 {
				among.Add(line)
			}
		}
		for _, plan := range []*planner.Plan{literalPlan("gamma/f4"), literalPlan("absent"), either, both, {Op: planner.All}} {
			require.Equal(t, sifted(inMemory, plan, &among), sifted(stored, plan, &among), "%v for one line in %d", plan, oneIn)
		}
	}
}

func TestALongSiftReadsItsRarestRowsFirst(t *testing.T) {
	words, among := newCountedWords(), NewSubset(siftedLines)
	among.AddRange(0, siftedLines)
	require.Empty(t, sifted(NewStoredSieve(words), literalPlan("vendor/common/unheard"), &among))
	require.Less(t, words.reads, 5*siftedLines/64)
}
