package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// A restarting member can't tell a disk that lags from one that was rolled back
// and has forgotten what it acknowledged. So it starts in one of two ways, each
// of which is safe if any one disk has forgotten anything.
//
// If the other two have a leader, it rejoins. They change leader, which voids
// its old votes and the leader's record of what it holds. Then each applies a
// new write, and so holds every committed entry. Nothing now rests on this
// disk, and the member is an ordinary follower that is behind.
//
// Otherwise the members that are waiting compare logs, and the one with the
// shortest goes on waiting. The two that run hold the longest log of all three,
// which has every committed entry, and Raft can elect only a holder of that
// log. The third then rejoins.

const (
	// pollPause is short, since a whole cluster's restart waits on it.
	pollPause = 100 * time.Millisecond
	// complainEvery spaces out the lines that say why a member is waiting.
	complainEvery = 5 * time.Second
)

// state is what a member tells the others.
type state struct {
	Name    string `json:"name"`
	Waiting bool   `json:"waiting"`
	Leads   bool   `json:"leads"`
	// Tail can't change while the member waits. Afterwards only its term is kept up.
	Tail tail `json:"tail"`
	// Founding names the Raft cluster that its log is of. It is "" until the member has learnt that.
	Founding string `json:"founding"`
}

// compare orders logs as Raft does. Names break ties, so all members agree on who waits.
func (s state) compare(other state) int {
	return cmp.Or(cmp.Compare(s.Tail.Term, other.Tail.Term), cmp.Compare(s.Tail.Index, other.Tail.Index), cmp.Compare(other.Name, s.Name))
}

type verdict int

const (
	rejoin verdict = iota + 1
	elect
)

// judge says how a waiting member may start, or else why it may not yet.
func judge(self state, others []state) (verdict, error) {
	if !slices.ContainsFunc(others, func(s state) bool { return s.Waiting }) {
		if slices.ContainsFunc(others, func(s state) bool { return s.Leads }) {
			return rejoin, nil
		}
		return 0, errors.New("the others have no leader yet")
	}
	if !slices.ContainsFunc(others, func(s state) bool { return s.Waiting && s.compare(self) < 0 }) {
		return 0, errors.New("a member with a longer log starts first")
	}
	if self.Tail == (tail{}) && slices.ContainsFunc(others, func(s state) bool { return s.Tail.used() }) {
		return 0, errors.New("two members have lost their disks, so acknowledged writes may be gone; --unchecked accepts that, or `spur recover` goes on from the object store")
	}
	return elect, nil
}

// join waits until it is safe to start etcd, and starts it.
func (m *member) join(ctx context.Context) (*etcdserver.EtcdServer, error) {
	if len(m.Members) == 1 {
		return m.start(true)
	}
	unchecked, err := m.disk.spendOverride(m.Unchecked)
	if err != nil {
		return nil, err
	}
	if m.Unchecked && !unchecked {
		m.Log.Warn("ignoring --unchecked, which was used for an earlier start; to use it again, first start without it")
	}
	complained := time.Now()
	for {
		how, err := m.admit(ctx)
		m.admitted.Store(err == nil)
		if err == nil {
			m.Log.Info("starting", "rejoining", how == rejoin, "term", m.disk.tail.Term, "index", m.disk.tail.Index)
			return m.start(how == elect)
		}
		// The override is the last resort, as it may have been left set on a disk that is new.
		if unchecked {
			m.Log.Warn("starting unchecked: if this disk is old, acknowledged writes may be lost", "overriding", err)
			m.admitted.Store(true)
			return m.start(false)
		}
		if time.Since(complained) >= complainEvery {
			complained = time.Now()
			m.Log.Warn("held back from voting", "reason", err)
		}
		select {
		case <-time.After(pollPause):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// admit makes one attempt to earn the right to start.
func (m *member) admit(ctx context.Context) (verdict, error) {
	others, err := m.askOthers(ctx)
	if err != nil {
		return 0, err
	}
	members, err := discountStrangers(append([]state{m.state()}, others...))
	if err != nil {
		return 0, err
	}
	self := members[0]
	how, err := judge(self, members[1:])
	if how != rejoin {
		return how, err
	}
	// From here on, no other member may count on this one to go on waiting.
	m.admitted.Store(true)
	leader := others[slices.IndexFunc(others, func(s state) bool { return s.Leads })]
	if err := m.call(ctx, leader.Name, handOverPath, nil); err != nil {
		return 0, fmt.Errorf("change the leader: %w", err)
	}
	for _, other := range others {
		if err := m.call(ctx, other.Name, catchUpPath, nil); err != nil {
			return 0, fmt.Errorf("write through the others: %w", err)
		}
	}
	if m.disk.suspect || self.Tail == (tail{}) {
		m.founding.Store(new(""))
		m.Log.Info("fetching all data from the others")
		return rejoin, m.disk.wipe()
	}
	return rejoin, nil
}

func (m *member) askOthers(ctx context.Context) ([]state, error) {
	var others []state
	for name := range m.Members {
		if name == m.Name {
			continue
		}
		var other state
		if err := m.call(ctx, name, statePath, &other); err != nil {
			return nil, fmt.Errorf("every member must answer: %w", err)
		}
		if other.Name != name {
			return nil, fmt.Errorf("the address of %s is answered by %s", name, other.Name)
		}
		others = append(others, other)
	}
	return others, nil
}

func (m *member) state() state {
	s := state{Name: m.Name, Waiting: !m.admitted.Load(), Tail: m.disk.tail, Founding: *m.founding.Load()}
	if server := m.running.Load(); server != nil {
		s.Leads = server.Leader() == server.MemberID()
		s.Tail.Term = max(s.Tail.Term, server.Term())
	}
	return s
}
