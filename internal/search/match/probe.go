package match

// probe finds the places where any of a few strings may be, from three bytes of each.
// The strings share eight buckets, one to a bit. A byte is looked up by its two nibbles,
// which a vector shuffle does for 32 bytes at once (Hyperscan's "Teddy" method).
//
// probe_amd64.s depends on this layout.
type probe struct {
	// nibbles[i] holds, for the byte at offsets[i], the buckets that allow each low nibble and then each high one.
	nibbles [3][32]uint8
	offsets [3]int
}

// allow lets a bucket's i-th byte be c.
func (p *probe) allow(i int, c byte, bucket int) {
	p.nibbles[i][c&15] |= 1 << bucket
	p.nibbles[i][16+c>>4] |= 1 << bucket
}

func (p *probe) allowing(i int, c byte) uint8 { return p.nibbles[i][c&15] & p.nibbles[i][16+c>>4] }

// buckets returns the buckets that may be at a position.
func (p *probe) buckets(text []byte, at int) uint8 {
	return p.allowing(0, text[at+p.offsets[0]]) & p.allowing(1, text[at+p.offsets[1]]) & p.allowing(2, text[at+p.offsets[2]])
}

// nextPortable returns the first position in [from, to) that has a bucket, or to.
// The text must reach to-1 plus the largest offset.
func (p *probe) nextPortable(text []byte, from, to int) int {
	first := text[p.offsets[0]:]
	for at := from; at < to; at++ {
		if p.allowing(0, first[at]) != 0 && p.buckets(text, at) != 0 {
			return at
		}
	}
	return to
}

// wordBits positions share a word of marks.
const wordBits = 64

// markPortable gives marks, which isn't empty, a bit for each position: whether it has a bucket.
// The text must reach the last position plus the largest offset.
func (p *probe) markPortable(text []byte, marks []uint64) {
	clear(marks)
	end := len(marks) * wordBits
	for at := p.nextPortable(text, 0, end); at < end; at = p.nextPortable(text, at+1, end) {
		marks[at/wordBits] |= 1 << (at % wordBits)
	}
}
