package queries_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/corpus/corpustest"
	"github.com/spur-search/spur/internal/lab/queries"
)

func TestFixedList(t *testing.T) {
	list := queries.Fixed()
	require.Len(t, list, 200)
	require.Len(t, queries.Where(list, queries.Query.Ordinary), 189)
	require.Len(t, queries.Where(list, queries.Query.Literal), 130)
	for _, q := range list {
		require.Contains(t, queries.Classes, q.Class)
		require.NotNil(t, q.Regexp())
	}
}

func TestQueryText(t *testing.T) {
	require.Equal(t, `"a \"b\\"`, queries.Query{Pattern: `a "b\`}.String())
	require.Equal(t, `content:/a\/\w/ case:yes`, queries.Query{Pattern: `a/\w`, Regex: true, Sensitive: true}.InContent())
}

func TestFreshQueriesCoverTheClassesAndMostlyMatch(t *testing.T) {
	c := corpustest.New(t, corpus.Spec{Seed: 1, Repos: 400, MeanFiles: 30})
	random, source := rand.New(rand.NewPCG(1, 1)), queries.FromCorpus(c)
	sampler, err := queries.NewSampler(random, source)
	require.NoError(t, err)

	classes := map[string]bool{}
	drawn, matched := 0, 0
	for range 300 {
		var last []byte
		q := sampler.Ordinary(random, func(r *rand.Rand) []byte { last = source(r); return last })
		classes[q.Class] = true
		if q.Class == queries.RareIdent || q.Class == queries.Phrase || q.Class == queries.RegexStrong {
			drawn++
			if slices.ContainsFunc(bytes.Split(last, []byte("\n")), q.Regexp().Match) {
				matched++
			}
		}
	}
	require.Len(t, classes, 7)
	require.Greater(t, matched, drawn*9/10)
}
