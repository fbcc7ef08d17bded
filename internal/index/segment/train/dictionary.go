package main

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/spur-search/spur/internal/index/segment/codec"
)

const (
	// Strings of gramSize bytes are counted, and the dictionary is made of pieces of pieceSize.
	gramSize, pieceSize = 6, 64
	gramBits            = 26
	// Each piece is the best in this many random samples.
	samplesPerPiece = 1500
)

// gramsOf appends the hash of the string at each position of text.
func gramsOf(dst []uint32, text []byte) []uint32 {
	for ; len(text) >= 8; text = text[1:] {
		gram := binary.LittleEndian.Uint64(text) << (64 - 8*gramSize)
		dst = append(dst, uint32(gram*0x9e3779b97f4a7c15>>(64-gramBits)))
	}
	return dst
}

// weighGrams counts the samples that have each string. A string that only one
// project uses weighs nothing, so the dictionary holds idioms and no one's own code.
func weighGrams(samples []sample) []int32 {
	weights, last, shared := make([]int32, 1<<gramBits), make([]int32, 1<<gramBits), make([]bool, 1<<gramBits)
	var found []uint32
	for i, s := range samples {
		found = gramsOf(found[:0], s.text)
		for _, g := range found {
			if weights[g] > 0 && samples[last[g]].project != s.project {
				shared[g] = true
			}
			if weights[g] == 0 || last[g] != int32(i) {
				weights[g], last[g] = weights[g]+1, int32(i)
			}
		}
	}
	for g := range weights {
		if !shared[g] {
			weights[g] = 0
		}
	}
	return weights
}

type piece struct {
	text  []byte
	score int
}

// buildDictionary greedily picks the pieces that cover the most weight not yet
// covered, as zstd's COVER trainer does. The best go last, within reach of any block.
func buildDictionary(samples []sample) []byte {
	weights := weighGrams(samples)
	random := rand.New(rand.NewPCG(1, 1))
	pieces := make([]piece, codec.DictionarySize/pieceSize)
	var found []uint32
	for i := range pieces {
		best := piece{text: make([]byte, pieceSize)}
		for range samplesPerPiece {
			text := samples[random.IntN(len(samples))].text
			found = gramsOf(found[:0], text)
			if at, score := bestPiece(found, weights); score > best.score {
				best = piece{text[at : at+pieceSize], score}
			}
		}
		for _, g := range gramsOf(nil, append(slices.Clip(best.text), make([]byte, 8-gramSize)...)) {
			weights[g] = 0
		}
		pieces[i] = best
	}
	slices.SortStableFunc(pieces, func(a, b piece) int { return cmp.Compare(a.score, b.score) })
	var dictionary []byte
	for _, p := range pieces {
		dictionary = append(dictionary, p.text...)
	}
	return dictionary
}

// bestPiece slides a window over a sample's strings, and counts each once in it.
func bestPiece(found []uint32, weights []int32) (bestAt, bestScore int) {
	const window = pieceSize - gramSize + 1
	var inside [1 << 16]uint8 // by the hash's low bits: a rare collision costs little
	var added [sampleSize]int
	score := 0
	for i, g := range found {
		if inside[uint16(g)]++; inside[uint16(g)] == 1 {
			added[i] = int(weights[g])
		}
		score += added[i]
		if at := i - window + 1; at >= 0 {
			if score > bestScore {
				bestAt, bestScore = at, score
			}
			inside[uint16(found[at])]--
			score -= added[at]
		}
	}
	return bestAt, bestScore
}
