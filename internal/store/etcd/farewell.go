package etcd

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/base/wait"
)

// farewell is what a member's disk held when it stopped cleanly. It leaves that in the memory of other members, where no rollback reaches it.
//
// If the disk holds the same at the next start, and the member hasn't run in between, it has forgotten nothing. The second half
// matters, since a copy that was made while the member was stopped matches its farewell for ever. So a farewell counts only once:
//
//   - It is left with n/2 of the n-1 others, and counts only if all of those give it back.
//   - A member forgets it as soon as its owner asks for that member's state.
//   - Any start has asked either all of its keepers, or over n/2 of the others, and so at least one keeper.
//   - A keeper takes it only with the ticket from its last answer to the owner. So it can't arrive late, after the next start.
//
// Only an unchecked start may have asked no keeper. It goes on asking: see endFarewells.
//
// A crash leaves no farewell, and a keeper's restart loses it. The member is then admitted in another way.
type farewell struct {
	// ID tells it from an earlier one, of which some keeper was never asked.
	ID   string  `json:"id"`
	Disk holding `json:"disk"`
}

// holding is all that Raft requires a member to remember. Within a founding, two logs with the same tail are the same.
type holding struct {
	Founding string `json:"founding"`
	Tail     tail   `json:"tail"`
	Ballot   ballot `json:"ballot"`
}

// keeper holds the other members' farewells. It is safe for concurrent use.
type keeper struct {
	mu       sync.Mutex
	byMember map[string]keptFarewell
}

type keptFarewell struct {
	farewell
	ticket string
}

// giveBack forgets a member's farewell, and returns it with a ticket for the next.
func (k *keeper) giveBack(member string) (_ farewell, ticket string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	kept, next := k.byMember[member], keptFarewell{ticket: rand.Text()}
	if k.byMember == nil {
		k.byMember = map[string]keptFarewell{}
	}
	k.byMember[member] = next
	return kept.farewell, next.ticket
}

func (k *keeper) keep(member, ticket string, f farewell) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if ticket == "" || k.byMember[member].ticket != ticket {
		return errors.New("that member has asked again since")
	}
	k.byMember[member] = keptFarewell{farewell: f}
	return nil
}

// attests reports whether the answers of some of so many members prove that a disk is as its member left it.
func attests(others []state, members int, disk holding) bool {
	keepers := map[string]int{}
	for _, other := range others {
		if other.Farewell.ID != "" && other.Farewell.Disk == disk {
			keepers[other.Farewell.ID]++
		}
	}
	return slices.Contains(slices.Collect(maps.Values(keepers)), members/2)
}

// isAttested must be called before the peer port opens. A member that has said that it waits may be counted on to go on waiting.
func (m *member) isAttested(ctx context.Context) bool {
	if m.disk.suspect || m.disk.empty() {
		return false
	}
	disk, members := holding{*m.founding.Load(), m.disk.tail, m.disk.ballot}, len(m.Members)
	others, _ := m.askOthers(ctx, func(others []state) bool { return attests(others, members, disk) || canRejoin(others, members) })
	return attests(others, members, disk)
}

// endFarewells asks each other member until it has answered once, and so has forgotten this member's farewell.
// Until then, a keeper would attest a copy of the disk from before this start.
func (m *member) endFarewells(ctx context.Context) {
	var asking sync.WaitGroup
	for name := range m.Members {
		if name == m.Name {
			continue
		}
		asking.Go(func() {
			for m.call(ctx, name, statePath, nil, nil) != nil {
				if !wait.Sleep(ctx, pollPause) {
					return
				}
			}
		})
	}
	asking.Wait()
	if ctx.Err() == nil {
		m.Log.Info("every member has answered since the unchecked start")
	}
}

// sayFarewell must be called only once etcd has stopped for good.
func (m *member) sayFarewell() error {
	ctx, cancel := context.WithTimeout(context.Background(), callLimit)
	defer cancel()
	disk := readDisk(m.Dir, m.Log)
	if disk.suspect {
		return errors.New("its disk is suspect")
	}
	needed := len(m.Members) / 2
	others, _ := m.askOthers(ctx, func(others []state) bool { return len(runningOf(others)) == needed })
	keepers := runningOf(others)
	if len(keepers) != needed {
		return fmt.Errorf("only %d other members run", len(keepers))
	}
	f := farewell{rand.Text(), holding{*m.founding.Load(), disk.tail, disk.ballot}}
	encoded, err := json.Marshal(f)
	if err != nil {
		return err
	}
	for _, other := range keepers {
		if err := m.call(ctx, other.Name, farewellPath, url.Values{"ticket": {other.Ticket}, "farewell": {string(encoded)}}, nil); err != nil {
			return err
		}
	}
	return nil
}
