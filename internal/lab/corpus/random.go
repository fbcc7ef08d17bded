package corpus

import "math/bits"

// stream is SplitMix64. The corpus's bytes depend on every draw, so it can't
// use math/rand, whose helpers may change between Go releases.
type stream uint64

const golden = 0x9e3779b97f4a7c15

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func newStream(seed, label uint64, index int) stream {
	return stream(mix(mix(seed+label*golden) + uint64(index)))
}

func (s *stream) next() uint64 {
	*s += golden
	return mix(uint64(*s))
}

// below returns a uniform number in [0, n).
func (s *stream) below(n int) int {
	high, _ := bits.Mul64(s.next(), uint64(n))
	return int(high)
}

func (s *stream) percent(p int) bool { return s.below(100) < p }

// skewed returns a number in [0, n) that favours small ones, as the square of a uniform draw does.
func (s *stream) skewed(n int) int {
	u := s.next()
	square, _ := bits.Mul64(u, u)
	high, _ := bits.Mul64(square, uint64(n))
	return int(high)
}

// zipf returns k in [0, n) with a chance of about 1/(k+1): each doubling of k is as likely as the last.
func (s *stream) zipf(n int) int {
	for {
		octave := 1 << s.below(bits.Len(uint(n)))
		if k := octave + s.below(octave) - 1; k < n {
			return k
		}
	}
}

// Zipf maps any random number to k in [0, n), with a chance of about 1/(k+1).
func Zipf(random uint64, n int) int {
	s := stream(random)
	return s.zipf(n)
}

// quantiles is a distribution, linear between its points. They run from 0 to a million parts in a million.
type quantiles []struct{ ppm, value int }

func (s *stream) draw(q quantiles) int {
	at := s.below(1_000_000)
	for at >= q[1].ppm {
		q = q[1:]
	}
	return q[0].value + (q[1].value-q[0].value)*(at-q[0].ppm)/(q[1].ppm-q[0].ppm)
}

func pick[T any](s *stream, from []T) T { return from[s.below(len(from))] }
