package shard

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// Random histories have few files of many blocks, which is where the index and the sieve decide what is scored.
func TestTheBestLinesOfLongFilesAgreeWithTheModel(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	words := strings.Fields("open Open opened the then file files not note x y z w \u212Aey key")
	files := map[string]string{}
	for n := range 6 {
		var text strings.Builder
		for range tier.Size(1500, 400) {
			if random.IntN(400) == 0 {
				fmt.Fprintf(&text, "func %s() {}\n", words[random.IntN(len(words))])
			}
			text.WriteString("//")
			for range random.IntN(2 + n) {
				text.WriteString(" " + words[random.IntN(len(words))])
			}
			text.WriteString(" ..........\n")
		}
		files[fmt.Sprint(n, ".go")] = text.String()
	}
	w := newWorld(t, 1)
	w.push(1, files)
	w.settle(w.shards[0])
	for _, source := range []string{"open file", "not open the file", "Open key note", "/fi.e/ then /^.. x/", "opened OR note OR absent", "Open the case:yes"} {
		for _, maxLines := range []uint32{1, 3, 10, 200} {
			req := all(w.now(source))
			req.Detail.MaxLines = maxLines
			w.check(req, scan.Run{})
		}
	}
}

func TestAPatternThatSpansLinesGivesTheSameLinesInPiecesOfAnySize(t *testing.T) {
	calls := strings.Repeat("var _ = parse()\n", 20)
	w := newWorld(t, 1)
	w.push(1, map[string]string{"a.go": "package a\n" + calls + "func parse() {\n\treturn\n}\n" + calls + "type parse int\n"})
	req := all(w.now(`parse /\{\n\s*return/`))
	found, err := scan.Search(t.Context(), w.shards, req, admin)
	require.NoError(t, err)
	for maxLines, want := range map[uint32][]int{1: {22}, 2: {22, 45}, 5: {2, 3, 4, 22, 45}} {
		for room := range uint32(1000) {
			fetch := &wire.FetchRequest{View: req.View, Detail: &wire.Detail{MaxLines: maxLines, MaxLocations: 1}, MaxBytes: room}
			var numbers []int
			moreLines := false
			piece := &wire.File{Rest: w.want(found.Hits[0])}
			for piece.Rest != nil {
				piece = w.fetch(fetch, piece.Rest, admin)
				moreLines = moreLines || piece.MoreLines
				for _, line := range unpack(t, piece) {
					numbers = append(numbers, line.Number)
				}
			}
			require.Equal(t, want, numbers, "in pieces of %d bytes", room)
			require.True(t, moreLines, "in pieces of %d bytes", room)
		}
	}
}

func TestAnExportGivesEachLocationItsOwnDefinitions(t *testing.T) {
	module := strings.Repeat("def total():\n    pass\ndef price():\n    pass\n", 50)
	mixed := "function alpha() {}\ndef beta():\n"
	w := newWorld(t, 1)
	for repo := range uint32(2) {
		w.push(1+repo, map[string]string{"cart/util.py": module, "till/util.py": module, "till/more.py": module, "x/a.js": mixed, "x/a.py": mixed, "x/a.txt": mixed})
	}
	for _, source := range []string{"symbol:cart.total OR symbol:till.price", "symbol:/^(alpha|beta)$/", "symbol:beta OR function"} {
		req := all(w.now(source))
		req.Unranked, req.Detail.Unranked = true, true
		w.check(req, scan.Run{})
	}
}
