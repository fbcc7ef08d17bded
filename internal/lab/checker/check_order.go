package checker

import (
	"slices"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// order checks a page of a search for a name, against the pages before it too.
//
// A result keeps the place of a location that the caller has since lost, and doesn't show it. So its
// rank is at least as good as its first location's, and no better than that of any path that ever held it.
func (w *walk) order(a *contract.Page) {
	name := w.Query.Name()
	if name == "" || w.Export {
		return
	}
	for _, result := range a.Results {
		text := w.texts[result.Blob]
		if text == nil || len(result.Locations) == 0 {
			continue // Another rule has been broken.
		}
		first := result.Locations[0]
		shown := oracle.RankOf(name, first.RawPath(), text)
		if shown < w.reached {
			w.broke(RuleOrder, "%s %s has a %v, and comes after a %v", first.Repo, first.Path, shown, w.reached)
		}
		best := shown
		for path := range w.paths[result.Blob] {
			best = min(best, oracle.RankOf(name, path, text))
		}
		w.reached = max(w.reached, best)
		if !a.Has(contract.ReasonBudget) {
			w.definitions(name, result, text)
		}
	}
}

// definitions checks that a result shows a defining line if it has one, and marks no other line as one.
func (w *walk) definitions(name string, result contract.Result, text *oracle.Text) {
	first := result.Locations[0]
	defines := func(line string) bool { return oracle.Defines(first.RawPath(), line, name) }
	marked := false
	for _, line := range result.Lines {
		marked = marked || line.Definition
		if line.Definition && !defines(line.Text) {
			w.broke(RuleOrder, "%s %s has %q marked as a definition", first.Repo, first.Path, line.Text)
		}
	}
	if !marked && slices.ContainsFunc(text.Lines, defines) {
		w.broke(RuleOrder, "%s %s defines %s, and shows no such line", first.Repo, first.Path, name)
	}
}
