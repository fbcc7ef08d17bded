package load

import (
	"math"
	"strconv"
	"time"
)

// Endless is the wait of a request that was refused, cut short or never answered.
const Endless = time.Duration(math.MaxInt64)

// Quantile returns the least value that a share q of a sorted list doesn't exceed, or zero for an empty list.
func Quantile[T any](sorted []T, q float64) (value T) {
	if len(sorted) == 0 {
		return value
	}
	return sorted[max(0, int(math.Ceil(q*float64(len(sorted))))-1)]
}

// Milliseconds converts a wait. An endless one is infinite.
func Milliseconds(d time.Duration) float64 {
	if d == Endless {
		return math.Inf(1)
	}
	return float64(d) / float64(time.Millisecond)
}

// Number formats a figure with about three digits, and no exponent.
func Number(x float64) string {
	decimals := 0
	for limit := 100.0; x < limit && decimals < 2; limit /= 10 {
		decimals++
	}
	return strconv.FormatFloat(x, 'f', decimals, 64)
}
