package fanout

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHealthFollowsItsEvents(t *testing.T) {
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
		var h health
		var now time.Duration
		events := map[string]func(){
			"second":     func() { now += suspicion },
			"fail":       func() { h.fail(now) },
			"serve":      func() { h.serve(now) },
			"ping":       func() { h.beginPing() },
			"pong":       func() { h.endPing(true, now) },
			"ping-fails": func() { h.endPing(false, now) },
			"tick":       func() { h.tick(true) },
			"deaf-tick":  func() { h.tick(false) },
			"down":       func() { h.list(true, now) },
			"up":         func() { h.list(false, now) },
		}
		for event := range strings.FieldsSeq(story) {
			events[event]()
		}
		require.Equal(t, []any{want.state, want.ticks}, []any{h.stateAt(now), int(h.silence / silenceTick)}, story)
	}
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
	var h health
	h.serve(time.Second)
	h.beginPing()
	h.endPing(false, 2*time.Second)
	h.list(true, 3*time.Second)
	h.list(false, 4*time.Second)
	require.Equal(t, time.Second, h.heard)
	h.beginPing()
	h.endPing(true, 5*time.Second)
	require.Equal(t, 5*time.Second, h.heard)
}
