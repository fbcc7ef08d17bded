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
type Share struct{ Shards, Of int }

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
