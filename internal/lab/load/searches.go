package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/queries"
)

// The shares of ordinary searches, in percent. Common words repeat even when
// drawn afresh, so popularPercent is low enough that half of all never repeat.
const (
	plantedPercent  = 5
	orgPercent      = 15
	repoPercent     = 25
	filteredPercent = 25
	popularPercent  = 30
	popularQueries  = 2000
)

func percent(random *rand.Rand, p int) bool { return random.IntN(100) < p }

// flips reports whether the traffic makes a private repository public now and then.
func flips(repo *corpus.Repo) bool { return !repo.Public && repo.Index%8 == 3 }

// As makes a user the caller of a search.
func (p *Player) As(user int, s Search) Search {
	s.User, s.Token = corpus.UserName(user), p.tokens[user]
	s.Readable = func(repo *corpus.Repo) Right {
		if repo.ReadableBy(user) {
			return Granted
		}
		return Stranger(repo)
	}
	return s
}

func (p *Player) nextSearch(random *rand.Rand, share Share) Search {
	c := p.Corpus
	user := corpus.Zipf(random.Uint64(), c.Users())
	if p.evenUsers {
		user = random.IntN(c.Users())
	}
	user = share.userFor(c, user)
	repo, source := c.Repo(corpus.Zipf(random.Uint64(), p.Loaded())), queries.FromCorpus(c)
	var s Search
	switch choice := random.IntN(100); {
	case choice < plantedPercent:
		return p.As(user, p.plantSearch(random.IntN(p.Loaded())))
	case choice < plantedPercent+orgPercent:
		repo = share.scopeFor(random, c, repo, p.Loaded())
		s.Org = repo.Owner.Name
	case choice < plantedPercent+orgPercent+repoPercent:
		s.Repo = repo.Name
	}
	if s.Org != "" || s.Repo != "" {
		// People search the repositories that they can read, for words that are in them.
		source = queries.FromRepo(c, repo)
		if !repo.ReadableBy(user) {
			user = repo.Owner.Members[random.IntN(len(repo.Owner.Members))]
		}
	}
	if percent(random, popularPercent) {
		s.Query = p.popular[corpus.Zipf(random.Uint64(), len(p.popular))]
	} else {
		s.Query = p.sampler.Ordinary(random, source)
	}
	if filtered := percent(random, filteredPercent); filtered && percent(random, 50) {
		s.Language = repo.Language()
	} else if filtered {
		s.Path = []string{"src/", "lib/", "internal/", "test"}[random.IntN(4)]
	}
	return p.As(user, s)
}

// WideSearches draws ordinary searches that reach every shard of a large cluster.
func (p *Player) WideSearches(count int, share Share) (list []Search) {
	for len(list) < count {
		s := p.nextSearch(p.random, share)
		if s.Repo == "" {
			list = append(list, s)
		}
	}
	return list
}

func (p *Player) ordinarySearches(share Share) event {
	return func(ctx context.Context, random *rand.Rand, due time.Time) {
		s := p.nextSearch(random, share)
		if share.takes(random, p.Corpus, s) {
			time.Sleep(time.Until(due))
			p.search(ctx, s, due)
		}
	}
}

func (p *Player) weakSearch(ctx context.Context, random *rand.Rand, due time.Time) {
	s := p.As(random.IntN(p.Corpus.Users()), Search{Query: p.sampler.Weak(random)})
	time.Sleep(time.Until(due))
	p.search(ctx, s, due)
}

// Stranger is the rights of a caller who is in no team and on no list.
func Stranger(repo *corpus.Repo) Right {
	switch {
	case repo.Public:
		return Granted
	case flips(repo):
		return Changing
	}
	return Denied
}

func (p *Player) search(ctx context.Context, s Search, due time.Time) {
	p.record(p.Ask(ctx, s, due))
}

// Ask makes a search, and checks the answer once the clock has stopped.
func (h *Host) Ask(ctx context.Context, s Search, due time.Time) (Sample, error) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	req := s.Request()
	answer, err := h.Search(ctx, s.Token, req)
	sample := Sample{Due: due, Class: s.Class, Wait: time.Since(due), Outcome: outcomeOf(err)}
	if err == nil {
		sample.Reasons, sample.Missing = answer.PartialReasons, answer.Shards.Missing
		err = h.check(&s, answer)
		if err != nil {
			sample.Outcome = OutcomeWrong
		}
	}
	if err != nil {
		return sample, fmt.Errorf("%s: %w", req.Query, err)
	}
	return sample, nil
}

func (h *Host) check(s *Search, answer *api.SearchResponse) error {
	if h.Judge != nil {
		return h.Judge(s, answer)
	}
	return Check(h.Corpus, s, answer)
}
