package oneshard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

func TestTheJudgeFindsMissingFalseAndRepeatedFiles(t *testing.T) {
	files := map[string]string{
		"a.go":     "package a\n\nfunc  ReadFrame() {}\n",
		"b.py":     "# func\n# ReadFrame\n",
		"frame.md": "\u212Aelvin\r\nfunc readframe\r\n",
	}
	judge := Judge{Concurrency: 1, Host: Host{Sources: []Repo{{"o/r", func(_ context.Context, file func(string, []byte)) error {
		for path, content := range files {
			file(path, []byte(content))
		}
		return nil
	}}}}}
	definition := oneRegex(`func\s+ReadFrame`)
	for _, c := range []struct {
		query Query
		paths []string
		whole bool
		fault string
	}{
		{Query{Terms: definition}, []string{"a.go", "frame.md"}, true, ""},
		{Query{Terms: definition}, []string{"a.go"}, false, ""},
		{Query{Terms: definition}, []string{"a.go"}, true, "it lacks o/r/frame.md"},
		{Query{Terms: definition}, []string{"b.py"}, false, "doesn't match"},
		{Query{Terms: definition}, []string{"a.go", "a.go"}, false, "came twice"},
		{Query{Terms: definition, Language: "Go"}, []string{"a.go"}, true, ""},
		{Query{Terms: definition, Extension: ".md"}, []string{"a.go"}, false, "doesn't match"},
		{Query{Terms: []queries.Query{{Pattern: "b.py"}, {Pattern: "func"}}}, nil, true, "it lacks o/r/b.py"},
		{Query{Terms: []queries.Query{{Pattern: "kel"}}}, nil, true, "it lacks o/r/frame.md"},
	} {
		truth := Truth{}
		require.NoError(t, judge.Survey(t.Context(), func(*rand.Rand) []byte { return nil }, []Query{c.query}, truth))
		answer := Answer{Query: c.query, Whole: c.whole}
		for _, path := range c.paths {
			answer.Blobs = append(answer.Blobs, load.BlobID([]byte(files[path])))
		}
		wrong, err := judge.Check(t.Context(), truth, &Result{Answers: []Answer{answer}})
		require.NoError(t, err)
		if c.fault == "" {
			require.Empty(t, wrong)
		} else {
			require.Len(t, wrong, 1, c.query)
			require.Contains(t, wrong[0], c.fault)
		}
	}
}

func TestAHedgeHidesRareStragglersAndNotCommonOnes(t *testing.T) {
	waits := func(slow int) []time.Duration {
		return slices.Concat(slices.Repeat([]time.Duration{time.Millisecond}, 1000-slow), slices.Repeat([]time.Duration{time.Second}, slow))
	}
	const delay = 25 * time.Millisecond
	require.Equal(t, time.Millisecond, slowestHedged(waits(0), delay, ClusterShards))
	require.Equal(t, delay+time.Millisecond, slowestHedged(waits(2), delay, ClusterShards)) // 2,000 × 0.002² is under 1%.
	require.Equal(t, time.Second, slowestHedged(waits(3), delay, ClusterShards))
}

func TestTheJudgeFindsDeadFilesAndThoseOfOthers(t *testing.T) {
	source := Repo{"o/r", func(_ context.Context, file func(string, []byte)) error {
		for n := range 20 * privateFiles {
			file(fmt.Sprint("f", n), fmt.Appendf(nil, "alpha %d", n))
		}
		return nil
	}}
	judge := Judge{Concurrency: 1, Host: Host{Sources: []Repo{source}, DeadPerMille: 200}}
	examples := map[string]hostedFile{}
	require.NoError(t, deal(t.Context(), source, func(f hostedFile) { examples[fmt.Sprint(f.readers == nil, f.fateAt(200))] = f }))
	public := func(its fate) hostedFile { return examples[fmt.Sprint(true, its)] }
	private := examples[fmt.Sprint(false, untouched)]
	isRight := func(user string, content []byte) bool {
		answer := Answer{Query: Query{User: user, Terms: oneRegex("alpha")}, Blobs: []string{load.BlobID(content)}}
		wrong, err := judge.Check(t.Context(), nil, &Result{Answers: []Answer{answer}})
		require.NoError(t, err)
		return len(wrong) == 0
	}
	require.Len(t, examples, 6)
	require.True(t, isRight("", public(untouched).content))
	require.True(t, isRight("", public(rewritten).rewrittenContent()))
	require.True(t, isRight(private.readers[0], private.content))
	require.False(t, isRight("stranger", private.content))
	require.False(t, isRight("", public(deleted).content))
	require.False(t, isRight("", public(rewritten).content))
	judge.Closed = []string{source.Name}
	require.False(t, isRight("", public(untouched).content))
}
