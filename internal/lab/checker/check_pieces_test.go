package checker

import (
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// exportPart is one request of an export. With a cursor, it ended at its deadline.
func (s *story) exportPart(snapshot, cursor string, results ...contract.Result) page {
	part := &contract.Export{Closing: contract.Closing{Done: true, Files: len(results), Cursor: cursor}}
	part.Closing.Snapshot, part.Closing.Shards.Total = snapshot, 1000
	if cursor != "" {
		part.Closing.Partial, part.Closing.Reasons, part.Closing.Hint = true, []string{contract.ReasonBudget}, "hint"
	}
	for _, result := range results {
		part.Files = append(part.Files, contract.Exported{Location: result.Locations[0], Blob: result.Blob, Lines: result.Lines})
	}
	return page{call: s.call(), Export: part}
}

func (s *story) export(parts ...page) {
	query := oracle.Query{Root: oracle.Term(oracle.OpText, "word")}
	s.events = append(s.events, event{Search: &search{User: "ann", Query: query, Export: true, Pages: parts}})
}

// twoPages records a first page of one result and so many bytes, and a second with the other.
func (s *story) twoPages(bytes int) {
	first := s.page("s", hit("a1"))
	partial(first.Answer, contract.ReasonLimit).Bytes = bytes
	s.walk("ann", 50, first, s.page("s", hit("b1")))
}

func TestFullPagesAndResumedExports(t *testing.T) {
	a, b := hit("a1"), hit("b1")
	for name, c := range map[string]struct {
		broken []Rule
		tell   func(*story)
	}{
		"a page full of bytes":     {nil, func(s *story) { s.twoPages(contract.FullPageBytes) }},
		"a page that isn't full":   {[]Rule{RuleForm}, func(s *story) { s.twoPages(contract.FullPageBytes - 1) }},
		"a page that doesn't stop": {[]Rule{RuleForm}, func(s *story) { s.twoPages(3 * contract.FullPageBytes) }},
		"a resumed export":         {nil, func(s *story) { s.export(s.exportPart("s", "c", a), s.exportPart("s", "", b)) }},
		"a gap":                    {[]Rule{RuleComplete}, func(s *story) { s.export(s.exportPart("s", "c", a), s.exportPart("s", "")) }},
		"a repeat":                 {[]Rule{RuleCursor}, func(s *story) { s.export(s.exportPart("s", "c", a), s.exportPart("s", "", a, b)) }},
		"another snapshot":         {[]Rule{RuleCursor}, func(s *story) { s.export(s.exportPart("s", "c", a), s.exportPart("t", "", b)) }},
		"budget with no cursor": {[]Rule{RuleForm}, func(s *story) {
			part := s.exportPart("s", "c", a)
			part.Export.Closing.Cursor = ""
			s.export(part)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			c.tell(s)
			s.requireBroken(t, c.broken...)
		})
	}
}
