package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

const (
	// pollPause is short, since a whole cluster's restart waits on it.
	pollPause = 100 * time.Millisecond
	// complainEvery spaces out the lines that say why a member is waiting.
	complainEvery = 5 * time.Second
)

// admission is a way in which a member may start.
//
// Raft assumes that a member never forgets a vote or an entry. A disk that was rolled back has forgotten both, and from the
// inside it looks just like a clean one. So a member starts only on a proof from outside its disk. A member that runs has had
// its proof, and is trusted. Each proof holds while fewer than a majority of the disks have forgotten anything.
type admission int

const (
	// rejoin is for any disk, while a majority runs without this member. That majority changes leader, and then commits a new write.
	//
	// Any quorum that counted this member's earlier life shares another member with that majority. So the new leader has every
	// committed entry, and with the write so has a majority that excludes this disk. Every later election needs one of them.
	// A candidate that still holds a forgotten vote lacks the write, so none of them votes for it, and a second vote in
	// that term elects no second leader. The new leader has no record of what this member held. It is a follower that is behind.
	//
	// Of five members, one more may be down meanwhile. Of three, none: the one that runs can't know what the other two committed without it.
	rejoin admission = iota + 1

	// elect is for any disk, while nobody leads. Every member must answer. Those with the longest logs start until exactly a majority
	// runs, and the rest go on waiting. A quorum then needs every member that runs, and one of those has the longest log of all.
	// That has every committed entry, and Raft elects no shorter one. The rest then rejoin.
	//
	// A silent member might be running, and make a quorum without the longest log. That is why all must answer.
	elect
)

func (a admission) String() string {
	return [...]string{rejoin: "rejoin", elect: "elect"}[a]
}

// state is what a member tells the others.
type state struct {
	Name    string `json:"name"`
	Waiting bool   `json:"waiting"`
	// Starting says that it no longer waits, and that etcd doesn't run yet.
	Starting bool `json:"starting"`
	Leads    bool `json:"leads"`
	// Tail can't change while the member waits. Afterwards only its term is kept up.
	Tail tail `json:"tail"`
	// Founding names the Raft cluster that its log is of. It is "" until the member has learnt that.
	Founding string `json:"founding"`
	// Vacant says that it runs, and has yet to find an entry of Spur's log in its database.
	Vacant bool `json:"vacant"`
}

// compare orders logs as Raft does. Names break ties, so all members agree on who waits.
func (s state) compare(other state) int {
	return cmp.Or(cmp.Compare(s.Tail.Term, other.Tail.Term), cmp.Compare(s.Tail.Index, other.Tail.Index), cmp.Compare(other.Name, s.Name))
}

func (s state) leads() bool { return s.Leads }

// runningOf returns the members whose etcd runs, by name.
func runningOf(members []state) []state {
	running := slices.DeleteFunc(slices.Clone(members), func(s state) bool { return s.Waiting || s.Starting })
	slices.SortFunc(running, func(a, b state) int { return cmp.Compare(a.Name, b.Name) })
	return running
}

func canRejoin(others []state, members int) bool {
	return len(runningOf(others)) > members/2 && slices.ContainsFunc(others, state.leads)
}

var errSilence = errors.New("every member must answer, unless a majority runs without this one")

