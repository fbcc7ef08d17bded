package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func TestEachLocationUsesNamesByItsOwnLanguage(t *testing.T) {
	mixed := "// alpha\n# beta\nfunction gamma() {}\n"
	w := newWorld(t, 1)
	w.push(1, map[string]string{"a.js": mixed, "a.txt": mixed})
	w.push(2, map[string]string{"a.py": mixed})
	for range 2 {
		for source, want := range map[string][]string{
			"uses:alpha": {"2:a.py"}, "uses:beta": {"1:a.js"}, "uses:gamma": {"2:a.py"}, "uses:Alpha": nil, "uses:alph": nil,
			"-uses:alpha": {"1:a.js", "1:a.txt"}, "uses:alpha uses:beta": nil, "uses:alpha OR uses:beta": {"1:a.js", "2:a.py"},
			"uses:gamma OR symbol:gamma": {"1:a.js", "2:a.py"},
		} {
			require.ElementsMatch(t, want, w.find(source, admin), source)
			req := all(w.now(source))
			req.Unranked, req.Detail.Unranked = true, true
			w.check(req, scan.Run{})
		}
		w.settle(w.shards[0])
	}
}

func TestUsesComeWholeInPiecesOfAnySize(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	var text strings.Builder
	text.WriteString("/*\n" + strings.Repeat("alpha, in a comment of several blocks\n", 1000) + "*/\n")
	for i := range 300 {
		fmt.Fprintf(&text, "beta()\n%s\n", strings.Repeat("alpha(); ", 1+i%100*i%400))
	}
	w := newWorld(t, 1)
	w.push(1, map[string]string{"a.js": text.String()})
	for _, source := range []string{"uses:alpha", "uses:alpha beta", `uses:alpha uses:beta /\)\nalpha/`} {
		view := w.now(source)
		w.check(all(view), admin)
		hit := w.search(all(view), admin).Hits[0]
		for _, detail := range []*wire.Detail{{MaxLines: 3}, {MaxLines: 400, Context: 1}, {MaxLines: 1 << 30, Unranked: true}} {
			inPieces := func(room uint32) (lines []api.Line) {
				for piece := (&wire.File{Rest: w.want(hit)}); piece.Rest != nil; {
					piece = w.fetch(&wire.FetchRequest{View: view, Detail: detail, MaxBytes: room}, piece.Rest, admin)
					lines = append(lines, unpack(t, piece)...)
				}
				return lines
			}
			whole := inPieces(0)
			require.GreaterOrEqual(t, len(whole), min(int(detail.MaxLines), 300))
			require.Equal(t, whole, inPieces(3000), "%s with %v", source, detail)
		}
	}
}

func TestLexingIsChargedForReadableLanguagesOnly(t *testing.T) {
	text := strings.Repeat("beta(1)\n", 10_000) + "'alpha'\n"
	charged := func(w *world) *wire.Work {
		work := w.search(all(w.now("uses:alpha")), scan.Run{}).Work
		visible(work)
		return work
	}
	w := newWorld(t, 1)
	w.push(1, map[string]string{"a.js": text})
	alone := charged(w)
	require.Greater(t, alone.MatchSteps, uint64(2*len(text)))
	w.setWord(2, access.Private(1))
	w.push(2, map[string]string{"a.py": text, "a.rb": text, "b.go": "var _ = alpha\n"})
	require.Equal(t, alone.String(), charged(w).String())

	req := all(w.now("uses:alpha"))
	req.BudgetUs = 100
	require.True(t, w.search(req, scan.Run{}).OutOfBudget)
}

func TestAWidthAfterRustsZeroFlagIsAUse(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, map[string]string{"spaces.rs": `print!("{:width$}", 1);`, "zeros.rs": `print!("{:0width$}", 1);`})
	require.ElementsMatch(t, []string{"1:spaces.rs", "1:zeros.rs"}, w.find("uses:width", admin))
}
