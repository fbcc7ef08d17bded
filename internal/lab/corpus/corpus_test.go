package corpus_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/corpus/corpustest"
)

var small = corpus.Spec{Seed: 1, Repos: 60, MeanFiles: 12, MonorepoFiles: 450, MonorepoFileBytes: 100}

func TestSameSeedSameBytesInAnyOrder(t *testing.T) {
	first := corpustest.New(t, small)
	model, err := corpustest.Learn()
	require.NoError(t, err)
	second, err := corpus.New(model, small)
	require.NoError(t, err)
	require.Equal(t, first.Fingerprint, second.Fingerprint)

	for index := range small.Repos {
		for number, file := range slices.Backward(slices.Collect(first.Repo(index).Files())) {
			again := second.Repo(index).File(number)
			require.Equal(t, file.Path, again.Path)
			require.Equal(t, "x"+string(first.Append(nil, file.Blob)), string(second.Append([]byte("x"), again.Blob)))
		}
	}
	other := small
	other.Seed++
	require.NotEqual(t, first.Repo(0).File(0), corpustest.New(t, other).Repo(0).File(0))
}

func TestShape(t *testing.T) {
	// In a smaller corpus, a few large and much forked repositories sway the means.
	stats := corpustest.New(t, corpus.Spec{Seed: 1, Repos: 30_000, MeanFiles: 60}).Measure()
	t.Logf("%+v", stats)
	require.InEpsilon(t, 60, stats.Files/stats.Repos, 0.25)
	require.InEpsilon(t, 8000, stats.Bytes/stats.Files, 0.2)
	require.InEpsilon(t, 2500, stats.MedianFile, 0.1)
	require.InEpsilon(t, 5, float64(stats.Bytes)/float64(stats.UniqueBytes), 0.25)
	require.InEpsilon(t, 0.3, float64(stats.Private)/float64(stats.Repos), 0.1)
	require.Greater(t, stats.LargestRepo, 50*60)
}

func TestVocabularyKeepsGrowing(t *testing.T) {
	c := corpustest.New(t, corpus.Spec{Seed: 1, Repos: 1, MeanFiles: 1, MonorepoFiles: 2400, MonorepoFileBytes: 8000})
	words, sizes := map[string]bool{}, []int{}
	for number := range c.MonorepoFiles {
		for _, word := range corpus.Words(c.Append(nil, c.Monorepo().File(number).Blob)) {
			words[string(word)] = true
		}
		if number%1200 == 1199 {
			sizes = append(sizes, len(words))
		}
	}
	// The first half is already several times the source, so a generator that only copied would have stopped.
	require.Greater(t, sizes[1], sizes[0]*14/10)
}

func TestPlantsAreWhereTheyAreSaidToBe(t *testing.T) {
	c := corpustest.New(t, small)
	found := map[string][]int{}
	for index := range c.Repos {
		for file := range c.Repo(index).Files() {
			text := c.Append(nil, file.Blob)
			require.True(t, utf8.Valid(text) || bytes.Contains(text, []byte{0}), file.Path)
			for _, word := range corpus.Words(text) {
				if bytes.HasPrefix(word, []byte("planted_")) || string(word) == corpus.SharedMark {
					found[string(word)] = append(found[string(word)], index)
				}
			}
		}
	}
	require.Len(t, found[corpus.SharedMark], c.Repos*5/6)
	require.Len(t, found, c.Plants()+1)
	for index := range c.Repos {
		require.Equal(t, c.Plant(index).Repos, found[c.Plant(index).Word])
	}
}

func TestFindAndMarkedAgreeWithReplayedPushes(t *testing.T) {
	c := corpustest.New(t, small)
	for _, repo := range []*corpus.Repo{c.Repo(0), c.Repo(7), c.Repo(31), c.Repo(c.Repos + 5), c.Monorepo()} {
		named, ok := c.Named(repo.Name)
		require.True(t, ok)
		require.Equal(t, repo, named)

		tree := map[string]corpus.File{}
		for file := range repo.Files() {
			tree[file.Path] = file
		}
		require.Len(t, tree, repo.Len(), "paths are distinct")
		for revision := 1; revision < 12; revision++ {
			change, count := repo.Change(revision)
			require.Len(t, slices.Collect(change), count)
			for file := range change {
				tree[file.Path] = file
			}
			var marked []string
			for _, path := range slices.Sorted(maps.Keys(tree)) {
				file, ok := repo.Find(path, revision)
				require.Equal(t, !tree[path].Deleted, ok, path)
				if ok {
					require.Equal(t, tree[path], file)
				}
				if ok && bytes.Contains(c.Append(nil, file.Blob), []byte(corpus.RevisionMark)) {
					marked = append(marked, path)
				}
			}
			var said []string
			for _, file := range repo.Marked(revision) {
				said = append(said, file.Path)
			}
			require.Equal(t, marked, slices.Sorted(slices.Values(said)))
		}
	}
	_, ok := c.Named("someone/else-3")
	require.False(t, ok)
}

func TestReadableByAgreesWithSettingsAndTeams(t *testing.T) {
	c := corpustest.New(t, corpus.Spec{Seed: 1, Repos: 1000, MeanFiles: 1})
	principals := map[string][]string{}
	for team := range c.Teams() {
		for _, member := range team.Members {
			principals[member] = append(principals[member], "team:"+team.Name)
		}
	}
	for index := range c.Repos {
		repo := c.Repo(index)
		settings := repo.Settings()
		for user := range c.Users() {
			name := corpus.UserName(user)
			listed := slices.ContainsFunc(settings.Readers, func(reader string) bool {
				return reader == "user:"+name || slices.Contains(principals[name], reader)
			})
			require.Equal(t, settings.Public || listed, repo.ReadableBy(user))
		}
	}
}

func TestLearnRefusesAFolderWithoutCode(t *testing.T) {
	_, err := corpus.Learn(t.TempDir())
	require.ErrorContains(t, err, "too little source code")
}

func BenchmarkWrite(b *testing.B) {
	source, err := corpus.GoSource()
	require.NoError(b, err)
	model, err := corpus.Learn(source)
	require.NoError(b, err)
	c, err := corpus.New(model, corpus.Spec{Seed: 1, Repos: 600_000, MeanFiles: 60})
	require.NoError(b, err)
	var text []byte
	total := 0
	for index := 0; b.Loop(); index++ {
		for file := range c.Repo(index).Files() {
			text = c.Append(text[:0], file.Blob)
			total += len(text)
		}
	}
	b.ReportMetric(float64(total)/1e6/b.Elapsed().Seconds(), "MB/s")
}
