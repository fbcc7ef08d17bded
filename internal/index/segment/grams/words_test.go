package grams

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWordHasOneFamilyInAnyCase(t *testing.T) {
	for _, spellings := range []string{"plain_1 Plain_1 PLAIN_1", "größe Größe GRÖẞE", "привет ПРИВЕТ", "σοφός ΣΟΦΌΣ", "class claſs", "日本語"} {
		words := strings.Fields(spellings)
		var family []uint32
		for _, spelling := range ForSpellings(words[0]) {
			family = append(family, spelling.Slots...)
		}
		for _, word := range words {
			slot := ForWord(word).Slots[0]
			require.Contains(t, family, slot, word)
			for _, text := range []string{word, "é «" + word + "» é", "\xff" + word + "\xff"} {
				require.Contains(t, AppendWordSlots(nil, []byte(text)), slot, text)
			}
		}
	}
}

func TestCommonWordsThatStandApartAreNoCandidateForTheirName(t *testing.T) {
	extractor := NewExtractor()
	defer extractor.Release()
	block := NewSet(extractor.AppendTextSlots(nil, []byte("disclaimed redis rediscover awsclient isclient")))
	lacksOne := slices.ContainsFunc(ForLiteral("redisclient", evenShares).Slots, func(slot uint32) bool { return !block.Has(slot) })
	require.True(t, lacksOne)
}
