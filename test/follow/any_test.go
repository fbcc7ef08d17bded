//go:build integration

package follow_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/symbols"
)

func grammarOf(path string, text []byte) symbols.Grammar {
	return symbols.GrammarOf(linguist.NewFile(text).Classify(path).Language)
}

// allNames returns a click on every word of code in the grammar that has the most.
func allNames(files []contract.File) (clicks []click, commonest symbols.Grammar) {
	byGrammar := map[symbols.Grammar][]click{}
	for _, file := range files {
		text := []byte(file.Content)
		grammar, line, lineStart, last := grammarOf(file.Path, text), 1, 0, 0
		for name := range symbols.Names(grammar, text) {
			if between := text[last:name.Start]; bytes.Contains(between, []byte("\n")) {
				line, lineStart = line+bytes.Count(between, []byte("\n")), last+bytes.LastIndexByte(between, '\n')+1
			}
			last = name.Start
			byGrammar[grammar] = append(byGrammar[grammar], click{Path: file.Path, Line: line, Offset: name.Start - lineStart})
		}
		if len(byGrammar[grammar]) > len(byGrammar[commonest]) {
			commonest = grammar
		}
	}
	return byGrammar[commonest], commonest
}

// measureAny times clicks on any names. They include those of libraries, which cost the most, since all repositories are searched.
func measureAny(t *testing.T, reader *client.Client, repo string, clicks []click) string {
	var times []time.Duration
	outcomes := map[string]int{}
	for _, c := range sample(clicks) {
		answer, took := c.send(t, reader, repo)
		if answer.Name == "" { // a keyword
			continue
		}
		times = append(times, took)
		outcome, first := "none", api.Definition{}
		if len(answer.Definitions) > 0 {
			outcome, first = "choice", answer.Definitions[0]
		}
		if answer.Sure {
			outcome = "sure"
		}
		outcomes[outcome]++
		for _, reason := range answer.PartialReasons {
			outcomes[reason]++
		}
		if *showAny {
			t.Logf("any: %s %v %s:%d:%d %s => %s/%s:%d %.100s", outcome, took, c.Path, c.Line, c.Offset, answer.Name, first.Repo, first.Path, first.Line, strings.TrimSpace(first.Text))
		}
	}
	require.NotEmpty(t, times)
	return fmt.Sprintf("%5d clicks, %v, %s", len(times), outcomes, quantiles(times))
}
