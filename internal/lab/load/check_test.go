package load

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/corpus/corpustest"
	"github.com/spur-search/spur/internal/lab/queries"
)

// answer returns the right answer to a search for the mark on some files' last lines.
func answer(c *corpus.Corpus, revision int, places []Place) *api.SearchResponse {
	answer := &api.SearchResponse{Commits: map[string]string{}}
	for _, place := range places {
		file, _ := place.Repo.Find(place.Path, revision)
		content := c.Append(nil, file.Blob)
		lines := bytes.Split(bytes.TrimSuffix(content, []byte("\n")), []byte("\n"))
		answer.Commits[place.Repo.Name] = corpus.Commit(revision)
		answer.Results = append(answer.Results, api.Result{
			Blob:      BlobID(content),
			Locations: []api.Location{{Repo: place.Repo.Name, Commit: corpus.Commit(revision), Path: place.Path}},
			Lines:     []api.Line{{Number: len(lines), Text: string(lines[len(lines)-1])}},
		})
	}
	return answer
}

func everything(*corpus.Repo) Right { return Granted }

func TestCheckCatchesEachBrokenPromise(t *testing.T) {
	c := corpustest.New(t, corpus.Spec{Seed: 1, Repos: 40, MeanFiles: 5})
	search := (&Host{Corpus: c}).plantSearch(3)
	search.Readable = everything
	places, err := search.Want(nil)
	require.NoError(t, err)
	require.NoError(t, Check(c, &search, answer(c, 0, places)))

	for message, damage := range map[string]func(*Search, *api.SearchResponse){
		"left out":           func(_ *Search, a *api.SearchResponse) { a.Results = a.Results[1:] },
		"doesn't match":      func(_ *Search, a *api.SearchResponse) { a.Results[0].Lines[0].Text = "other" },
		"line 1 isn't":       func(_ *Search, a *api.SearchResponse) { a.Results[0].Lines[0].Number = 1 },
		"has no lines":       func(_ *Search, a *api.SearchResponse) { a.Results[0].Lines = nil },
		"has the blob":       func(_ *Search, a *api.SearchResponse) { a.Results[0].Blob = a.Results[1].Blob },
		"no such file":       func(_ *Search, a *api.SearchResponse) { a.Results[0].Locations[0].Path = "gone.md" },
		"reports the commit": func(_ *Search, a *api.SearchResponse) { a.Results[0].Locations[0].Commit = "rev1" },
		"shards missing":     func(_ *Search, a *api.SearchResponse) { a.Shards.Missing = 1 },
		"may not read":       func(s *Search, _ *api.SearchResponse) { s.Readable = func(*corpus.Repo) Right { return Denied } },
		"rule it out":        func(s *Search, _ *api.SearchResponse) { s.Repo = places[0].Repo.Name },
	} {
		s, a := search, answer(c, 0, places)
		damage(&s, a)
		require.ErrorContains(t, Check(c, &s, a), message)
	}

	excused := answer(c, 0, places[1:])
	excused.Partial, excused.PartialReasons, excused.Shards.Missing = true, []string{api.ReasonShardsMissing}, 1
	require.NoError(t, Check(c, &search, excused))

	search.Readable = func(*corpus.Repo) Right { return Pending }
	withheld := answer(c, 0, places[1:])
	require.ErrorContains(t, Check(c, &search, withheld), "left out")
	withheld.Lag = api.Lag{Repos: 1, Behind: []api.Behind{{Repo: places[0].Repo.Name, Seconds: 11}}}
	require.NoError(t, Check(c, &search, withheld))
	search.Readable = everything
	require.ErrorContains(t, Check(c, &search, withheld), "left out")
}

func TestCheckCatchesMixedAndStaleCommits(t *testing.T) {
	c := corpustest.New(t, corpus.Spec{Seed: 1, Repos: 1, MeanFiles: 1, MonorepoFiles: 5, MonorepoFileBytes: 200})
	search := RevisionSearch(c.Monorepo(), 1)
	search.Readable = everything
	places, err := search.Want(map[string]string{corpus.MonorepoName: "rev1"})
	require.NoError(t, err)
	require.NoError(t, Check(c, &search, answer(c, 1, places)))
	require.ErrorContains(t, Check(c, &search, answer(c, 0, places)), "after rev1 was searchable")

	mixed, old := answer(c, 1, places), answer(c, 0, places).Results[2]
	mixed.Results[2].Blob, mixed.Results[2].Lines = old.Blob, old.Lines
	require.ErrorContains(t, Check(c, &search, mixed), "has the blob")
}

func TestSearchesHaveThePeakMix(t *testing.T) {
	c := corpustest.New(t, corpus.Spec{Seed: 1, Repos: 5000, MeanFiles: 60})
	random, source := rand.New(rand.NewPCG(1, 1)), queries.FromCorpus(c)
	sampler, err := queries.NewSampler(random, source)
	require.NoError(t, err)
	p := &Player{Host: &Host{Corpus: c}, sampler: sampler, popular: sampler.Sample(random, source, 100), tokens: make([]string, c.Users())}

	const n = 1500
	share, patterns := map[string]float64{}, map[string]int{}
	for range n {
		s := p.nextSearch(random, Share{})
		patterns[s.Pattern]++
		for name, has := range map[string]bool{"org": s.Org != "", "repo": s.Repo != "", "filter": s.Path+s.Language != ""} {
			if has {
				share[name] += 1.0 / n
			}
		}
	}
	require.InDeltaMapValues(t, map[string]float64{"org": 0.15, "repo": 0.25, "filter": 0.25}, share, 0.04)
	once := 0
	for _, times := range patterns {
		once += 1 / times
	}
	require.Greater(t, once, n/2)
}
