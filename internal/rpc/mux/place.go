package mux

import "context"

// place is a call's context, with where the call stands among the others of its link.
type place struct {
	context.Context
	caller *caller
	// round is that of the line which runs it.
	round int
	// The caller's lock guards group.
	group *group
}

type placeKey struct{}

// Value implements context.Context.
func (p *place) Value(key any) any {
	if key == (placeKey{}) {
		return p
	}
	return p.Context.Value(key)
}

// StandAside is for a handler that finds that its call will take long. The calls in line behind it
// then begin, and the answers to those that came with it no longer wait for its own. It does nothing for any other context.
func StandAside(ctx context.Context) {
	own, ok := ctx.Value(placeKey{}).(*place)
	if !ok {
		return
	}
	c := own.caller
	c.line.passOn(own.round)
	c.mu.Lock()
	left := own.group
	left.running--
	own.group = &group{running: 1}
	wasLast := left.running == 0
	c.mu.Unlock()
	if wasLast {
		c.link.release()
	}
}
