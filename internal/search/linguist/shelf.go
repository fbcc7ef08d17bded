package linguist

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/go-enry/go-enry/v2"
	"github.com/go-enry/go-enry/v2/data"
)

// shelf holds the tokens of the languages that the classifier hasn't been asked about, as bytes. Its lock
// also guards data.TokensLogProbabilities, which the classifier reads.
var shelf struct {
	sync.RWMutex
	tokens map[string][]byte
}

// ShelveTokens packs away the classifier's tables. They hold 240,000 pointers, which would be over half of every
// garbage collection in a server. A language's table comes back when a file may be in it, which few ever need.
func ShelveTokens() {
	shelf.Lock()
	defer shelf.Unlock()
	if shelf.tokens == nil {
		shelf.tokens = map[string][]byte{}
	}
	var packed []byte
	for language, tokens := range data.TokensLogProbabilities {
		packed = appendTokens(packed[:0], tokens)
		shelf.tokens[language] = slices.Clone(packed)
	}
	clear(data.TokensLogProbabilities)
}

func appendTokens(dst []byte, tokens map[string]float64) []byte {
	for token, weight := range tokens {
		dst = append(binary.AppendUvarint(dst, uint64(len(token))), token...)
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(weight))
	}
	return dst
}

func unpackTokens(packed []byte) map[string]float64 {
	tokens, text := map[string]float64{}, string(packed)
	for at := 0; at < len(packed); {
		length, n := binary.Uvarint(packed[at:])
		end := at + n + int(length)
		tokens[text[at+n:end]] = math.Float64frombits(binary.LittleEndian.Uint64(packed[end:]))
		at = end + 8
	}
	return tokens
}

// unshelve gives the classifier a language's tokens, if it lacks them.
func unshelve(language string) {
	shelf.RLock()
	packed, shelved := shelf.tokens[language]
	shelf.RUnlock()
	if !shelved {
		return
	}
	tokens := unpackTokens(packed)
	shelf.Lock()
	defer shelf.Unlock()
	data.TokensLogProbabilities[language] = tokens
	delete(shelf.tokens, language)
}

// byTokens ranks candidates by Linguist's statistical classifier.
func byTokens(text []byte, candidates []string) []string {
	text = withoutSpans(withoutSpans(text, quotes), comments)
	for _, candidate := range candidates {
		if language, ok := enry.GetLanguageByAlias(candidate); ok { // The classifier does the same.
			candidate = language
		}
		unshelve(candidate)
	}
	shelf.RLock()
	defer shelf.RUnlock()
	return enry.GetLanguagesByClassifier("", text, candidates)
}
