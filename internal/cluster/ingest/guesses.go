package ingest

import (
	"sync"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/lru"
)

const (
	// maxWrongRepeats is several times what pushers that race with each other send.
	maxWrongRepeats = 20
	// countedPushesBytes holds some tens of thousands of counts.
	countedPushesBytes = 4 << 20
)

// guesses counts the repeats of each push, by tokens that can only push, that had other files. It is safe for concurrent use.
//
// A true repeat gets 200 and any other a refusal, so each tests a guess at what the token can't read. After a few wrong ones, all are refused alike.
type guesses struct {
	mu    sync.Mutex
	wrong *lru.Cache[acknowledgedPush, int]
}

type acknowledgedPush struct {
	repo   uint32
	number uint64
}

func newGuesses() *guesses {
	return &guesses{wrong: lru.New[acknowledgedPush, int](countedPushesBytes)}
}

// answer takes a repeat's refusal, which is nil for a true one, and returns what its sender may be told.
func (g *guesses) answer(push acknowledgedPush, refusal error) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	count, _ := g.wrong.Get(push)
	if count >= maxWrongRepeats {
		return api.Errorf(api.CodeBaseMismatch, "There is nothing to send. Give any other files a commit of their own.",
			"that commit is acknowledged already, and has been repeated with other files too often to be compared again")
	}
	if refusal != nil {
		g.wrong.Add(push, count+1, 0)
	}
	return refusal
}
