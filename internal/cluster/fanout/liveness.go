package fanout

import (
	"time"

	"github.com/spur-search/spur/internal/rpc/mux"
)

const (
	// silenceTick is the step in which a peer's silence is counted.
	silenceTick = 50 * time.Millisecond
	// suspicion is how long a peer that failed stays suspect.
	suspicion = time.Second
	// No shorter silence than leastSilence makes a peer missing. It fits a search of the default timeout.
	leastSilence = 500 * time.Millisecond
	// A request gives a peer up before its deadline after a quarter of its time, within these bounds. A shorter
	// silence may only be a busy machine or a slow network, and a longer one may outlast a ping.
	minGiveUpAfter, maxGiveUpAfter = time.Second, pingTimeout / 2
	// catalogsWordBy is when the catalog has called a silent process down, even after an election, if it ever will.
	catalogsWordBy = 10 * time.Second
	// A finding that is in use is renewed after renewAfter. One that isn't is forgotten after findingLasts.
	renewAfter, findingLasts = suspicion, pingTimeout
)

// state orders a shard's replicas: the one with the least is asked first. A peer is asked in every state if no other has answered.
type state int

const (
	healthy state = iota
	// suspect has lately failed a call, or left one unanswered.
	suspect
	// silent has been pinged because a call was late, and has said nothing since.
	silent
	// ignoring has been silent for silentHedge.
	ignoring
	// cutOff has no link from this gateway.
	cutOff
	// behind is one replica's state, and never a peer's own. See lag.
	behind
	// down is what the catalog calls a peer that it doesn't hear.
	down
)

// isLost reports whether the catalog hears the peer, and this gateway doesn't.
func (s state) isLost() bool { return s == ignoring || s == cutOff }

// ruling is what a request does about a peer.
type ruling int

const (
	// ask it directly, and count on its answer.
	ask ruling = iota
	// detour through another gateway, which reaches it or is being asked whether it does.
	detour
	// late may yet answer, but a request had better not count on that.
	late
	// missing is gone, and so are the shards that no other replica serves.
	missing
)

// terms are what one request accepts as proof that a peer is gone. The zero value is for a request whose time is up.
type terms struct {
	// proof is how long the peer must have ignored a ping, if that is over leastSilence.
	proof    time.Duration
	patience Patience
	// isAlone says that there is no other gateway to ask.
	isAlone bool
}

// judgement is all that a request may know of a peer's liveness. The zero value is a healthy peer's.
type judgement struct {
	ruling ruling
	state  state
	// via is the gateway for a detour, or nil while none has been found.
	via mux.Caller
}

// finding is what the other gateways have said in an inquiry.
type finding int

const (
	noFinding finding = iota
	reachedByAnother
	reachedByNone
)

// liveness is the one record of whether a peer is alive, and judge the one rule that reads it. It does no I/O, and reads no clock.
// Its events are the peer's answers and failures, the course of pings and inquiries, the state of its link, and the catalog's word.
//
// A peer is missing only if all of these hold:
//
//  1. It has ignored this gateway's own ping, for as long as the request's terms ask. A ping asks for nothing, so a peer with a long
//     query answers it. The silence is counted in ticks, which leaves out a time in which the gateway itself was paused or starved.
//     Nor does a tick count if the gateway hears no other peer either, unless the catalog calls this one down.
//  2. Somebody else agrees: the catalog, or else all other gateways in an inquiry. The catalog's word is never enough
//     by itself, since it may be the catalog that is cut off.
//  3. In an upheaval, that somebody is the catalog. As a zone goes or returns, the survivors' load leaps, and gateways call them by
//     ways that have long been idle. Many then stall, for all gateways alike. The catalog has until catalogsWordBy.
//
// A ping that fails ends the silence, or a peer that has been restarted would never be asked first again. The
// silence of a peer that is down goes on from one ping to the next, since the catalog will say when it is back.
type liveness struct {
	isDown, isUnlinked bool
	// isSilent says that nothing has been heard since the ping that is under way began.
	isPinged, isSilent bool
	// inUpheaval is as of the last tick.
	inUpheaval bool
	// isInquiring says that an inquiry is under way, and hasServedSince that its finding will be void.
	isInquiring, hasServedSince bool

	// These are readings of clock: when it last said anything, and until when its last failure counts.
	heard, suspectUntil time.Duration
	// quietSince is when its silence began, from which the next ping is due. Unlike heard, it moves when a ping fails.
	quietSince time.Duration
	// ignoredSince is the first tick since its last sign of life, or zero. It outlasts pings that fail.
	ignoredSince time.Duration
	// unheard is silence with the ticks in which this gateway heard nobody else. It is a reason to look for another way, and no evidence.
	silence, unheard time.Duration

	found   finding
	via     mux.Caller
	foundAt time.Duration
}

