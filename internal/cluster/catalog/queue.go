package catalog

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// maxCommandBytes leaves room in an entry for the leader's decisions, such as a first placement.
	maxCommandBytes = log.MaxPayload * 5 / 8
	// Searches wait for the entry being applied, so it takes only a few milliseconds' worth of
	// commands and of pushes to publish. If appends are slow it takes one for each timePerCommand
	// of the last, up to maxCommands, so that a slow etcd still carries ten times the peak.
	usualCommands  = 64
	maxCommands    = 1000
	timePerCommand = 200 * time.Microsecond
	// membersPerCommand is how many members of teams take as long to fold as one usual command.
	membersPerCommand = 32
	// maxQueued is several seconds of writing at full speed.
	maxQueued = 32 * maxCommands
)

// queue holds commands from their arrival until their entry is applied.
type queue struct {
	// wake tells the leader's loop that there may be something to write.
	wake chan struct{}

	mu      sync.Mutex
	waiting []*ticket
	// sent holds the commands of the entry being appended, by id.
	sent   map[string][]*ticket
	closed bool
}

type ticket struct {
	ctx context.Context
	cmd *wire.Command
	// result gets nil if the outcome is unknown.
	result chan *wire.Result
}

func newQueue() queue { return queue{wake: make(chan struct{}, 1), sent: map[string][]*ticket{}} }

func (q *queue) poke() {
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// submit queues a command and waits for its result.
func (q *queue) submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	if size := cmd.SizeVT(); size > maxCommandBytes {
		return nil, api.Errorf(api.CodeTooLarge, "Split it into smaller changes.", "the change takes %d bytes in the log, and the limit is %d", size, maxCommandBytes)
	}
	t := &ticket{ctx, cmd, make(chan *wire.Result, 1)}
	q.mu.Lock()
	full := len(q.waiting) >= maxQueued || q.closed
	if !full {
		q.waiting = append(q.waiting, t)
	}
	q.mu.Unlock()
	if full {
		return nil, rpc.Unavailable("this catalog can't take more writes now")
	}
	q.poke()
	select {
	case result := <-t.result:
		if result == nil {
			return nil, errNotLeader
		}
		return result, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// commandLimit returns how many commands an entry may have, given how long it took to decide and append the last.
func commandLimit(overhead time.Duration) int {
	return min(max(usualCommands, int(overhead/timePerCommand)), maxCommands)
}

// take returns the commands for the next entry. One whose caller has left is dropped. Without mayAnchor, it stops before a checkpoint of the catalog.
func (q *queue) take(limit int, membersMoved func(*wire.Command) int, mayAnchor bool) (commands []*wire.Command) {
	q.mu.Lock()
	defer q.mu.Unlock()
	members := 0
	for size := 0; len(q.waiting) > 0; q.waiting = q.waiting[1:] {
		t := q.waiting[0]
		if t.ctx.Err() != nil {
			continue
		}
		size += t.cmd.SizeVT()
		members += membersMoved(t.cmd)
		manyMembers := members > limit*membersPerCommand && len(commands) > 0
		if size > maxCommandBytes || len(commands) == limit || manyMembers || commitsOwnCheckpoint(t.cmd) && !mayAnchor {
			q.poke()
			break
		}
		commands = append(commands, t.cmd)
		q.sent[string(t.cmd.Id)] = append(q.sent[string(t.cmd.Id)], t)
	}
	slices.SortStableFunc(commands, func(a, b *wire.Command) int { return cmp.Compare(turnOf(a), turnOf(b)) })
	return commands
}

// The turns in an entry. Its commands are all in flight together, so callers could have seen any order.
const (
	usualTurn = iota
	// An embargo goes by the teams before its entry, so it holds back those who join anywhere in that
	// entry. A join's answer can wait only for the pushes and embargoes that came before it.
	teamsTurn
	// A stream of repeated pushes must not overtake every other write to their repository.
	repeatsTurn
)

func turnOf(cmd *wire.Command) int {
	switch {
	case cmd.GetSetTeam() != nil || cmd.GetChangeTeam() != nil || cmd.GetDraftTeam() != nil:
		return teamsTurn
	case cmd.GetAccept().GetRepeat():
		return repeatsTurn
	}
	return usualTurn
}

func (q *queue) empty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting) == 0
}

// settle takes the commands that have results off the queue. Their callers wait until answer is called.
func (q *queue) settle(results map[string]*wire.Result) (answer func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	var settled []*ticket
	for id := range results {
		settled = append(settled, q.sent[id]...)
		delete(q.sent, id)
	}
	return func() {
		for _, t := range settled {
			t.result <- results[string(t.cmd.Id)]
		}
	}
}

// close refuses later commands, which nothing would ever take.
func (q *queue) close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	q.abandon()
}

// abandon sends every caller off to retry, with the same id, at whoever leads.
func (q *queue) abandon() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, tickets := range q.sent {
		q.waiting = append(q.waiting, tickets...)
	}
	for _, t := range q.waiting {
		t.result <- nil
	}
	q.waiting = nil
	clear(q.sent)
}
