package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

const (
	// keptViolations is how many of each rule's are kept, since one fault may spoil a million answers.
	keptViolations = 20
	// episodeGap is the quiet time after which the same trouble counts as a new episode.
	episodeGap = 2 * time.Second
	// printedEpisodes keeps the text to a screen. The JSON has them all.
	printedEpisodes = 5
)

// Report is what Check found. Its times are the client's wall clock, to lay beside a list of faults.
type Report struct {
	Namespace string `json:"namespace"`
	Seed      uint64 `json:"seed"`
	Run       Span   `json:"run"`
	// Checked counts the answered calls by kind, and the locations in their results.
	Checked map[string]int `json:"checked"`
	// Partial counts pages and exports by reason, and Errors counts failed calls by kind and code.
	Partial map[string]*Tally `json:"partial"`
	Errors  map[string]*Tally `json:"errors"`
	// LongestStall is the longest time in which no gateway answered a search.
	LongestStall Span `json:"longest_stall"`
	// SlowestSearch is the longest that one answered page took.
	SlowestSearch Span `json:"slowest_search"`
	// LongestWait runs from a push's acknowledgement to the start of the last request that lacked it.
	LongestWait Span `json:"longest_wait"`
	// Broken counts the violations of each rule. Violations holds the earliest few of each.
	Broken     map[Rule]int `json:"broken"`
	Violations []Violation  `json:"violations"`

	mu       sync.Mutex // guards Broken and Violations while calls are judged
	answered []time.Duration
}

// Span is a stretch of time.
type Span struct {
	From    time.Time `json:"from"`
	Seconds float64   `json:"seconds"`
}

func (s Span) String() string {
	return fmt.Sprintf("%.2fs from %s", s.Seconds, s.From.UTC().Format("15:04:05.000"))
}

func (h *header) span(w window) Span {
	return Span{h.Started.Add(w.Start), (w.End - w.Start).Seconds()}
}

// Tally counts one kind of trouble, and says when it happened.
type Tally struct {
	Count    int    `json:"count"`
	Episodes []Span `json:"episodes"`
	// Example is the first error's text.
	Example string `json:"example,omitempty"`

	windows []window
}

// Violation is one broken promise.
type Violation struct {
	Rule    Rule   `json:"rule"`
	Span    Span   `json:"span"`
	Gateway int    `json:"gateway"`
	Call    string `json:"call"`
	Detail  string `json:"detail"`
}

func newReport(h *history) *Report {
	return &Report{
		Namespace: h.Namespace, Seed: h.Seed, Run: h.span(window{0, h.footer.End}),
		Checked: map[string]int{}, Partial: map[string]*Tally{}, Errors: map[string]*Tally{}, Broken: map[Rule]int{},
	}
}

func (r *Report) add(v Violation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Broken[v.Rule]++
	if r.Broken[v.Rule] <= keptViolations {
		r.Violations = append(r.Violations, v)
	}
}

// tally counts an event. It has one caller.
func (r *Report) tally(h *history, e *event) {
	switch {
	case e.Write != nil:
		r.tallyWrite(e.Write)
	case e.Read != nil:
		r.tallyCall(e.Read.kind(), e.Read.call)
	case e.Search != nil:
		r.tallySearch(h, e.Search)
	case e.Watch != nil:
		r.tallyCall("read of a watch", e.Watch.call)
		if page := e.Watch.Answer; page != nil {
			r.Checked["event of a watch"] += len(page.Events)
		}
	case e.Patches != nil:
		r.tallyCall("call to a history", e.Patches.call)
		if page := e.Patches.Answer; page != nil {
			r.Checked["result in a history"] += len(page.Results)
			r.Checked["withheld history"] += len(page.Withheld)
		}
	}
}

func (r *Report) tallyWrite(w *write) {
	if w.Gone && w.Refusal == nil {
		r.Checked["abandoned "+w.Kind]++
		return
	}
	if w.Receipt != nil && w.Receipt.Pending {
		r.Checked["pending grant"]++
	}
	if w.PushOnly && w.ok() {
		r.Checked["push with a push token"]++
	}
	if w.Parent != 0 && w.ok() {
		r.Checked[w.Kind+" of a ref"]++
	}
	r.tallyCall(w.Kind, w.call)
}

