package checker

import (
	"strings"
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

const soughtName = "OpenWidget"

// ranked pushes files of one line each, and records a search that returns them in that order, one on each page.
func (s *story) ranked(op oracle.Op, files ...contract.File) (results []contract.Result) {
	s.push("c2", "c1", files...).Ack.Searchable = true
	var pages []page
	for i, f := range files {
		at := strings.Index(strings.ToLower(f.Content), strings.ToLower(soughtName))
		result := contract.Result{
			Blob: contract.BlobID(f.Content), Language: oracle.Language(f.Path),
			Locations: []contract.Location{{Repo: repoName, Commit: "c2", Path: f.Path}},
			Lines: []contract.Line{{
				Number: 1, Text: f.Content, Ranges: [][2]int{{at, at + len(soughtName)}}, Definition: oracle.Defines(f.Path, f.Content, soughtName),
			}},
		}
		results, pages = append(results, result), append(pages, s.page("s", result))
		if i < len(files)-1 {
			partial(pages[i].Answer, contract.ReasonLimit)
		}
	}
	query := oracle.Query{Root: oracle.And(oracle.Term(oracle.OpOrg, "ns"), oracle.Term(op, soughtName))}
	s.events = append(s.events, event{Search: &search{User: "ann", Query: query, Request: contract.Search{Limit: 1}, Pages: pages}})
	return results
}

func TestOrderAndDefinitionsAreJudged(t *testing.T) {
	var (
		defines   = file("d.go", "var OpenWidget int")
		otherCase = file("o.go", "var openWidget int")
		called    = file("OpenWidget.py", "// reOpenWidgeted")
		word      = file("w.go", "// see OpenWidget")
		inTest    = file("test/w.go", "// see OpenWidget here")
		part      = file("p.go", "var OpenWidgets int")
	)
	for name, c := range map[string]struct {
		broken []Rule
		tell   func(*story)
	}{
		"right":                     {nil, func(s *story) { s.ranked(oracle.OpText, defines, otherCase, called, word, inTest, part) }},
		"a definition on page two":  {[]Rule{RuleOrder}, func(s *story) { s.ranked(oracle.OpText, word, defines) }},
		"another case first":        {[]Rule{RuleOrder}, func(s *story) { s.ranked(oracle.OpSymbol, otherCase, defines) }},
		"a test before source":      {[]Rule{RuleOrder}, func(s *story) { s.ranked(oracle.OpText, inTest, word) }},
		"an unmarked definition":    {[]Rule{RuleOrder}, func(s *story) { s.ranked(oracle.OpText, defines)[0].Lines[0].Definition = false }},
		"a use marked as one":       {[]Rule{RuleOrder}, func(s *story) { s.ranked(oracle.OpText, word)[0].Lines[0].Definition = true }},
		"symbol: finds a mere use":  {[]Rule{RuleMatch}, func(s *story) { s.ranked(oracle.OpSymbol, word) }},
		"symbol: finds a long name": {[]Rule{RuleMatch}, func(s *story) { s.ranked(oracle.OpSymbol, part) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			c.tell(s)
			s.requireBroken(t, c.broken...)
		})
	}
}
