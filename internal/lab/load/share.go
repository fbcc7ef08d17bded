package load

import (
	"math"
	"math/rand/v2"

	"github.com/spur-search/spur/internal/lab/corpus"
)

// Share takes a cluster of Shards for a part of one with Of. The zero Share is a whole cluster.
//
// Each shard then gets the traffic that it would get there: all searches that have no scope or an owner's, since
// those reach every shard, and its part of the writes and of the searches in one repository.
//
// Its callers and owners have as small a share of each shard as they would have there.
type Share struct {
	Shards, Of int
	// OwnCallers keeps the callers and owners of the corpus instead, as in one company's cluster. Some then read most of a shard.
	OwnCallers bool
}

// reposPerShard is that of the full size, where 2,000 shards hold 40 million.
const reposPerShard = 20_000

// userFor returns the stand-in for a caller.
func (s Share) userFor(c *corpus.Corpus, user int) int {
	if s.Of == 0 || s.OwnCallers {
		return user
	}
	return c.UserAmong(user, s.Of*reposPerShard)
}

// scopeFor returns a repository whose owner stands in for that of another, from among the first so many.
func (s Share) scopeFor(random *rand.Rand, c *corpus.Corpus, repo *corpus.Repo, loaded int) *corpus.Repo {
	const tries = 1000
	if s.Of == 0 || s.OwnCallers {
		return repo
	}
	first, end := c.OwnersAmong(repo.Owner.Index, s.Of*reposPerShard)
	for try := 0; try < tries && (repo.Owner.Index < first || repo.Owner.Index >= end); try++ {
		repo = c.Repo(random.IntN(loaded))
	}
	return repo
}

// ofWrites returns the fraction of all writes that the part gets.
func (s Share) ofWrites() float64 {
	if s.Of == 0 {
		return 1
	}
	return float64(s.Shards) / float64(s.Of)
}

// ofSearches returns the fraction of the searches in a repository of so many files that the part gets.
func (s Share) ofSearches(files int) float64 {
	if s.Of == 0 {
		return 1
	}
	reach := func(shards int) float64 { return 1 - math.Pow(1-1/float64(shards), float64(files)) }
	return reach(s.Of) / reach(s.Shards)
}

// takes draws whether the part gets a search.
func (s Share) takes(random *rand.Rand, c *corpus.Corpus, search Search) bool {
	if s.Of == 0 || search.Repo == "" {
		return true
	}
	repo, _ := c.Named(search.Repo)
	return random.Float64() < s.ofSearches(repo.Len())
}
