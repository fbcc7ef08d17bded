package oneshard

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/load"
)

func TestAProjectionTellsAShardsStallFromAQuerysCost(t *testing.T) {
	const ms = time.Millisecond
	callsOf := func(took time.Duration) []time.Duration { return slices.Repeat([]time.Duration{took}, 32) }
	cheap, stalled, costly := Steps{Begin: ms, Calls: callsOf(ms)}, Steps{Calls: callsOf(ms)}, Steps{Sample: callsOf(30 * ms), Calls: callsOf(20 * ms)}
	stalled.Calls[7] = 200 * ms
	p := newProjection(append(slices.Repeat([]Steps{cheap}, 9), stalled, costly))

	require.Equal(t, 202*ms, p.wait(cheap, false), "one call in 320 stalls, so one of 2,000 does")
	require.Equal(t, 6*ms, p.wait(cheap, true), "its twin is asked after 3 ms")
	require.Equal(t, 50*ms, p.wait(costly, true), "a twin is no quicker")
	costly.OutOfBudget = true
	require.Equal(t, load.Endless, p.wait(costly, true))
}

func TestAProjectionHedgesOnlyWithinTheBudget(t *testing.T) {
	const ms = time.Millisecond
	steps := Steps{Calls: []time.Duration{ms, ms, ms, ms, 90 * ms}}
	require.Equal(t, 90*ms, newProjection([]Steps{steps}).wait(steps, true))
}
