package wait

import (
	"time"

	"github.com/cenkalti/backoff/v5"
)

// Doubling returns the pauses of a loop that tries again: each is twice the one before, up to the longest.
func Doubling(first, longest time.Duration) backoff.BackOff {
	return &backoff.ExponentialBackOff{InitialInterval: first, MaxInterval: longest, Multiplier: 2}
}