func (r *Report) tallySearch(h *history, s *search) {
	for i, p := range s.Pages {
		if s.Export && i > 0 && p.ok() {
			r.Checked["resumed export"]++
		}
		switch {
		case s.Export:
			r.tallyCall("export", p.call)
		case s.Count:
			r.tallyCall("count", p.call)
		case i == 0:
			r.tallyCall("first page", p.call)
		default:
			r.tallyCall("later page", p.call)
		}
	}
	for _, p := range s.answered() {
		for _, reason := range p.Answer.Reasons {
			count(r.Partial, reason, p.call)
		}
		// A busy machine can use up the load's shorter timeout, but none of its searches needs the longer.
		if p.Answer.Has(contract.ReasonBudget) && s.Request.TimeoutMS >= ampleTimeoutMS {
			count(r.Partial, "budget, with ample time", p.call)
		}
		if p.Answer.Lag.Repos > 0 {
			r.Checked["lag report"]++
		}
		for _, result := range p.Answer.Results {
			r.Checked["location"] += len(result.Locations)
			for _, location := range result.Locations {
				if location.Ref != "" {
					r.Checked["location in a ref"]++
				}
			}
			if s.Query.Root.HasGroups() {
				r.Checked["location in a group"] += len(result.Locations)
			}
		}
		if !s.Export && s.Query.Name() != "" {
			r.Checked["ranked result"] += len(p.Answer.Results)
		}
		if !s.Export {
			r.answered = append(r.answered, p.End)
			r.SlowestSearch.keepLonger(h.span(p.window))
		}
	}
}

func (r *Report) tallyCall(kind string, c call) {
	switch {
	case c.ok():
		r.Checked[kind]++
	case c.Refusal != nil:
		count(r.Errors, kind+": "+c.Refusal.Cause(), c)
	case c.Unsent:
		count(r.Errors, kind+": no connection", c)
	default:
		count(r.Errors, kind+": no answer", c)
	}
}

func count(tallies map[string]*Tally, name string, c call) {
	if tallies[name] == nil {
		tallies[name] = &Tally{Example: c.outcome()}
	}
	tallies[name].Count++
	tallies[name].windows = append(tallies[name].windows, c.window)
}

func (s *Span) keepLonger(other Span) {
	if other.Seconds > s.Seconds {
		*s = other
	}
}

func (r *Report) finish(h *history) {
	slices.SortFunc(r.Violations, func(a, b Violation) int { return a.Span.From.Compare(b.Span.From) })
	for _, tallies := range []map[string]*Tally{r.Partial, r.Errors} {
		for _, tally := range tallies {
			tally.findEpisodes(h)
		}
	}
	r.answered = append(r.answered, h.footer.Start)
	slices.Sort(r.answered)
	for i := 1; i < len(r.answered) && r.answered[i] <= h.footer.Start; i++ {
		r.LongestStall.keepLonger(h.span(window{r.answered[i-1], r.answered[i]}))
	}
	for _, c := range h.commits {
		if next := c.next(); next != nil {
			r.LongestWait.keepLonger(h.span(window{next.known, c.lastCurrent}))
		}
	}
}

func (t *Tally) findEpisodes(h *history) {
	slices.SortFunc(t.windows, func(a, b window) int { return cmp.Compare(a.Start, b.Start) })
	episode := t.windows[0]
	for _, w := range t.windows[1:] {
		if w.Start > episode.End+episodeGap {
			t.Episodes = append(t.Episodes, h.span(episode))
			episode = w
		}
		episode.End = max(episode.End, w.End)
	}
	t.Episodes = append(t.Episodes, h.span(episode))
}

// String returns the report for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "namespace %s, seed %d, %v UTC\nchecked:", r.Namespace, r.Seed, r.Run)
	for _, kind := range slices.Sorted(maps.Keys(r.Checked)) {
		fmt.Fprintf(&text, " %s %d;", kind, r.Checked[kind])
	}
	fmt.Fprintf(&text, "\nlongest search stall: %v\nslowest answered search: %v\nlongest wait from acknowledged to searchable: %v\n",
		r.LongestStall, r.SlowestSearch, r.LongestWait)
	printTallies(&text, "partial answers", r.Partial)
	printTallies(&text, "errors", r.Errors)
	for _, v := range r.Violations {
		fmt.Fprintf(&text, "BROKEN %s, %v, gateway %d: %s\n    %s\n", v.Rule, v.Span, v.Gateway, printable(v.Call), printable(v.Detail))
	}
	if len(r.Broken) == 0 {
		return text.String() + "no broken promise\n"
	}
	return text.String() + fmt.Sprintf("violations by rule: %v\n", r.Broken)
}

func printTallies(text *strings.Builder, title string, tallies map[string]*Tally) {
	fmt.Fprintf(text, "%s:\n", title)
	for _, name := range slices.Sorted(maps.Keys(tallies)) {
		tally := tallies[name]
		longest := slices.SortedFunc(slices.Values(tally.Episodes), func(a, b Span) int { return cmp.Compare(b.Seconds, a.Seconds) })
		fmt.Fprintf(text, "  %-28s %6d in %d episodes, longest %v\n", printable(name), tally.Count, len(longest), longest[:min(len(longest), printedEpisodes)])
	}
}

func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}
