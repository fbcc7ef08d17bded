package match

import (
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// A table entry is the offset of the next state's row, with flags. 0 means not yet computed.
const (
	// entrySpecial goes with either other flag, so the fast loop tests only int32(entry) > 0.
	entrySpecial = 1 << 31
	// entryMatch means that a match ends just before the character that was read.
	entryMatch = 1 << 30
	// entryDead means that reading on can find nothing more.
	entryDead = 1 << 29
	entryRow  = entryDead - 1
)

const (
	// A DFA may use baseMemory, and memoryPerInst for each instruction. That holds every
	// state of an ordinary regex or a long alternation. One with exponentially many states,
	// such as a.{20}b, forgets them all when it is full, and runs at the speed of an NFA.
	baseMemory    = 512 << 10
	memoryPerInst = 256
	// stateOverhead is what a state is taken to need, besides its row and its instructions.
	stateOverhead = 65
	// visitWork is the cost of following one instruction, in the meter's units.
	visitWork = 8
	// transitionWork is what computing a transition takes besides: finding its state in the set, or adding it.
	transitionWork = 64
)

// dfa is built lazily, as text needs it. It serves one goroutine at a time.
//
// A state is a header, then the instructions that the NFA's threads wait at, best
// first. Their assertions are followed only once the next character is known. When a
// thread matches, the worse ones are dropped, which gives Go's leftmost-first match.
type dfa struct {
	prog     *program
	alphabet *alphabet
	table    []uint32
	// State n has its row at n*len(alphabet.examples). The first row is unused.
	states stateSet
	starts [contextCount]uint32
	// memory is what it holds, of mostMemory. counted is what its Group knows of.
	memory, mostMemory, counted int
	// building is the steps that its states have taken, and wasFull says that it has had to forget them.
	building int
	wasFull  bool

	// Scratch space for one transition. visited[pc] == generation marks an instruction.
	visited    []uint64
	generation uint64
	stack      []uint32
	next       []uint32
}

// A state's header is its context, with searching if a match may still start later.
const searching = 0x80

func newDFA(prog *program, alphabet *alphabet, base int) *dfa {
	const likelyStates = 24
	d := &dfa{
		prog: prog, alphabet: alphabet, mostMemory: base + memoryPerInst*len(prog.Inst), visited: make([]uint64, len(prog.Inst)),
		table:  make([]uint32, 0, likelyStates*len(alphabet.examples)),
		states: newStateSet(likelyStates), stack: make([]uint32, 0, 16), next: make([]uint32, 0, 16),
	}
	d.forget()
	return d
}

func (d *dfa) forget() {
	d.table = append(d.table[:0], make([]uint32, len(d.alphabet.examples))...)
	d.states.reset()
	d.starts, d.memory = [contextCount]uint32{}, 0
}

// peakMemory is what it keeps, since forgetting frees none of its tables.
func (d *dfa) peakMemory() int {
	if d.wasFull {
		return d.mostMemory
	}
	return d.memory
}

// seemsFinite reports whether it holds all its states, and has about as many as a long alternation would.
func (d *dfa) seemsFinite() bool {
	const statesPerInst = 4
	return !d.wasFull && d.states.count() < statesPerInst*len(d.prog.Inst)
}

// intern returns a state's row.
func (d *dfa) intern(state []uint32) uint32 {
	number, isNew := d.states.add(state)
	width := len(d.alphabet.examples)
	if isNew {
		d.table = append(d.table, make([]uint32, width)...)
		d.memory += 4*(width+len(state)-1) + stateOverhead
	}
	return number * uint32(width)
}

// start returns the first state, given the column of the character that is behind it.
func (d *dfa) start(behind uint32) uint32 {
	ctx := d.prog.contextAfter(d.alphabet.examples[behind])
	if d.starts[ctx] == 0 {
		state := []uint32{uint32(ctx) | searching}
		if d.prog.backward {
			state = []uint32{uint32(ctx), uint32(d.prog.Start)}
		}
		d.starts[ctx] = d.intern(state)
	}
	return d.starts[ctx]
}

// step returns the entry for a state and a column. It makes every other row invalid.
func (d *dfa) step(row, column uint32, work *meter) uint32 {
	if entry := d.table[row+column]; entry != 0 {
		return entry
	}
	return d.compute(row, column, work)
}

func (d *dfa) compute(row, column uint32, work *meter) uint32 {
	state := d.states.at(row / uint32(len(d.alphabet.examples)))
	if d.memory > d.mostMemory {
		state = slices.Clone(state)
		d.forget()
		d.wasFull = true
		row = d.intern(state)
	}
	r := d.alphabet.examples[column]
	d.next = append(d.next[:0], uint32(d.prog.contextAfter(r)))
	var entry uint32
	before := work.spent
	work.spent += transitionWork
	matched := d.advance(state, r, work)
	d.building += work.spent - before
	if matched {
		entry = entrySpecial | entryMatch
	} else {
		d.next[0] |= state[0] & searching
	}
	if len(d.next) == 1 && d.next[0]&searching == 0 {
		entry |= entrySpecial | entryDead
	} else {
		entry |= d.intern(d.next)
	}
	d.table[row+column] = entry
	if !work.charge(0) {
		return entrySpecial | entryDead
	}
	return entry
}

// advance appends to d.next the threads that survive r, which is -1 at an end. It reports
// whether a thread matched before r.
func (d *dfa) advance(state []uint32, r rune, work *meter) (matched bool) {
	d.generation++
	var holds syntax.EmptyOp
	if d.prog.asserts {
		behind := contextExamples[state[0]&^searching]
		holds = syntax.EmptyOpContext(behind, r)
		if d.prog.hasEdges {
			holds |= edgesAt(behind, r)
		}
	}
	// The best thread is on top.
	stack := d.stack[:0]
	if state[0]&searching != 0 {
		stack = append(stack, uint32(d.prog.Start))
	}
	for i := len(state) - 1; i > 0; i-- {
		stack = append(stack, state[i])
	}
	next, visited, generation, visits := d.next, d.visited, d.generation, 0
	for len(stack) > 0 {
		pc := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if visited[pc] == generation {
			continue
		}
		visited[pc] = generation
		visits++
		inst := &d.prog.Inst[pc]
		if inst.Op >= syntax.InstRune && uint32(r) < utf8.RuneSelf {
			// Whether the thread survives can't be predicted, so this counts instead of branching.
			next = append(next, inst.Out)
			next = next[:len(next)-1+d.prog.takesASCII[pc].count(r)]
			continue
		}
		switch inst.Op {
		case syntax.InstFail:
		case syntax.InstMatch:
			matched = true
			if !d.prog.backward {
				stack = stack[:0]
			}
		case syntax.InstAlt, syntax.InstAltMatch:
			stack = append(stack, inst.Arg, inst.Out)
		case syntax.InstNop, syntax.InstCapture:
			stack = append(stack, inst.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(inst.Arg)&^holds == 0 {
				stack = append(stack, inst.Out)
			}
		default:
			if r >= 0 && accepts(inst, r) {
				next = append(next, inst.Out)
			}
		}
	}
	work.spent += visits * visitWork
	d.next, d.stack = next, stack
	return matched
}

// matchEnd returns where the leftmost-first match in text[from:] ends, or -1. If any
// match will do, it returns the first place where one ends.
func (d *dfa) matchEnd(text []byte, from int, anyMatch bool, work *meter) int {
	behind, _ := d.alphabet.last(text[:from])
	row, end := d.start(behind), -1
	for at := from; ; {
		var skipped int
		row, skipped = d.skip(row, text[at:min(len(text), at+yieldEvery)])
		at += skipped
		column, width := d.alphabet.first(text[at:])
		entry := d.step(row, column, work)
		if entry&entryMatch != 0 {
			end = at
		}
		if !work.charge(skipped+visitWork) || entry&entryDead != 0 || width == 0 || anyMatch && end >= 0 {
			return end
		}
		row, at = entry&entryRow, at+width
	}
}

// matchStart returns the start of the longest match in text[from:] that ends at end.
// There must be one.
func (d *dfa) matchStart(text []byte, from, end int, work *meter) int {
	behind, _ := d.alphabet.first(text[end:])
	row, start := d.start(behind), end
	for at := end; ; {
		var skipped int
		row, skipped = d.skipBack(row, text[max(from, at-yieldEvery):at])
		at -= skipped
		column, width := d.alphabet.last(text[:at])
		entry := d.step(row, column, work)
		if entry&entryMatch != 0 {
			start = at
		}
		if !work.charge(skipped+2) || entry&entryDead != 0 || at <= from {
			return start
		}
		row, at = entry&entryRow, at-width
	}
}
