package mux

import (
	"errors"
	"sync/atomic"
	"time"
)

const (
	beat        = time.Second
	silentBeats = 5
	// A peer that runs speaks every other beat, so two of this end's may just pass in silence, but not doubtfulBeats.
	doubtfulBeats = 3
)

var errSilent = errors.New("the peer has gone silent")

// pulse finds a cut link or a paused peer, neither of which closes the connection.
//
// While an end is engaged, it sends something at least every other beat, and closes the link after silentBeats
// in which it has received nothing. It counts its own beats and not elapsed time, so a process that was paused
// doesn't conclude that its peer is dead. An end that isn't engaged has no timer and sends nothing, since a wide
// cluster has thousands of links, most of them idle. TCP's own keep-alive ends such a link if its peer is gone.
//
// An end is engaged while it has a call open. A cancelled call gets no answer, so both are also engaged while the client
// has had the last word. Otherwise a client whose calls all gave up within a few beats would keep a dead link for ever.
type pulse struct {
	// engaged is told whether this end has had the last word.
	engaged func(spokeLast bool) bool
	// heard and spoke are for the time since the last beat.
	heard, spoke, spokeLast atomic.Bool
	// beating says that a timer will call onBeat.
	beating atomic.Bool
	// isDoubtful says that doubtfulBeats have passed in silence.
	isDoubtful atomic.Bool
}

func (l *link) noteHeard() {
	l.heard.Store(true)
	l.isDoubtful.Store(false)
	l.spokeLast.Store(false)
	l.startBeats()
}

func (l *link) noteSpoke() {
	l.spoke.Store(true)
	l.spokeLast.Store(true)
	l.startBeats()
}

func (l *link) startBeats() {
	wasBeating := l.beating.Swap(true)
	if !wasBeating {
		l.beatLater(0)
	}
}

func (l *link) beatLater(silent int) { time.AfterFunc(beat, func() { l.onBeat(silent) }) }

func (l *link) isEngaged() bool {
	l.mu.Lock()
	flushing := l.flushing
	l.mu.Unlock()
	return flushing || l.engaged(l.spokeLast.Load())
}

// onBeat takes the number of silent beats before this one.
func (l *link) onBeat(silent int) {
	select {
	case <-l.closed:
		return
	default:
	}
	heard, spoke := l.heard.Swap(false), l.spoke.Swap(false)
	if !l.isEngaged() {
		l.isDoubtful.Store(false)
		l.beating.Store(false)
		if l.isEngaged() { // A frame has passed meanwhile, and found the link still beating.
			l.startBeats()
		}
		return
	}
	silent++
	if heard {
		silent = 0
	}
	l.isDoubtful.Store(silent >= doubtfulBeats && !l.heard.Load())
	if silent >= silentBeats {
		l.close(errSilent)
		return
	}
	if !spoke {
		l.post(outgoing{kind: kindAlive})
	}
	l.beatLater(silent)
}
