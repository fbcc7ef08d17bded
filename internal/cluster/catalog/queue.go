package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// maxCommandBytes leaves room in an entry for the leader's decisions, such as a first placement.
	maxCommandBytes = log.MaxPayload * 5 / 8
	// Searches wait for the entry being applied, so it takes only a few milliseconds' worth of
	// commands. If appends are slow it takes one for each timePerCommand
	// of the last, up to maxCommands, so that a slow etcd still carries ten times the peak.
	usualCommands  = 64
	maxCommands    = 1000
	timePerCommand = 200 * time.Microsecond
	// Publishing a push takes a fifth as long as accepting it. An entry may publish more than it accepts, or a leader that is behind would never shorten its backlog.
	publishedPerCommand = 2
	// membersPerCommand is how many members of teams take as long to fold as one usual command.
	membersPerCommand = 32
	// maxQueued in one line is several seconds of writing at full speed.
	maxQueued = 32 * maxCommands
)

// The lines of the queue. Pushes and new tokens come by the thousand, from an import or from a host that signs everyone in. Any user can change watches.
const (
	otherLine = iota
	pushesLine
	tokensLine
	lines
)

func lineOf(cmd *wire.Command) int {
	switch {
	case cmd.GetAccept() != nil:
		return pushesLine
	case cmd.GetAddToken() != nil, cmd.GetAddWatch() != nil, cmd.GetDeleteWatch() != nil:
		return tokensLine
	}
	return otherLine
}

// queue holds commands from their arrival until their entry is applied. Its lines take turns, so a flood in one delays no removal of access.
// Nothing depends on the order of commands that wait together, since they may have reached the leader in any.
type queue struct {
	// wake tells the leader's loop that there may be something to write.
	wake chan struct{}

	mu      sync.Mutex
	waiting [lines][]*ticket
	// turn is the line that gives the next command, if it has one.
	turn int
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
	if !q.add(t) {
		return nil, rpc.Unavailable("this catalog can't take more writes now")
	}
	q.poke()
	select {
	case result := <-t.result:
		if result == nil {
			return nil, follower.ErrNotLeader
		}
		return result, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// add reports false if the queue is closed, or the command's line is full.
func (q *queue) add(t *ticket) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	line := &q.waiting[lineOf(t.cmd)]
	if len(*line) >= maxQueued || q.closed {
		return false
	}
	*line = append(*line, t)
	return true
}

// next returns the command whose turn it is, or nil. It drops those whose callers have left. The caller holds mu.
func (q *queue) next() *ticket {
	for range lines {
		for line := &q.waiting[q.turn]; len(*line) > 0; *line = (*line)[1:] {
			if first := (*line)[0]; first.ctx.Err() == nil {
				return first
			}
		}
		q.turn = (q.turn + 1) % lines
	}
	return nil
}

// commandLimit returns how many commands an entry may have, given how long it took to decide and append the last.
// Every replica of every shard works on each entry, so at a wide cluster's slower pace, entries get larger before they get more frequent.
func commandLimit(overhead, pace time.Duration) int {
	return min(max(int(usualCommands*pace/leastPace), int(overhead/timePerCommand)), maxCommands)
}

// take returns the commands for the next entry. Without mayAnchor, it stops before a checkpoint of the catalog.
func (q *queue) take(limit int, membersMoved func(*wire.Command) int, mayAnchor bool) (commands []*wire.Command) {
	q.mu.Lock()
	defer q.mu.Unlock()
	size, members := 0, 0
	for t := q.next(); t != nil; t = q.next() {
		size += t.cmd.SizeVT()
		members += membersMoved(t.cmd)
		manyMembers := members > limit*membersPerCommand && len(commands) > 0
		if size > maxCommandBytes || len(commands) == limit || manyMembers || commitsOwnCheckpoint(t.cmd) && !mayAnchor {
			q.poke()
			break
		}
		q.waiting[q.turn] = q.waiting[q.turn][1:]
		q.turn = (q.turn + 1) % lines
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
	return q.next() == nil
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
	for _, tickets := range slices.AppendSeq(q.waiting[:], maps.Values(q.sent)) {
		for _, t := range tickets {
			t.result <- nil
		}
	}
	clear(q.waiting[:])
	clear(q.sent)
}
