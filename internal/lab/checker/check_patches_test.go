package checker

import (
	"testing"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

var patchDay = time.Date(2025, time.March, 2, 0, 0, 0, 0, time.UTC)

func (s *story) patchCall(p patchCall) *patchCall {
	p.call, p.Name = s.call(), repoName
	s.events = append(s.events, event{Patches: &p})
	return &p
}

func (s *story) setHistory(settings patchSettings) {
	s.patchCall(patchCall{Settings: &settings, Receipt: &contract.Receipt{}})
}

// pushHistory replaces the history with one commit, which adds a line.
func (s *story) pushHistory(commit string) *patchCall {
	commits := []contract.Commit{{ID: commit, Date: patchDay, Patches: []contract.File{file("a", "@@ -1,0 +1 @@\n+leaked\n")}}}
	return s.patchCall(patchCall{History: &contract.HistoryPush{Commit: commit, Commits: commits}, Ack: &contract.Ack{Searchable: true}})
}

// findsPatch records an answer with the line of such a commit, or with "" an empty one.
func (s *story) findsPatch(user, commit string) *contract.Page {
	answer := &contract.Page{}
	if commit != "" {
		answer.Commits = map[string]string{repoName: commit}
		answer.Results = []contract.Result{{
			Locations: []contract.Location{{Repo: repoName, Commit: commit, Path: "a", Date: patchDay, Mainline: new(true)}},
			Lines:     []contract.Line{{Sign: "+", Number: 1, Text: "leaked"}},
		}}
	}
	s.patchCall(patchCall{User: user, Search: &contract.Search{Query: "type:diff leaked"}, Answer: answer})
	return answer
}

func TestHistoriesAreHeldToTheirPromises(t *testing.T) {
	rewrite := func(s *story) *patchCall { return s.patchCall(patchCall{Branch: &contract.Push{Commit: "h2"}}) }
	withholds := func(s *story, user string) {
		partial(s.findsPatch(user, ""), contract.ReasonHistory).Withheld = []string{repoName}
	}
	for name, c := range map[string]struct {
		play   func(*story)
		broken []Rule
	}{
		"a reader finds it":       {func(s *story) { s.findsPatch("ann", "h1"); s.findsPatch(anonymous, "") }, nil},
		"the public finds it":     {func(s *story) { s.findsPatch(anonymous, "h1") }, []Rule{RuleAccess}},
		"the public learns of it": {func(s *story) { rewrite(s); withholds(s, anonymous) }, []Rule{RuleAccess}},
		"it is opened": {func(s *story) {
			s.setHistory(patchSettings{Public: true, History: "public"})
			s.findsPatch(anonymous, "h1")
		}, nil},
		"it outlives a rewrite":      {func(s *story) { rewrite(s); s.findsPatch("ann", "h1") }, []Rule{RuleWithheld}},
		"it returns after a rewrite": {func(s *story) { rewrite(s); s.pushHistory("h2").Ack.Searchable = false; s.findsPatch("ann", "h1") }, []Rule{RuleWithheld}},
		"a rewrite withholds it":     {func(s *story) { rewrite(s); withholds(s, "ann") }, nil},
		"a rewrite is unanswered":    {func(s *story) { rewrite(s).Failure = "timeout"; s.findsPatch("ann", "h1"); withholds(s, "ann") }, nil},
		"it outlives its deletion": {func(s *story) {
			s.setHistory(patchSettings{History: "off"})
			s.setHistory(patchSettings{History: "readers"})
			s.findsPatch(admin, "h1")
		}, []Rule{RuleWithheld}},
		"it is withheld for no cause": {func(s *story) { withholds(s, "ann") }, []Rule{RuleMonotonic}},
		"it vanishes":                 {func(s *story) { s.findsPatch("ann", "") }, []Rule{RuleMonotonic}},
		"a patch is lost":             {func(s *story) { s.findsPatch("ann", "h1").Results = nil }, []Rule{RuleComplete}},
		"a sign is wrong":             {func(s *story) { s.findsPatch("ann", "h1").Results[0].Lines[0].Sign = "-" }, []Rule{RuleInCommit, RuleComplete}},
	} {
		t.Run(name, func(t *testing.T) {
			s := &story{}
			s.setHistory(patchSettings{Public: true, Readers: []string{"user:ann"}, History: "readers"})
			s.pushHistory("h1")
			c.play(s)
			s.requireBroken(t, c.broken...)
		})
	}
}
