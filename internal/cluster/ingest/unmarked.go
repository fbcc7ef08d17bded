package ingest

import (
	"sync"

	"github.com/spur-search/spur/internal/base/lru"
)

const (
	// marksFormat is the first format in which every gateway marks a token's push.
	marksFormat = 7
	// maxWrongRepeats is several times what pushers that race with each other send.
	maxWrongRepeats = 20
	// countedPushesBytes holds some tens of thousands of counts.
	countedPushesBytes = 4 << 20
)

// unmarkedPushes serves only until an upgrade is finished. It is safe for concurrent use.
//
// A gateway of the last release doesn't mark a push, and its pusher's retry may come here. So until the upgrade
// is finished, any token may repeat an unmarked push, as it may at such a gateway, but can test only a few guesses at it.
type unmarkedPushes struct {
	mu           sync.Mutex
	wrongRepeats *lru.Cache[acknowledgedPush, int]
}

type acknowledgedPush struct {
	repo   uint32
	number uint64
}

func newUnmarkedPushes() *unmarkedPushes {
	return &unmarkedPushes{wrongRepeats: lru.New[acknowledgedPush, int](countedPushesBytes)}
}

// mayCompare counts a repeat if it is wrong, and reports whether its sender may be told how it compares.
func (u *unmarkedPushes) mayCompare(push acknowledgedPush, isWrong bool) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	count, _ := u.wrongRepeats.Get(push)
	if isWrong && count < maxWrongRepeats {
		u.wrongRepeats.Add(push, count+1, 0)
	}
	return count < maxWrongRepeats
}

// mayBeUnmarkedTokens reports whether the last push may be a token's, though it has no mark.
func (p *push) mayBeUnmarkedTokens() bool {
	return p.before.Format < marksFormat && markOf(p.last.GetDigest()) == nil
}
