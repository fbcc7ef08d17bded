// Package codec compresses small blocks of source text, each on its own.
//
// The output is a standard LZ4 block that may refer back into a dictionary built
// into the program, which makes up for how little a 2 KB block repeats itself.
// The encoder is ours because Go's LZ4 libraries can't compress with a dictionary.
// dictionary.bin is part of the segment format; the train command writes it.
package codec

import (
	_ "embed"
	"encoding/binary"
	"math"
	"math/bits"
	"sync"
)

//go:embed dictionary.bin
var dictionary []byte

// DictionarySize leaves room for a block within the 64 KB that LZ4 can refer back.
const DictionarySize = 62 << 10

const (
	minMatch = 4
	// LZ4 wants no match to start in a block's last 12 bytes, or to cover its last 5.
	lastStart, lastLiterals = 12, 5
	// A match this long is taken without looking one byte further for a better one.
	goodMatch = 8

	blockHashBits, dictionaryHashBits = 12, 16
)

// Positions are found by the hash of the 4 bytes there, and of the 7. The first
// finds a match if there is one, and the second is likely to find a long one.
func hashShort(v uint64) uint64 { return v << 32 * 0x9e3779b97f4a7c15 }
func hashLong(v uint64) uint64  { return v << 8 * 0x9e3779b97f4a7c15 }

type dictionaryIndex struct {
	short, long [1 << dictionaryHashBits]uint16
}

var indexDictionary = sync.OnceValue(func() *dictionaryIndex {
	x := new(dictionaryIndex)
	for at := range len(dictionary) - 8 {
		v := binary.LittleEndian.Uint64(dictionary[at:])
		x.short[hashShort(v)>>(64-dictionaryHashBits)] = uint16(at)
		x.long[hashLong(v)>>(64-dictionaryHashBits)] = uint16(at)
	}
	return x
})

// Encoder compresses blocks, for one goroutine at a time. Its output depends on the block alone.
type Encoder struct {
	// window is own, which has the dictionary and then the block, or else is a long block itself.
	window, own []byte
	known       *dictionaryIndex
	short, long [1 << blockHashBits]uint16 // positions in window, modulo 65,536
}

// NewEncoder returns an Encoder. It takes about 100 KB, so reuse it.
func NewEncoder() *Encoder { return &Encoder{known: indexDictionary()} }

type match struct{ distance, length int }

// Append appends the compressed form of text.
func (e *Encoder) Append(dst, text []byte) []byte {
	written := e.reset(text)
	window := e.window
	for at := max(written, 1); at < len(window)-lastStart; {
		m := e.find(at)
		if m.length < minMatch {
			at++
			continue
		}
		for m.length < goodMatch && at+1 < len(window)-lastStart {
			next := e.find(at + 1)
			if next.length <= m.length {
				break
			}
			at, m = at+1, next
		}
		end := at + m.length
		e.noteSome(at+1, end)
		for at > written && at > m.distance && window[at-1] == window[at-1-m.distance] {
			at, m.length = at-1, m.length+1
		}
		dst = appendSequence(dst, window[written:at], m)
		at, written = end, end
	}
	e.window = nil
	return appendLiterals(dst, window[written:], 0)
}

// reset returns where the text starts in the window.
func (e *Encoder) reset(text []byte) int {
	clear(e.short[:])
	clear(e.long[:])
	if len(text) >= longText { // The dictionary would gain it too little for a copy.
		e.window = text
		return 0
	}
	if e.own == nil {
		e.own = append(e.own, dictionary...)
	}
	e.own = append(e.own[:DictionarySize], text...)
	e.window = e.own
	return DictionarySize
}

// MaxSize bounds the compressed form of so much text.
func MaxSize(text int) int { return text + text/math.MaxUint8 + 16 }

// noteSome lets later matches begin at a few positions of a match: its ends and its middle. All of them would save 0.3% of the output.
func (e *Encoder) noteSome(first, end int) {
	window := e.window
	if end+8 > len(window) {
		return
	}
	note := func(at int) {
		v := binary.LittleEndian.Uint64(window[at : at+8])
		e.short[hashShort(v)>>(64-blockHashBits)] = uint16(at)
		e.long[hashLong(v)>>(64-blockHashBits)] = uint16(at)
	}
	note(first)
	note(first + 1)
	note((first + end) / 2)
	note(end - 3)
	note(end - 2)
	note(end - 1)
}

// find returns the best of four guesses at a match for the bytes at at, and notes that position.
// Which is best can't be predicted, so each becomes a number: its length up to 8, then its rank in a tie, then its distance.
func (e *Encoder) find(at int) match {
	window, farthest := e.window, min(at, math.MaxUint16)
	v := binary.LittleEndian.Uint64(window[at : at+8])
	distanceTo := func(guess uint16) int { return min(int(uint16(at-1)-guess)+1, farthest) }
	score := func(distance, rank int) int {
		equalBits := bits.TrailingZeros64(v ^ binary.LittleEndian.Uint64(window[at-distance:at-distance+8]))
		return equalBits&^7<<16 | rank<<16 | distance
	}
	short, long := hashShort(v), hashLong(v)
	ownShort, ownLong := &e.short[short>>(64-blockHashBits)], &e.long[long>>(64-blockHashBits)]
	best := max(
		score(distanceTo(*ownLong), 3),
		score(distanceTo(*ownShort), 2),
		score(distanceTo(e.known.long[long>>(64-dictionaryHashBits)]), 1),
		score(distanceTo(e.known.short[short>>(64-dictionaryHashBits)]), 0),
	)
	*ownShort, *ownLong = uint16(at), uint16(at)
	m := match{distance: int(uint16(best)), length: best >> 16 / 8}
	if m.length == 8 {
		m.length += commonPrefix(window[at+8:], window[at+8-m.distance:])
	}
	m.length = min(m.length, len(window)-lastLiterals-at)
	return m
}

// commonPrefix counts equal leading bytes. a must not be longer than b.
func commonPrefix(a, b []byte) (n int) {
	for ; n+8 <= len(a); n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < len(a) && a[n] == b[n] {
		n++
	}
	return n
}

func appendSequence(dst, literals []byte, m match) []byte {
	// Most sequences are short, and are written without a call or a branch on their size.
	const room = 1 + 16 + 2
	if len(literals) < 15 && m.length < minMatch+15 && cap(literals) >= 16 && cap(dst)-len(dst) >= room {
		out, copied := dst[len(dst):][:room], [16]byte(literals[:16])
		out[0] = byte(len(literals)<<4 | (m.length - minMatch))
		*(*[16]byte)(out[1:]) = copied
		binary.LittleEndian.PutUint16(out[1+len(literals):], uint16(m.distance))
		return dst[:len(dst)+1+len(literals)+2]
	}
	dst = appendLiterals(dst, literals, min(m.length-minMatch, 15))
	dst = binary.LittleEndian.AppendUint16(dst, uint16(m.distance))
	return appendOverflow(dst, m.length-minMatch)
}

func appendLiterals(dst, literals []byte, matchNibble int) []byte {
	dst = append(dst, byte(min(len(literals), 15)<<4|matchNibble))
	return append(appendOverflow(dst, len(literals)), literals...)
}

// appendOverflow appends the part of a length that its 4 bits in the token can't hold.
func appendOverflow(dst []byte, length int) []byte {
	if length < 15 {
		return dst
	}
	for length -= 15; length >= math.MaxUint8; length -= math.MaxUint8 {
		dst = append(dst, math.MaxUint8)
	}
	return append(dst, byte(length))
}
