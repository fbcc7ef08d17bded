// Package match finds a pattern's matches in text, and turns them into lines.
//
// Its matches are exactly those of Go's regexp.FindAllIndex, on each line alone or on the
// whole text. A literal is found by a vector search. For a regex, the same search jumps to
// the lines that hold a required substring, and lazy DFAs of bounded size do the rest.
package match

import (
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/text"
)

// maxIdle bounds the DFAs that a Matcher keeps in each direction. Further goroutines
// build their own and drop them.
const maxIdle = 16

// Matcher matches one pattern. It is safe for concurrent use.
type Matcher struct {
	pattern *query.Pattern
	// needles, if any, occur in every line that matches, or in the text if it is Multiline.
	needles *needles
	// literal means that there is one needle, and its finds are the matches.
	literal bool

	// group is nil unless the matcher is kept between requests. baseMemory is that of each of its DFAs.
	group      *Group
	baseMemory int

	*programs
	forward, backward idleDFAs
}

// programs are compiled on first use, since most shards hold no candidate for most regexes.
type programs struct {
	forwardOnce, backwardOnce sync.Once
	forwardProg, backwardProg *program
	alphabet                  *alphabet
}

// idleDFAs holds those of one direction. A sync.Pool would cost more to set up than
// most queries spend here, and would build a DFA again on each core that a query moves to.
type idleDFAs [maxIdle]atomic.Pointer[dfa]

// Compile prepares a pattern. It is cheap, as the DFAs are built while they are used.
func Compile(p *query.Pattern) *Matcher {
	if needle := literalNeedle(p.Regexp); needle != nil {
		return &Matcher{pattern: p, needles: needle, literal: true, baseMemory: baseMemory, programs: new(programs)}
	}
	return &Matcher{pattern: p, needles: requiredNeedles(planner.For(p)), baseMemory: baseMemory, programs: new(programs)}
}

// Anew returns a Matcher for the same pattern that has built no DFA. So its steps depend only on the texts that it is given.
func (m *Matcher) Anew() *Matcher {
	return &Matcher{pattern: m.pattern, needles: m.needles, literal: m.literal, baseMemory: m.baseMemory, programs: m.programs}
}

// OneOffSteps returns the steps so far that further text may not repeat: those that built a DFA whose states will come to an end.
// The Matcher must not be in use.
func (m *Matcher) OneOffSteps() (steps int) {
	for i := range m.forward {
		if d := m.forward[i].Load(); d != nil && d.seemsFinite() {
			steps += d.building
		}
	}
	return steps
}

// Match reports whether the pattern matches a run of whole lines of decoded text, or
// for a Multiline pattern, the whole text.
func (m *Matcher) Match(text []byte) bool {
	matched, _, _ := m.MatchYield(text, nil)
	return matched
}

// MatchYield is Match for a text that may be huge, or a pattern that may be slow. It calls
// yield after every StepsPerYield steps, and stops with its error. It returns the steps since the last call.
func (m *Matcher) MatchYield(text []byte, yield func() error) (matched bool, steps int, err error) {
	work := meter{yield: yield}
	var s scan
	s.begin(m, text, &work)
	matched = s.any(&work)
	s.release()
	return matched && work.err == nil, work.spent, work.err
}

// Each is MatchYield that visits the matches in order, until visit returns false.
func (m *Matcher) Each(text []byte, yield func() error, visit func(start, end int) bool) (steps int, err error) {
	work := meter{yield: yield}
	var s scan
	s.begin(m, text, &work)
	for s.next(&work) && work.charge(s.end-s.start) {
		if !visit(s.start, s.end) {
			break
		}
	}
	s.release()
	return work.spent, work.err
}

// MatchPath reports whether the pattern matches a path, which need not be UTF-8.
func (m *Matcher) MatchPath(path []byte) bool {
	matched, _ := m.MatchPathSteps(path)
	return matched
}

// MatchPathSteps is MatchPath that also returns the steps that it took.
func (m *Matcher) MatchPathSteps(path []byte) (matched bool, steps int) {
	if !utf8.Valid(path) {
		path = text.Repair(path)
	}
	matched, steps, _ = m.MatchYield(path, nil)
	return matched, steps
}

func (m *Matcher) takeForward() *dfa {
	m.forwardOnce.Do(func() {
		m.forwardProg = compileProgram(m.pattern.Regexp, false)
		m.alphabet = newAlphabet(m.forwardProg.Prog, m.pattern.Multiline)
	})
	return m.forward.take(m.forwardProg, m.alphabet, m.baseMemory)
}

// takeBackward must follow takeForward, whose alphabet it shares.
func (m *Matcher) takeBackward() *dfa {
	m.backwardOnce.Do(func() { m.backwardProg = compileProgram(m.pattern.Regexp, true) })
	return m.backward.take(m.backwardProg, m.alphabet, m.baseMemory)
}

func (idle *idleDFAs) take(prog *program, alphabet *alphabet, base int) *dfa {
	for i := range idle {
		if d := idle[i].Load(); d != nil && idle[i].CompareAndSwap(d, nil) {
			return d
		}
	}
	return newDFA(prog, alphabet, base)
}

func (idle *idleDFAs) giveBack(d *dfa) {
	for i := 0; d != nil && i < len(idle); i++ {
		if idle[i].CompareAndSwap(nil, d) {
			return
		}
	}
}
