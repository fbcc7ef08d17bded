package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
)

// BenchmarkGuesses puts a clock to what the tests of visibility masks count. It reports by how much the median time of each guess is
// longer where it is right. The control is the same gap between two shards where it is wrong.
func BenchmarkGuesses(b *testing.B) {
	hidden := map[string]func(*world, secret){
		"private": func(w *world, s secret) { w.pushMerged(s, access.Private(s.list)) },
		"removed": withdrawals["removed by a push"],
		// Their blocks lie among a member's own. So many make each list a bitmap, and the fewer don't.
		"thousands": func(w *world, s secret) { w.pushMany(s, 3000) },
		"hundreds":  func(w *world, s secret) { w.pushMany(s, 400) },
		// These lie among the public blocks.
		"closed":  func(w *world, s secret) { w.withdrawMany(s, 3000, access.Private(s.list)) },
		"deleted": func(w *world, s secret) { w.withdrawMany(s, 400, 0) },
		"deleted definitions": func(w *world, s secret) {
			files := map[string]string{}
			for i := range 400 {
				files[fmt.Sprint(i, "/", s.word, ".go")] = fmt.Sprintf("package p%d\n\nfunc %s() {}\n", i, s.word)
			}
			w.push(s.repo, files)
			w.pushReadable()
			w.settle(w.shards[0])
			w.setWord(s.repo, 0)
		},
		"planted": func(w *world, s secret) {
			w.plant()
			w.withdrawMany(s, 3000, access.Private(s.list))
		},
		"planted beside hundreds": func(w *world, s secret) {
			w.plant()
			w.withdrawMany(s, 300, access.Private(s.list))
		},
	}
	// Other text has other ids, which move the readable files about. That changes times too, and tells nothing of the text.
	control := unguessed
	control.word = "yszxvtqwuryqtxzsvurwyqzt"
	for how, hide := range hidden {
		var worlds []*world
		for _, s := range []secret{guessed, unguessed, control} {
			w := newWorld(b, 1)
			hide(w, s)
			worlds = append(worlds, w)
		}
		for who, run := range map[string]scan.Run{"stranger": {}, "member": member(1)} {
			for _, name := range slices.Sorted(maps.Keys(guesses())) {
				b.Run(how+"/"+who+"/"+name, func(b *testing.B) { timeGuess(b, worlds, guesses()[name], nil, run) })
				b.Run(how+"/"+who+"/"+name+", cut off", func(b *testing.B) { timeGuess(b, worlds, guesses()[name], before(rank.WordExactly), run) })
			}
		}
	}
}

func timeGuess(b *testing.B, worlds []*world, source string, until []byte, run scan.Run) {
	times := make([][]float64, len(worlds))
	for b.Loop() {
		for _, i := range rand.Perm(len(worlds)) {
			req := &wire.SearchRequest{View: worlds[i].now(source), Limit: 20, Until: until}
			began := time.Now()
			worlds[i].search(req, run)
			times[i] = append(times[i], time.Since(began).Seconds()*1e6)
		}
	}
	medianOver := func(of, less []float64) float64 {
		gaps := slices.Clone(of)
		for i := range less {
			gaps[i] -= less[i]
		}
		slices.Sort(gaps)
		return gaps[len(gaps)/2]
	}
	b.ReportMetric(medianOver(times[1], nil), "µs")
	b.ReportMetric(medianOver(times[0], times[1]), "µs-gap")
	b.ReportMetric(medianOver(times[2], times[1]), "µs-control")
}
