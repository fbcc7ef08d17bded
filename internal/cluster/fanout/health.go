package fanout

import "time"

const (
	// silenceTick is the step in which a peer's silence is counted.
	silenceTick = 50 * time.Millisecond
	// suspicion is how long a peer that failed stays suspect.
	suspicion = time.Second
	// A peer's latency is a moving average over about latencyWindow brief calls.
	latencyWindow = 16
)

// state is what a gateway makes of a peer. Of a shard's replicas, the one with the least state is asked first.
type state int

const (
	healthy state = iota
	// suspect has lately failed a call, or left one unanswered.
	suspect
	// silent has been pinged because a call was late, and has said nothing since.
	silent
	// cutOff is up, but this gateway has no link to it. That is its caller's state, and never a health's. See ways.
	cutOff
	// behind is one replica's state, and never a peer's own. See lag.
	behind
	// down is what the catalog calls a peer that it doesn't hear.
	down
)

// health is a peer's state, as a function of what a gateway has seen of it. It does no I/O, and reads no clock.
//
//	healthy          --fail--------> suspect   until suspicion has passed
//	healthy, suspect --beginPing---> silent
//	silent           --hear--------> healthy, or suspect if it has failed lately
//	silent           --endPing-----> likewise, even if the ping failed
//	any              --list(down)--> down      until the catalog takes that back
//
// A state only orders a shard's replicas. A peer is asked in every state if no other has answered, since it
// may be the catalog that is cut off. What lets a request stop waiting, and call a shard missing, is silence: the time
// for which the peer has ignored this gateway's own ping. A ping asks for nothing, so a peer with a long query answers it.
//
// Silence is counted in ticks and not read from a clock, so that it leaves out a time in which the
// gateway itself was paused or starved. Nor does a tick count if the gateway hears no other peer either, unless
// the catalog agrees that this one is down.
//
// A ping that fails ends the state silent, or a peer that has been restarted would never be asked first again. The
// silence of a peer that is down goes on from one ping to the next, since the catalog will say when it is back. So does a
// silence that some request is waiting out, which would otherwise have to begin its wait again.
type health struct {
	state state
	// These are readings of clock: when it last said anything, and until when its last failure counts.
	heard, suspectUntil time.Duration
	// quietSince is when its silence began, from which the next ping is due. Unlike heard, it moves when a ping fails.
	quietSince time.Duration
	pinging    bool
	// unheard is silence with the ticks in which this gateway heard nobody else. It is a reason to look for another way, and no evidence.
	silence, unheard time.Duration
	// served counts its answers, other than to pings.
	served int64
	// latency is how long its brief calls have lately taken, or zero before the first.
	latency time.Duration
}

func (h *health) stateAt(now time.Duration) state {
	if h.state == suspect && now >= h.suspectUntil {
		return healthy
	}
	return h.state
}

// hear takes any sign of life.
func (h *health) hear(now time.Duration) {
	h.heard = now
	h.endSilence(now)
}

func (h *health) endSilence(now time.Duration) {
	h.quietSince, h.silence, h.unheard = now, 0, 0
	if h.state == silent {
		h.state = suspect
		h.state = h.stateAt(now)
	}
}

// serve takes the answer to a call.
func (h *health) serve(now time.Duration) {
	h.served++
	h.hear(now)
}

func (h *health) fail(now time.Duration) {
	h.suspectUntil = now + suspicion
	h.state = max(h.state, suspect)
}

// beginPing reports whether a ping is to be sent. There is one at a time.
func (h *health) beginPing() bool {
	if h.pinging {
		return false
	}
	h.pinging = true
	h.state = max(h.state, silent)
	return true
}

// tick is called every silenceTick while a ping is unanswered.
func (h *health) tick(hearsOthers bool) {
	if h.state == down || h.state == silent && hearsOthers {
		h.silence += silenceTick
	}
	if h.state == silent {
		h.unheard += silenceTick
	}
}

func (h *health) endPing(answered bool, now time.Duration) {
	h.pinging = false
	switch {
	case answered:
		h.hear(now)
	case h.state != down:
		h.endSilence(now)
	}
}

// list takes the catalog's word.
func (h *health) list(isDown bool, now time.Duration) {
	switch {
	case isDown:
		h.state = down
	case h.state == down:
		h.state = silent
		h.endSilence(now)
	}
}

// time adds a brief call's time to the average.
func (h *health) time(took time.Duration) {
	if h.latency == 0 {
		h.latency = took
	}
	h.latency += (took - h.latency) / latencyWindow
}