func (l *liveness) judge(now time.Duration, by terms) judgement {
	j := judgement{state: l.stateAt(now)}
	found := l.findingAt(now)
	othersAgree := l.isDown || by.isAlone || found == reachedByNone
	awaitsCatalog := l.inUpheaval && !l.isDown && now-l.ignoredSince < catalogsWordBy
	proof := by.proof
	if l.isDown {
		proof = min(proof, minGiveUpAfter)
	}
	switch {
	case l.hasIgnored(max(proof, leastSilence), by) && othersAgree && !awaitsCatalog:
		j.ruling = missing
	case j.state.isLost() && found == reachedByAnother:
		j.ruling, j.via = detour, l.via
	case j.state == cutOff && !othersAgree:
		j.ruling = detour
	case j.state >= cutOff || l.hasIgnored(silentHedge, by):
		j.ruling = late
	}
	return j
}

// hasIgnored reports whether the peer has ignored a ping for some time, and for longer than the way to it may take.
func (l *liveness) hasIgnored(atLeast time.Duration, by terms) bool {
	return l.silence >= max(atLeast, time.Duration(by.patience))
}

func (l *liveness) stateAt(now time.Duration) state {
	switch {
	case l.isDown:
		return down
	case l.isUnlinked:
		return cutOff
	case l.unheard >= silentHedge:
		return ignoring
	case l.isSilent:
		return silent
	case now < l.suspectUntil:
		return suspect
	}
	return healthy
}

func (l *liveness) findingAt(now time.Duration) finding {
	if now-l.foundAt > findingLasts {
		return noFinding
	}
	return l.found
}

// serve takes the answer to a call that went directly.
func (l *liveness) serve(now time.Duration) {
	l.found, l.via, l.hasServedSince = noFinding, nil, true
	l.hear(now)
}

func (l *liveness) hear(now time.Duration) {
	l.heard, l.ignoredSince = now, 0
	l.endSilence(now)
}

func (l *liveness) endSilence(now time.Duration) {
	l.quietSince, l.silence, l.unheard, l.isSilent = now, 0, 0, false
}

func (l *liveness) fail(now time.Duration) { l.suspectUntil = now + suspicion }

// link takes the state of this gateway's link to the peer. One that returns is a sign of life, though no answer.
func (l *liveness) link(isCutOff bool, now time.Duration) {
	if l.isUnlinked && !isCutOff && l.ignoredSince != 0 {
		l.ignoredSince = now
	}
	l.isUnlinked = isCutOff
}

// list takes the catalog's word.
func (l *liveness) list(isDown bool, now time.Duration) {
	if l.isDown && !isDown {
		l.ignoredSince = 0
		l.endSilence(now)
	}
	l.isDown = isDown
}

// beginPing reports whether a ping is to be sent. There is one at a time.
func (l *liveness) beginPing() bool {
	if l.isPinged {
		return false
	}
	l.isPinged, l.isSilent = true, true
	return true
}

// conditions are what a gateway sees of all its other peers at a tick.
type conditions struct{ hearsOthers, inUpheaval bool }

// tick is called every silenceTick while a ping is unanswered.
func (l *liveness) tick(around conditions, now time.Duration) {
	if !l.isDown && !l.isSilent {
		return
	}
	l.inUpheaval = around.inUpheaval
	l.unheard += silenceTick
	if l.isDown || around.hearsOthers {
		l.silence += silenceTick
	}
	if l.ignoredSince == 0 {
		l.ignoredSince = now
	}
}

func (l *liveness) endPing(answered bool, now time.Duration) {
	l.isPinged = false
	switch {
	case answered:
		l.hear(now)
	case !l.isDown:
		l.endSilence(now)
	}
}

// beginInquiry reports whether the other gateways are to be asked about the peer. There is one inquiry at a time.
func (l *liveness) beginInquiry(now time.Duration) bool {
	isFresh := l.findingAt(now) != noFinding && now-l.foundAt < renewAfter
	if l.isInquiring || isFresh || !l.stateAt(now).isLost() {
		return false
	}
	l.isInquiring, l.hasServedSince = true, false
	return true
}

// endInquiry takes a finding, and the gateway that reaches the peer if there is one.
func (l *liveness) endInquiry(found finding, via mux.Caller, now time.Duration) {
	l.isInquiring = false
	if !l.hasServedSince {
		l.found, l.via, l.foundAt = found, via, now
	}
}

// failDetour takes the failure of a call through another gateway.
func (l *liveness) failDetour(via mux.Caller) {
	if l.via == via {
		l.found, l.via = noFinding, nil
	}
}
