// Package present holds what the command line and the MCP server both make of an answer:
// what it leaves out, the results of a sure suggestion, and the lines of a definition. Each has its own words for them.
package present

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/spur-search/spur/api"
)

// Coverage is what a page, a count and an export all say of how complete they are.
type Coverage struct {
	Withheld                 []string
	Reasons, Damaged         []string
	Oversized, DamagedRepos  int
	Shards                   api.Shards
	Lag                      api.Lag
	Stale                    api.Stale
	Hint, Suggestion, Cursor string
	api.HistoryScope
}

// OfPage returns a page's Coverage.
func OfPage(page *api.SearchResponse) Coverage {
	return Coverage{
		Reasons: page.PartialReasons, Withheld: page.Withheld, Damaged: page.Damaged, DamagedRepos: page.DamagedRepos, Oversized: page.OversizedFiles,
		Shards: page.Shards, Lag: page.Lag, Stale: page.Stale, Hint: page.Hint, Suggestion: page.Suggestion, Cursor: page.Cursor, HistoryScope: page.HistoryScope,
	}
}

// OfCount returns a count's Coverage.
func OfCount(count *api.CountResponse) Coverage {
	return Coverage{
		Reasons: count.PartialReasons, Withheld: count.Withheld, Damaged: count.Damaged, DamagedRepos: count.DamagedRepos, Oversized: count.OversizedFiles,
		Shards: count.Shards, Lag: count.Lag, Stale: count.Stale, Hint: count.Hint, Suggestion: count.Suggestion, HistoryScope: count.HistoryScope,
	}
}

// OfExport returns an export's Coverage.
func OfExport(done *api.ExportDone) Coverage {
	return Coverage{
		Reasons: done.PartialReasons, Withheld: done.Withheld, Damaged: done.Damaged, DamagedRepos: done.DamagedRepos, Oversized: done.OversizedFiles,
		Shards: done.Shards, Lag: done.Lag, Stale: done.Stale, Hint: done.Hint, Suggestion: done.Suggestion, HistoryScope: done.HistoryScope,
	}
}

// OfEvents returns the Coverage of a page of a watch's events.
func OfEvents(page *api.Events) Coverage {
	return Coverage{
		Reasons: page.PartialReasons, Withheld: page.Withheld, Damaged: page.Damaged, DamagedRepos: page.DamagedRepos, Oversized: page.OversizedFiles,
		Lag: page.Lag, Stale: page.Stale, Hint: page.Hint, HistoryScope: page.HistoryScope,
	}
}

// Without drops reasons that don't apply to what is shown, such as api.ReasonLines for a list of names.
func (c Coverage) Without(reasons ...string) Coverage {
	c.Reasons = slices.DeleteFunc(slices.Clone(c.Reasons), func(reason string) bool { return slices.Contains(reasons, reason) })
	return c
}

// Gaps keeps only the reasons why something in scope wasn't searched. The others say that there is more than was asked for.
func (c Coverage) Gaps() Coverage {
	return c.Without(api.ReasonLimit, api.ReasonLines, api.ReasonLocations, api.ReasonGroups)
}

// HasGap reports whether something in scope wasn't searched.
func (c Coverage) HasGap() bool {
	return len(c.Gaps().Reasons) > 0 || c.Shards.Missing > 0 || c.Unsearched() > 0 || c.HasNoHistory()
}

// Words are the sentences in which one client, such as the command line, says what is left out. They may hold {missing}, {total}, {damaged}, {withheld}, {no history}, {oversized}, {cursor}, {lag}, {stale} and {reason}.
type Words struct {
	Reasons map[string]string
	// Unknown is for a reason of a later release.
	Unknown string
	// NoHistory is for the repositories that an answer about history has passed over.
	NoHistory string
	Lag       string
	Stale     string
	Suggest   func(query string) string
}

// Notes has a sentence for each thing that the answer leaves out, and then its advice.
func (c Coverage) Notes(words Words) []string {
	var notes []string
	for _, reason := range c.Reasons {
		sentence, known := words.Reasons[reason]
		if !known {
			sentence = words.Unknown
		}
		notes = append(notes, c.fill(sentence, reason))
	}
	if c.Unsearched() > 0 || c.HasNoHistory() {
		notes = append(notes, c.fill(words.NoHistory, ""))
	}
	if c.Lag.Repos > 0 {
		notes = append(notes, c.fill(words.Lag, ""))
	}
	if c.Stale.Repos > 0 {
		notes = append(notes, c.fill(words.Stale, ""))
	}
	if c.Hint != "" {
		notes = append(notes, c.Hint)
	}
	if c.Suggestion != "" {
		notes = append(notes, words.Suggest(c.Suggestion))
	}
	return notes
}

func (c Coverage) describeDamaged() string {
	if c.DamagedRepos > len(c.Damaged) {
		return strconv.Itoa(c.DamagedRepos) + " repositories: " + api.DescribeDamaged(c.Damaged)
	}
	return api.DescribeDamaged(c.Damaged)
}

func (c Coverage) nameWithheld() string {
	const named = 5
	names := strings.Join(c.Withheld[:min(len(c.Withheld), named)], ", ")
	if len(c.Withheld) > named {
		names += " and others"
	}
	return cmp.Or(names, "some repositories")
}

func (c Coverage) describeWithheld(reason string) string {
	if reason == api.ReasonWithheld {
		return "code of " + c.nameWithheld() + " is withheld from readers until its source vouches for it; the admin's 'spur repo show' says why"
	}
	return "the history of " + c.nameWithheld() + " is left out until it is pushed, since it is new or its branch was rewritten"
}

func (c Coverage) describeNoHistory() string {
	if c.HasNoHistory() {
		return "nothing was searched, since no repository in scope has a history that you can read"
	}
	repos := english.Plural(c.Unsearched(), "repository in scope wasn't searched, since it has", "repositories in scope weren't searched, since they have")
	if c.Unsearched() >= api.MaxCountedHistories {
		repos = "at least " + repos
	}
	return repos + " no history that you can read"
}

func (c Coverage) fill(sentence, reason string) string {
	return strings.NewReplacer(
		"{missing}", strconv.Itoa(c.Shards.Missing),
		"{total}", strconv.Itoa(c.Shards.Total),
		"{damaged}", c.describeDamaged(),
		"{withheld}", c.describeWithheld(reason),
		"{no history}", c.describeNoHistory(),
		"{oversized}", english.Plural(c.Oversized, "file is", "files are"),
		"{cursor}", c.Cursor,
		"{lag}", c.Lag.String(),
		"{stale}", c.Stale.String(),
		"{reason}", reason,
	).Replace(sentence)
}
