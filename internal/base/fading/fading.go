// Package fading keeps measurements in which what is older counts for less.
package fading

import (
	"math"
	"time"
)

// Law returns the part of an amount that is left at some age.
type Law func(age time.Duration) float64

// Exponential leaves 1/e of an amount after each memory. A sum that fades so, divided by the memory, is a recent rate.
func Exponential(memory time.Duration) Law {
	return func(age time.Duration) float64 { return math.Exp(-float64(age) / float64(memory)) }
}

// Until leaves all of an amount for some time, and then nothing.
func Until(lasts time.Duration) Law {
	return func(age time.Duration) float64 {
		if age > lasts {
			return 0
		}
		return 1
	}
}

// Value is an amount that fades. Its zero value is zero. It reads no clock, and its owner locks it and always gives the same Law.
type Value struct {
	amount float64
	asOf   time.Time
}

// At returns what is left. A time before the last change counts as the time of that change.
func (v *Value) At(now time.Time, law Law) float64 {
	if v.amount == 0 {
		return 0
	}
	return v.amount * law(max(0, now.Sub(v.asOf)))
}

// Set replaces the amount.
func (v *Value) Set(amount float64, now time.Time) {
	v.amount = amount
	if now.After(v.asOf) {
		v.asOf = now
	}
}

// Add makes the value a sum.
func (v *Value) Add(amount float64, now time.Time, law Law) { v.Set(v.At(now, law)+amount, now) }

// Raise makes the value a maximum.
func (v *Value) Raise(amount float64, now time.Time, law Law) {
	v.Set(max(v.At(now, law), amount), now)
}

// Blend makes the value a moving average over about so many amounts.
func (v *Value) Blend(amount, window float64, now time.Time, law Law) {
	left := v.At(now, law)
	v.Set(left+(amount-left)/window, now)
}
