package etcd

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// explore lets the waiting members decide in every order, while nobody leads,
// and calls visit with each state from which none can go on.
func explore(members []state, visit func([]state)) {
	stuck := true
	for i, self := range members {
		if how, _ := judge(self, slices.Concat(members[:i], members[i+1:]), len(members)); self.Waiting && how == elect {
			next := slices.Clone(members)
			next[i].Waiting, stuck = false, false
			explore(next, visit)
		}
	}
	if stuck {
		visit(members)
	}
}

// tuples returns every list of so many numbers below a bound.
func tuples(length, bound int) [][]int {
	if length == 0 {
		return [][]int{nil}
	}
	var all [][]int
	for _, rest := range tuples(length-1, bound) {
		for first := range bound {
			all = append(all, append([]int{first}, rest...))
		}
	}
	return all
}

func TestExactlyAMajorityStartsAndOneOfThemHasTheLongestLog(t *testing.T) {
	// In Raft's order: a later term beats a longer log.
	tails := []tail{{}, {1, 3}, {2, 9}, {2, 10}, {3, 5}}
	for _, size := range []int{3, 5} {
		majority := size/2 + 1
		for _, runs := range tuples(size, 2) {
			if running := len(slices.DeleteFunc(slices.Clone(runs), func(r int) bool { return r == 0 })); running >= majority {
				continue
			}
			for _, ranks := range tuples(size, len(tails)) {
				// A member with an empty disk doesn't start beside a used log.
				members, mayStart := make([]state, size), 0
				for i, rank := range ranks {
					members[i] = state{Name: fmt.Sprint(i), Waiting: runs[i] == 0, Tail: tails[rank]}
					if runs[i] == 1 || rank > 0 || !tails[slices.Max(ranks)].used() {
						mayStart++
					}
				}
				explore(members, func(end []state) {
					var started []int
					for i, member := range end {
						if !member.Waiting {
							started = append(started, ranks[i])
						}
					}
					if len(started) != min(majority, mayStart) || slices.Max(started) != slices.Max(ranks) {
						t.Fatalf("%+v led to %+v", members, end)
					}
				})
			}
		}
	}
}

func TestTheThirdWaitsForALeader(t *testing.T) {
	self := state{Name: "a", Waiting: true, Tail: tail{9, 99}}
	_, err := judge(self, []state{{Name: "b"}, {Name: "c"}}, 3)
	require.ErrorContains(t, err, "no leader")
	how, err := judge(self, []state{{Name: "b"}, {Name: "c", Leads: true}}, 3)
	require.NoError(t, err)
	require.Equal(t, rejoin, how)

	// A leader whose followers have both restarted doesn't know yet that it is alone.
	how, _ = judge(self, []state{{Name: "b", Waiting: true, Tail: tail{9, 100}}, {Name: "c", Leads: true}}, 3)
	require.Zero(t, how)
}

func TestOnlyARunningMajorityMakesUpForASilentMember(t *testing.T) {
	self, leader := state{Name: "a", Waiting: true, Tail: tail{9, 99}}, state{Name: "b", Leads: true}
	for want, others := range map[admission][]state{rejoin: {leader, {Name: "c"}, {Name: "d"}}, 0: {leader, {Name: "c"}, {Name: "d", Starting: true}}} {
		how, _ := judge(self, others, 5)
		require.Equal(t, want, how)
	}
	_, err := judge(self, []state{leader}, 3)
	require.ErrorIs(t, err, errSilence)
	_, err = judge(self, []state{{Name: "b", Waiting: true}, {Name: "c", Waiting: true}, {Name: "d", Waiting: true}}, 5)
	require.ErrorIs(t, err, errSilence)
}
