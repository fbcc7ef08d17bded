package scan

import (
	"bytes"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/search/match"
)

// account is where the work of verifying goes. Whoever asks for that work names one: an audit its own, which
// charges, and all others the request's uncharged one, which spends.
type account struct {
	query   *compiled
	meter   *meter.Meter
	charges bool
	// limit is the request's charge past which one that charges stops it.
	limit time.Duration
	// matchers are by term. An audit is charged for the states of a DFA that it builds, so other work must not build them first.
	matchers []*match.Matcher
	// inText is yieldInText, bound once.
	inText func() error
}

func (a *account) open(q *compiled, m *meter.Meter, charges bool) {
	*a = account{query: q, meter: m, charges: charges, inText: a.yieldInText}
}

// matcher returns a term's.
func (a *account) matcher(term int) *match.Matcher {
	shared := a.query.Matcher(term)
	if !a.charges {
		return shared
	}
	if a.matchers == nil {
		a.matchers = make([]*match.Matcher, len(a.query.Terms))
	}
	if a.matchers[term] == nil {
		a.matchers[term] = shared.Anew()
	}
	return a.matchers[term]
}

// count adds so many things of one price to a counter of the request's work, or else spends as much.
func (a *account) count(counter *uint64, things int, price time.Duration) {
	if !a.charges {
		a.meter.Spend(things * int(price))
		return
	}
	*counter += uint64(things)
	if a.meter.Charged() > a.limit {
		a.meter.Stop(meter.ErrBudget)
	}
	a.meter.Tick(time.Duration(things) * price)
}

// countTest counts the query's evaluation on a location.
func (a *account) countTest() { a.count(&a.meter.Work().Tests, len(a.query.Terms), cost.Test) }

// countSteps counts a matcher's steps on a path or a text.
func (a *account) countSteps(steps int) { a.count(&a.meter.Work().MatchSteps, steps, cost.MatchStep) }

// countVerified counts a text that was read to find out whether or how a file matches.
func (a *account) countVerified(text []byte) {
	a.count(&a.meter.Work().VerifiedBytes, len(text), cost.TextByte)
}

// matches runs a matcher over a text. It finds nothing if the request must stop.
func (a *account) matches(m *match.Matcher, text []byte) bool {
	found, steps, err := m.MatchYield(text, a.inText)
	a.countSteps(steps)
	return found && err == nil
}

// matchesPatch is matches for a part of a patch. The matcher sees neither headers nor signs.
func (a *account) matchesPatch(m *match.Matcher, text []byte) bool {
	for line := range bytes.Lines(text) {
		if changed, isChosen := a.query.Signs.Text(line); isChosen && a.matches(m, changed) {
			return true
		}
	}
	return false
}

// yieldInText is called by matchers inside a huge text.
func (a *account) yieldInText() error {
	a.countSteps(match.StepsPerYield)
	return a.meter.Err()
}

// oneOffWork is the part of its charges that further files may not repeat.
func (a *account) oneOffWork() (work time.Duration) {
	for _, m := range a.matchers {
		if m != nil {
			work += time.Duration(m.OneOffSteps()) * cost.MatchStep
		}
	}
	return work
}
