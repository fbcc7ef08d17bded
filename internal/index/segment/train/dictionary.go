package main

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"

	"github.com/spur-search/spur/internal/index/segment/codec"
)

const (
	// Strings of gramSize bytes are counted.
	gramSize, gramBits = 6, 26
	// The dictionary holds terms too short and too common to be anyone's code.
	maxTerm, leastSamples = 28, 8
	// Terms are looked for in one sample of termStride, which bounds memory.
	termStride = 5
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
// project uses weighs nothing.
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

// term is a word, with at most two more and the punctuation around them.
var term = regexp.MustCompile(`^\W{0,10}\w+(\W{1,4}\w+){0,2}\W{0,4}`)

// commonTerms returns the terms that are in leastSamples samples or more.
func commonTerms(samples []sample) (terms []string) {
	counts := map[string]int{}
	words := regexp.MustCompile(`\w+`)
	for i := 0; i < len(samples); i += termStride {
		seen, from := map[string]bool{}, 0
		for _, word := range words.FindAllIndex(samples[i].text, -1) {
			rest := samples[i].text[max(from, word[0]-10):]
			found := term.Find(rest[:min(len(rest), maxTerm)])
			for _, end := range words.FindAllIndex(found, -1) {
				seen[string(found[:end[1]])] = true
			}
			seen[string(found)], seen[string(samples[i].text[word[0]:min(word[1], word[0]+maxTerm)])], from = true, true, word[1]
		}
		for t := range seen {
			counts[t]++
		}
	}
	for t, count := range counts {
		if count >= leastSamples && len(t) >= gramSize {
			terms = append(terms, t)
		}
	}
	slices.Sort(terms)
	return terms
}

// buildDictionary is a vocabulary: it picks the common terms that cover the most
// weight not yet covered for their length. The best go last, within reach of any block.
func buildDictionary(samples []sample) []byte {
	weights, terms := weighGrams(samples), commonTerms(samples)
	var dictionary []byte
	var found []uint32
	for bar := float64(len(samples)); len(dictionary) < codec.DictionarySize && bar >= 1; bar *= 0.9 {
		for _, t := range terms {
			found = gramsOf(found[:0], append([]byte(t), 0, 0))
			gain := 0
			for _, g := range found {
				gain += int(weights[g])
			}
			if float64(gain) < bar*float64(len(t)) {
				continue
			}
			for _, g := range found {
				weights[g] = 0
			}
			dictionary = append([]byte(t), dictionary...)
		}
	}
	padded := append(bytes.Repeat([]byte{' '}, codec.DictionarySize), dictionary...)
	return padded[len(padded)-codec.DictionarySize:]
}
