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
	indexed     int                        // positions before this are in short and long
}

// NewEncoder returns an Encoder. It takes about 100 KB, so reuse it.
func NewEncoder() *Encoder { return &Encoder{known: indexDictionary()} }

type match struct{ distance, length int }

// Append appends the compressed form of text.
func (e *Encoder) Append(dst, text []byte) []byte {
	e.reset(text)
	window, written := e.window, e.indexed
	for at := written; at < len(window)-lastStart; {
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
		for at > written && at > m.distance && window[at-1] == window[at-1-m.distance] {
			at, m.length = at-1, m.length+1
		}
		dst = appendSequence(dst, window[written:at], m)
		at += m.length
		written = at
	}
	e.window = nil
	return appendLiterals(dst, window[written:], 0)
}

func (e *Encoder) reset(text []byte) {
	clear(e.short[:])
	clear(e.long[:])
	if len(text) >= longText { // The dictionary would gain it too little for a copy.
		e.window, e.indexed = text, 0
		return
	}
	if e.own == nil {
		e.own = append(e.own, dictionary...)
	}
	e.own = append(e.own[:DictionarySize], text...)
	e.window, e.indexed = e.own, DictionarySize
}

// MaxSize bounds the compressed form of so much text.
func MaxSize(text int) int { return text + text/math.MaxUint8 + 16 }

// find returns the longest of four guesses at a match for the bytes at at.
func (e *Encoder) find(at int) (best match) {
	window := e.window
	for i := e.indexed; i < at; i++ {
		v := binary.LittleEndian.Uint64(window[i:])
		e.short[hashShort(v)>>(64-blockHashBits)] = uint16(i)
		e.long[hashLong(v)>>(64-blockHashBits)] = uint16(i)
	}
	e.indexed = at
	v := binary.LittleEndian.Uint64(window[at:])
	short, long := hashShort(v), hashLong(v)
	for _, guess := range [...]uint16{
		e.long[long>>(64-blockHashBits)], e.short[short>>(64-blockHashBits)],
		e.known.long[long>>(64-dictionaryHashBits)], e.known.short[short>>(64-dictionaryHashBits)],
	} {
		distance := int(uint16(at) - guess)
		if distance == 0 || distance > at {
			continue
		}
		differ := v ^ binary.LittleEndian.Uint64(window[at-distance:])
		length := bits.TrailingZeros64(differ) / 8
		if differ == 0 {
			length += commonPrefix(window[at+8:], window[at+8-distance:])
		}
		if length > best.length {
			best = match{distance, length}
		}
	}
	best.length = min(best.length, len(window)-lastLiterals-at)
	return best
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
