package checker

import (
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// readsWatch records a page with the patches of some commits of story.pushHistory.
func (s *story) readsWatch(made window, user string, commits ...string) *watchRead {
	read := &watchRead{call: s.call(), Name: repoName, User: user, Made: made, Limit: 10, Answer: &contract.Events{Cursor: "next"}}
	for _, commit := range commits {
		read.Answer.Events = append(read.Answer.Events, contract.Event{ID: commit, Exported: contract.Exported{
			Location: contract.Location{Repo: repoName, Commit: commit, Path: "a", Date: patchDay, Mainline: new(true)},
			Lines:    []contract.Line{{Sign: "+", Number: 1, Text: "leaked"}},
		}})
	}
	s.events = append(s.events, event{Watch: read})
	return read
}

func TestWatchesAreHeldToTheirPromises(t *testing.T) {
	rewrite := func(s *story) { s.patchCall(patchCall{Branch: &contract.Push{Commit: "h3"}}) }
	readsFeed := func(s *story, made window, user, feed string) {
		read := s.readsWatch(made, user)
		read.Answer, read.Feed = nil, feed
	}
	for name, c := range map[string]struct {
		play   func(*story, window)
		broken []Rule
	}{
		"the new patch is an event": {func(s *story, made window) { s.readsWatch(made, "ann", "h2"); s.readsWatch(made, "bob") }, nil},
		"it is skipped":             {func(s *story, made window) { s.readsWatch(made, "ann") }, []Rule{RuleWatch}},
		"it was given":              {func(s *story, made window) { s.readsWatch(made, "ann").Given = []patchID{"h2/a"} }, nil},
		"it is given twice":         {func(s *story, made window) { s.readsWatch(made, "ann", "h2").Given = []patchID{"h2/a"} }, []Rule{RuleWatch}},
		"it is on a later page":     {func(s *story, made window) { s.readsWatch(made, "ann").Answer.More = true }, nil},
		"an older patch is given":   {func(s *story, made window) { s.readsWatch(made, "ann", "h1", "h2") }, []Rule{RuleWatch}},
		"a stranger gets it":        {func(s *story, made window) { s.readsWatch(made, "bob", "h2") }, []Rule{RuleAccess}},
		"it outlives a rewrite":     {func(s *story, made window) { rewrite(s); s.readsWatch(made, "ann", "h2") }, []Rule{RuleWithheld}},
		"a rewrite hides it":        {func(s *story, made window) { rewrite(s); s.readsWatch(made, "ann") }, nil},
		"a rewrite keeps it, and it is skipped": {func(s *story, made window) {
			rewrite(s)
			s.readsWatch(made, "ann")
			s.pushHistory("h3").History.Base = "h2"
			s.readsWatch(made, "ann", "h3")
		}, []Rule{RuleWatch}},
		"a rebase gives it again": {func(s *story, made window) {
			rewrite(s)
			s.pushHistory("h2" + sameChanges)
			s.readsWatch(made, "ann", "h2"+sameChanges).Given = []patchID{"h2/a"}
		}, []Rule{RuleWatch}},
		"an import's first part is skipped": {func(s *story, _ window) {
			s.pushHistory("h3").History.Unfinished = true
			made := s.call().window
			s.pushHistory("h4").History.Base = "h3"
			s.readsWatch(made, "ann", "h4")
		}, []Rule{RuleWatch}},
		"it lacks a line": {func(s *story, made window) { s.readsWatch(made, "ann", "h2").Answer.Events[0].Lines = nil }, []Rule{RuleInCommit}},
		"the cursor passes a missing shard": {func(s *story, made window) {
			s.readsWatch(made, "ann", "h2").Answer.Reasons = []string{contract.ReasonMissing}
		}, []Rule{RuleForm}},
		"it was closed meanwhile": {func(s *story, made window) {
			s.setHistory(patchSettings{})
			s.setHistory(patchSettings{Readers: []string{"user:ann"}})
			s.readsWatch(made, "ann")
		}, nil},
		"the feed has it":             {func(s *story, made window) { readsFeed(s, made, "ann", "<entry>") }, nil},
		"the feed has code":           {func(s *story, made window) { readsFeed(s, made, "ann", "<entry>leaked") }, []Rule{RuleWatch}},
		"a stranger's feed has it":    {func(s *story, made window) { readsFeed(s, made, "bob", "<entry>") }, []Rule{RuleAccess}},
		"the feed outlives a rewrite": {func(s *story, made window) { rewrite(s); readsFeed(s, made, "ann", "<entry>") }, []Rule{RuleWithheld}},
	} {
		t.Run(name, func(t *testing.T) {
			s := &story{}
			s.setHistory(patchSettings{Readers: []string{"user:ann"}, History: "readers"})
			s.pushHistory("h1")
			made := s.call().window
			s.pushHistory("h2").History.Base = "h1"
			c.play(s, made)
			s.requireBroken(t, c.broken...)
		})
	}
}
