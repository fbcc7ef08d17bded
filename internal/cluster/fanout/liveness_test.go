package fanout

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/fanout/fanouttest"
)

// played is a liveness with a clock, which takes events by name.
type played struct {
	liveness
	now time.Duration
}

var otherGateway = fanouttest.Caller(nil)

var events = map[string]func(*played){
	"second":       func(p *played) { p.now += time.Second },
	"fail":         func(p *played) { p.fail(p.now) },
	"serve":        func(p *played) { p.serve(p.now) },
	"ping":         func(p *played) { p.beginPing() },
	"pong":         func(p *played) { p.endPing(true, p.now) },
	"ping-fails":   func(p *played) { p.endPing(false, p.now) },
	"tick":         func(p *played) { p.tick(conditions{hearsOthers: true}, p.now) },
	"deaf-tick":    func(p *played) { p.tick(conditions{}, p.now) },
	"shaken-tick":  func(p *played) { p.tick(conditions{hearsOthers: true, inUpheaval: true}, p.now) },
	"down":         func(p *played) { p.list(true, p.now) },
	"up":           func(p *played) { p.list(false, p.now) },
	"unlink":       func(p *played) { p.link(true, p.now) },
	"link":         func(p *played) { p.link(false, p.now) },
	"inquire":      func(p *played) { p.beginInquiry(p.now) },
	"reached":      func(p *played) { p.endInquiry(reachedByAnother, otherGateway, p.now) },
	"unreached":    func(p *played) { p.endInquiry(reachedByNone, nil, p.now) },
	"detour-fails": func(p *played) { p.failDetour(otherGateway) },
}

func play(story string) *played {
	p := &played{now: time.Minute}
	for event := range strings.FieldsSeq(story) {
		events[event](p)
	}
	return p
}

func TestLivenessFollowsItsEvents(t *testing.T) {
	for story, want := range map[string]struct {
		state state
		ticks int
	}{
		"fail":                                      {suspect, 0},
		"fail serve":                                {suspect, 0},
		"fail second":                               {healthy, 0},
		"ping tick tick":                            {silent, 2},
		"ping tick deaf-tick":                       {silent, 1},
		"ping tick fail second":                     {silent, 1},
		"ping tick serve tick":                      {healthy, 0},
		"ping tick serve ping":                      {healthy, 0},
		"ping tick pong ping":                       {silent, 0},
		"ping tick ping-fails":                      {healthy, 0},
		"fail ping pong":                            {suspect, 0},
		"down fail serve second":                    {down, 0},
		"ping tick down deaf-tick":                  {down, 2},
		"down ping tick ping-fails ping tick":       {down, 2},
		"down ping tick pong":                       {down, 0},
		"down ping tick up tick":                    {healthy, 0},
		"ping tick up":                              {silent, 1},
		"down ping tick ping-fails up ping tick up": {silent, 1},
	} {
		p := play(story)
		require.Equal(t, []any{want.state, want.ticks}, []any{p.stateAt(p.now), int(p.silence / silenceTick)}, story)
	}
}

func TestWhatARequestDoesAboutAPeer(t *testing.T) {
	const ticks = int(leastSilence / silenceTick)
	ignored, deaf, shaken := "ping "+strings.Repeat("tick ", ticks), "ping "+strings.Repeat("deaf-tick ", ticks), "ping "+strings.Repeat("shaken-tick ", ticks)
	longAfter := strings.Repeat("second ", int(catalogsWordBy/time.Second))
	for story, want := range map[string]ruling{
		"fail ping tick":                         ask,
		"down":                                   late,
		"down " + deaf:                           missing,
		ignored:                                  late,
		ignored + "inquire unreached":            missing,
		ignored + "inquire unreached pong":       ask,
		ignored + "inquire reached":              detour,
		deaf + "inquire unreached":               ask,
		deaf + "inquire reached":                 detour,
		deaf + "inquire reached detour-fails":    ask,
		"unlink":                                 detour,
		"unlink inquire unreached":               late,
		"unlink inquire serve unreached":         detour,
		"unlink inquire reached link":            ask,
		shaken + "inquire unreached":             late,
		shaken + "down":                          missing,
		shaken + longAfter + "inquire unreached": missing,
		shaken + longAfter + "ping-fails " + shaken + "inquire unreached": missing,
		shaken + "unlink " + longAfter + "link inquire unreached":         late,
		ignored + "inquire unreached " + longAfter:                        late,
	} {
		p := play(story)
		require.Equal(t, want, p.judge(p.now, terms{}).ruling, story)
	}
}

// history is all events so far, from which the model works out what may be concluded.
type history []string

// since returns what has followed the last of some events.
func (h history) since(names ...string) history {
	for i, name := range slices.Backward(h) {
		if slices.Contains(names, name) {
			return h[i+1:]
		}
	}
	return h
}

