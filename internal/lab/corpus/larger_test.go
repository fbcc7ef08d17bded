package corpus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/corpus/corpustest"
)

func TestAStandInHasTheShareOfALargerCorpus(t *testing.T) {
	const repos, widest, sample = 500_000, 7, 150_000
	c := corpustest.New(t, corpus.Spec{Seed: 1, Repos: repos, MeanFiles: 1})
	larger := corpustest.New(t, corpus.Spec{Seed: 1, Repos: 8 * repos, MeanFiles: 1})
	count := func(in *corpus.Corpus, holds func(*corpus.Repo) bool) (count float64) {
		for index := range sample {
			if holds(in.Repo(index)) {
				count++
			}
		}
		return count
	}
	readBy := func(user int) func(*corpus.Repo) bool {
		return func(r *corpus.Repo) bool { return !r.Public && r.ReadableBy(user) }
	}
	require.Equal(t, widest, c.UserAmong(widest, repos))
	require.InEpsilon(t, count(larger, readBy(widest)), count(c, readBy(c.UserAmong(widest, 8*repos))), 0.4)

	small := corpustest.New(t, corpus.Spec{Seed: 1, Repos: 4400, MeanFiles: 1})
	for user := range small.Users() {
		require.Less(t, small.UserAmong(user, 100*repos), small.Users())
	}

	first, end := c.OwnersAmong(1, 8*repos)
	ofStandIns := count(c, func(r *corpus.Repo) bool { return first <= r.Owner.Index && r.Owner.Index < end })
	ofPeers := count(larger, func(r *corpus.Repo) bool { return r.Owner.Index/8 == 1 })
	require.InEpsilon(t, ofPeers/8, ofStandIns/float64(end-first), 0.3)
}
