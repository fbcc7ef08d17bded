package match

import "golang.org/x/sys/cpu"

// vectorBytes is the width of an AVX2 register.
const vectorBytes = 32

// next is nextPortable, 32 positions at a time.
func (p *probe) next(text []byte, from, to int) int {
	if to-from < vectorBytes || !cpu.X86.HasAVX2 {
		return p.nextPortable(text, from, to)
	}
	_ = text[to-1+max(p.offsets[0], p.offsets[1], p.offsets[2])] // the assembly checks no bounds
	return from + probeAVX2(p, &text[from], to-from)
}

// probeAVX2 returns the first of n positions that has a bucket, or n. It needs n >= 32.
//
//go:noescape
func probeAVX2(p *probe, text *byte, n int) int

// mark is markPortable, 32 positions at a time.
func (p *probe) mark(text []byte, marks []uint64) {
	if !cpu.X86.HasAVX2 {
		p.markPortable(text, marks)
		return
	}
	_ = text[len(marks)*wordBits-1+max(p.offsets[0], p.offsets[1], p.offsets[2])] // the assembly checks no bounds
	markAVX2(p, &text[0], &marks[0], len(marks))
}

//go:noescape
func markAVX2(p *probe, text *byte, marks *uint64, words int)