func (h history) count(names ...string) (n int) {
	for _, name := range h {
		if slices.Contains(names, name) {
			n++
		}
	}
	return n
}

// mayFollow leaves out the events that a monitor never gives.
func (h history) mayFollow(event string, p *played) bool {
	switch event {
	case "pong", "ping-fails", "tick", "deaf-tick", "shaken-tick":
		return h.since("pong", "ping-fails").count("ping") > 0
	case "reached", "unreached":
		return p.isInquiring
	}
	return true
}

func TestRandomEventsNeverMakeAPeerMissingWithoutProof(t *testing.T) {
	names, seen := slices.Sorted(maps.Keys(events)), map[ruling]int{}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		p, past := play(""), history{}
		for range 60 {
			event := names[random.IntN(len(names))]
			for range 1 + random.IntN(12) {
				if past.mayFollow(event, p) {
					past = append(past, event)
					events[event](p)
				}
			}
			by := terms{proof: time.Duration(random.IntN(3)) * minGiveUpAfter, patience: Patience(random.IntN(3)) * Patience(leastSilence), isAlone: random.IntN(4) == 0}
			seen[p.judge(p.now, by).ruling]++
			if broken := past.brokenRule(p, by); broken != "" {
				require.Fail(t, broken, "seed %d, %+v, after %v", seed, by, past)
			}
		}
	}
	require.Len(t, seen, 4, "some ruling never came up")
}

// brokenRule names a rule that a judgement breaks, if there is one.
func (h history) brokenRule(p *played, by terms) string {
	j, unanswered := p.judge(p.now, by), h.since("serve", "pong")
	isDown, isUnlinked := h.since("up").count("down") > 0, h.since("link").count("unlink") > 0
	counted := unanswered.count("tick", "shaken-tick")
	if unanswered.count("down") > 0 || isDown {
		counted += unanswered.count("deaf-tick")
	}
	nobodyReaches := h.since("serve", "reached").count("unreached") > 0
	isShaken := unanswered.since("tick", "deaf-tick").count("shaken-tick") > 0
	hasWaitedLong := time.Duration(unanswered.count("second"))*time.Second >= catalogsWordBy
	hasJustAnswered := len(unanswered) == 0 && !isDown && !isUnlinked
	switch {
	case j.ruling == missing && time.Duration(counted)*silenceTick < max(leastSilence, time.Duration(by.patience)):
		return "it is missing after too short a silence"
	case j.ruling == missing && !isDown && !by.isAlone && !nobodyReaches:
		return "it is missing on one gateway's word"
	case j.ruling == missing && !isDown && isShaken && !hasWaitedLong:
		return "it is missing in an upheaval, without the catalog's word"
	case j.ruling == missing && p.judge(p.now, terms{isAlone: by.isAlone}).ruling != missing:
		return "it is given up early, and then only late"
	case j.ruling == detour && isDown, j.via != nil && h.since("serve", "unreached", "detour-fails").count("reached") == 0:
		return "a detour leads nowhere"
	case hasJustAnswered && j.ruling != ask, (isDown || isUnlinked) && j.ruling == ask:
		return "the wrong peer is counted on"
	case j.state == healthy && j != judgement{}:
		return "the monitor's shortcut for a healthy peer is wrong"
	}
	return ""
}

func TestAHealthyPeerCostsNoAllocation(t *testing.T) {
	peer := NewPeer("", "", fanouttest.Caller(&fake{}))
	require.Zero(t, testing.AllocsPerRun(100, func() {
		peer.stateFor(all)
		peer.judge(terms{proof: time.Second})
		peer.serve()
		peer.noteLatency(time.Millisecond)
	}))
}

func TestReplicasGoByStateAndThenTakeTurns(t *testing.T) {
	names := func(rotation uint64, states ...state) (names string) {
		var candidates []candidate
		for i, s := range states {
			candidates = append(candidates, candidate{peer: &Peer{name: "abc"[i : i+1]}, state: s})
		}
		for _, peer := range appendInOrder(nil, candidates, rotation) {
			names += peer.name
		}
		return names
	}
	require.Equal(t, "abc", names(0, healthy, healthy, healthy))
	require.Equal(t, "bca", names(1, healthy, healthy, healthy))
	require.Equal(t, "cab", names(1, healthy, suspect, healthy))
	require.Equal(t, "cba", names(0, down, silent, suspect))
}

// Other gateways are told that this one reaches a process which it has just heard.
func TestOnlyAnAnswerCountsAsHearing(t *testing.T) {
	p := play("serve second ping ping-fails second down second up")
	require.Equal(t, time.Minute, p.heard)
	events["ping"](p)
	events["pong"](p)
	require.Equal(t, p.now, p.heard)
}