// judge says how one of so many members may start, or else why it may not yet. others are those that have answered.
func judge(self state, others []state, members int) (admission, error) {
	started, ahead := 0, 0
	for _, other := range others {
		if !other.Waiting {
			started++
		} else if other.compare(self) > 0 {
			ahead++
		}
	}
	switch {
	case canRejoin(others, members):
		return rejoin, nil
	case len(others) < members-1:
		return 0, errSilence
	case started > members/2:
		return 0, errors.New("the others have no leader yet")
	case slices.ContainsFunc(others, state.leads):
		return 0, errors.New("the leader has yet to find that it has no majority")
	case started+ahead > members/2:
		return 0, errors.New("a member with a longer log starts first")
	case self.Tail == (tail{}) && slices.ContainsFunc(others, func(s state) bool { return s.Tail.used() }):
		return 0, fmt.Errorf("%s members have lost their disks, so acknowledged writes may be gone; --unchecked accepts that, or `spur recover` goes on from the object store",
			map[int]string{3: "two", 5: "three"}[members])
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
			m.Log.Info("starting", "admission", how.String(), "term", m.disk.tail.Term, "index", m.disk.tail.Index)
			return m.start(how == elect)
		}
		// The override is the last resort, as it may have been left set on a disk that is new.
		if unchecked && !errors.Is(err, errStrangers) {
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
func (m *member) admit(ctx context.Context) (admission, error) {
	others, silence := m.askOthers(ctx)
	how, err := m.admitAmong(ctx, others, silence)
	if err != nil && !errors.Is(err, errStrangers) {
		err = errors.Join(err, m.checkNoStrangers(others)) // Whatever else it waits for, the override must not start it beside them.
	}
	return how, err
}

func (m *member) admitAmong(ctx context.Context, others []state, silence error) (admission, error) {
	if silence != nil && !canRejoin(others, len(m.Members)) {
		return 0, fmt.Errorf("%w: %w", errSilence, silence)
	}
	members, err := discountStrangers(append([]state{m.state()}, others...))
	if err != nil {
		return 0, err
	}
	self := members[0]
	how, err := judge(self, members[1:], len(m.Members))
	if how != rejoin {
		return how, err
	}
	running := runningOf(others)
	if err := m.checkOutvoted(running); err != nil {
		return 0, err
	}
	// From here on, no other member may count on this one to go on waiting.
	m.admitted.Store(true)
	if err := m.proveMajority(ctx, running); err != nil {
		return 0, err
	}
	if !m.disk.suspect && self.Tail != (tail{}) {
		return rejoin, nil
	}
	isCache := m.sharesFounding(running)
	m.founding.Store(new(""))
	m.Log.Info("fetching all data from the others")
	return rejoin, m.disk.vacate(isCache)
}

// proveMajority has the running members change leader, and each apply a new write.
func (m *member) proveMajority(ctx context.Context, running []state) error {
	leader := running[slices.IndexFunc(running, state.leads)]
	successor := running[slices.IndexFunc(running, func(s state) bool { return s.Name != leader.Name })]
	if err := m.call(ctx, leader.Name, handOverPath, url.Values{"to": {successor.Name}}, nil); err != nil {
		return fmt.Errorf("change the leader: %w", err)
	}
	for _, other := range running {
		if err := m.call(ctx, other.Name, catchUpPath, nil, nil); err != nil {
			return fmt.Errorf("write through the others: %w", err)
		}
	}
	return nil
}

// askOthers returns the states of the members that answer, and why the rest didn't. It waits for no more once this member can rejoin.
func (m *member) askOthers(ctx context.Context) (others []state, silence error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		state
		err error
	}
	answers := make(chan answer, len(m.Members))
	for name := range m.Members {
		if name == m.Name {
			continue
		}
		go func() {
			var other state
			err := m.call(ctx, name, statePath, nil, &other)
			if err == nil && other.Name != name {
				err = fmt.Errorf("the address of %s is answered by %s", name, other.Name)
			}
			answers <- answer{other, err}
		}()
	}
	for range len(m.Members) - 1 {
		next := <-answers
		if next.err != nil {
			silence = errors.Join(silence, next.err)
			continue
		}
		others = append(others, next.state)
		if canRejoin(others, len(m.Members)) {
			break
		}
	}
	return others, silence
}

func (m *member) state() state {
	s := state{Name: m.Name, Waiting: !m.admitted.Load(), Tail: m.disk.tail, Founding: *m.founding.Load()}
	server := m.running.Load()
	if server == nil {
		s.Starting = !s.Waiting
		return s
	}
	s.Waiting, s.Leads, s.Vacant = false, server.Leader() == server.MemberID(), !m.holdsLog.Load()
	s.Tail.Term = max(s.Tail.Term, server.Term())
	return s
}
