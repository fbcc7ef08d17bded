package fading

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAValueFadesByItsLaw(t *testing.T) {
	second := func(n int64) time.Time { return time.Unix(n, 0) }
	smooth, abrupt := Exponential(time.Second), Until(time.Second)

	var sum Value
	sum.Add(1, second(1), smooth)
	sum.Add(1, second(2), smooth)
	sum.Add(1, second(1), smooth)
	require.InDelta(t, (2+1/math.E)/math.E, sum.At(second(3), smooth), 1e-9, "an amount that comes late doesn't age the others")

	var highest Value
	highest.Raise(math.E, second(1), smooth)
	highest.Raise(0.5, second(2), smooth)
	require.InDelta(t, 1, highest.At(second(2), smooth), 1e-9)

	var average Value
	average.Blend(8, 2, second(1), abrupt)
	average.Blend(8, 2, second(2), abrupt)
	require.InDelta(t, 6, average.At(second(3), abrupt), 0)
	require.Zero(t, average.At(second(4), abrupt))
}
