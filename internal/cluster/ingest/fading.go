package ingest

import (
	"math"
	"time"
)

// fadingSum adds up amounts that each fade with some memory. Divided by that, it is their recent rate.
type fadingSum struct {
	sum  float64
	asOf time.Time
}

func (f *fadingSum) at(now time.Time, memory time.Duration) float64 {
	return f.sum * math.Exp(-float64(now.Sub(f.asOf))/float64(memory))
}

func (f *fadingSum) add(amount float64, now time.Time, memory time.Duration) {
	f.sum, f.asOf = f.at(now, memory)+amount, now
}
