package match

// yieldEvery is the work between calls of a yield function, in units of about one byte
// scanned by the DFA. It comes to a quarter of a millisecond.
const yieldEvery = 128 << 10

// StepsPerYield tells a caller how much was done between two calls of its yield function.
const StepsPerYield = yieldEvery

// meter lets a caller pause or stop a long search. Once it has an error, every search
// under it returns "no match" at once, and the caller must report err instead.
type meter struct {
	yield func() error
	spent int
	err   error
}

// charge records work, and reports whether to go on.
func (m *meter) charge(work int) bool {
	m.spent += work
	if m.spent >= yieldEvery {
		m.pause()
	}
	return m.err == nil
}

func (m *meter) pause() {
	m.spent = 0
	if m.yield != nil && m.err == nil {
		m.err = m.yield()
	}
}
