package admit

import (
	"slices"
	"time"
)

const (
	// A poll has the last mostSamples. They are sampleGap apart, since all the searches that one stall has held end together.
	mostSamples, sampleGap, sampleLasts = 15, 15 * time.Millisecond, time.Second
	// One gateway of many may have only six wide rounds a second.
	wideSampleLasts = 2 * sampleLasts
	// Fewer than fewestForLine could all have met a sick machine's fits by chance.
	fewestForLine = 12
)

// sample is the delays of a search that began as one of inFlight.
type sample struct {
	at             time.Time
	inFlight       int
	delay, slowest time.Duration
}

// poll turns recent samples into a limit on the searches in flight. Their delays vote by the median, and their slowest calls only if all agree.
type poll struct {
	// A sample counts for lasts, and the poll only with a quorum of them.
	lasts  time.Duration
	quorum int
	// samples has the oldest first. limit and delay follow from them.
	samples []sample
	limit   float64
	delay   time.Duration
}

func (p *poll) holds(now time.Time) bool {
	return len(p.samples) >= p.quorum && now.Sub(p.samples[len(p.samples)-1].at) <= sampleLasts
}

// take adds a sample. Each vote allows some spare searches besides those that were in flight.
func (p *poll) take(s sample, spare float64) {
	if len(p.samples) > 0 && s.at.Sub(p.samples[len(p.samples)-1].at) < sampleGap {
		return
	}
	p.samples = append(p.samples, s)
	p.samples = slices.DeleteFunc(p.samples[max(0, len(p.samples)-mostSamples):], func(old sample) bool { return s.at.Sub(old.at) > p.lasts })
	count := len(p.samples)
	p.limit, p.delay = p.count((count-1)/2, spare, func(s sample) time.Duration { return s.delay })
	if count >= fewestForLine {
		limit, delay := p.count(0, spare, func(s sample) time.Duration {
			return s.slowest * (toleratedDelay / time.Millisecond) / (toleratedLine / time.Millisecond)
		})
		p.limit, p.delay = min(p.limit, limit), max(p.delay, delay)
	}
}

// count returns the highest limit that the samples show to be right, and their shortest delay, once so many of each are left out.
func (p *poll) count(leftOut int, spare float64, delayOf func(sample) time.Duration) (limit float64, delay time.Duration) {
	limits, delays := make([]float64, len(p.samples)), make([]time.Duration, len(p.samples))
	for i, s := range p.samples {
		delays[i] = delayOf(s)
		limits[i] = (float64(s.inFlight) + spare) * float64(toleratedDelay) / float64(max(shortDelay, delays[i]))
	}
	slices.Sort(limits)
	slices.Sort(delays)
	return limits[len(limits)-1-leftOut], delays[leftOut]
}
