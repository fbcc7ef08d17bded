package linguist

import (
	"maps"
	"testing"

	"github.com/go-enry/go-enry/v2/data"
	"github.com/stretchr/testify/require"
)

func TestShelvedTokensComeBackWholeAndOnlyWhenNeeded(t *testing.T) {
	original := maps.Clone(data.TokensLogProbabilities)
	text, candidates := []byte("function y = f(x)\n  y = zeros(size(x));\nend\n"), data.LanguagesByExtension[".m"]
	want := byTokens(text, candidates)

	ShelveTokens()
	require.Empty(t, data.TokensLogProbabilities)
	require.Equal(t, want, byTokens(text, candidates))
	require.Len(t, data.TokensLogProbabilities, len(candidates))

	for language := range original {
		unshelve(language)
	}
	require.True(t, maps.EqualFunc(original, data.TokensLogProbabilities, maps.Equal))
}
