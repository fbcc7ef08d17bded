package etcd

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// explore lets the waiting members decide in every order, while nobody leads,
// and calls visit with each state from which none can go on.
func explore(members [3]state, visit func([3]state)) {
	stuck := true
	for i, self := range members {
		if how, _ := judge(self, []state{members[(i+1)%3], members[(i+2)%3]}); self.Waiting && how == elect {
			next := members
			next[i].Waiting, stuck = false, false
			explore(next, visit)
		}
	}
	if stuck {
		visit(members)
	}
}

func TestExactlyTwoStartAndOneOfThemHasTheLongestLog(t *testing.T) {
	// In Raft's order: a later term beats a longer log.
	tails := []tail{{}, {1, 3}, {2, 9}, {2, 10}, {3, 5}}
	n := len(tails)
	for choice := range n * n * n {
		ranks := []int{choice % n, choice / n % n, choice / n / n}
		sorted := slices.Sorted(slices.Values(ranks))
		twoLost := sorted[1] == 0 && tails[sorted[2]].used()
		for running := -1; running < 3; running++ {
			var members [3]state
			for i, rank := range ranks {
				members[i] = state{Name: fmt.Sprint(i), Waiting: i != running, Tail: tails[rank]}
			}
			explore(members, func(end [3]state) {
				var started []int
				for i, member := range end {
					if !member.Waiting {
						started = append(started, ranks[i])
					}
				}
				if twoLost && (running < 0 || ranks[running] > 0) {
					require.Len(t, started, 1, "%+v", members)
				} else {
					require.Len(t, started, 2, "%+v", members)
				}
				require.Equal(t, sorted[2], slices.Max(started), "%+v", members)
			})
		}
	}
}

func TestTheThirdWaitsForALeader(t *testing.T) {
	self := state{Name: "a", Waiting: true, Tail: tail{9, 99}}
	_, err := judge(self, []state{{Name: "b"}, {Name: "c"}})
	require.ErrorContains(t, err, "no leader")
	how, err := judge(self, []state{{Name: "b"}, {Name: "c", Leads: true}})
	require.NoError(t, err)
	require.Equal(t, rejoin, how)

	// A leader whose followers have both restarted doesn't know yet that it is alone.
	how, _ = judge(self, []state{{Name: "b", Waiting: true, Tail: tail{9, 100}}, {Name: "c", Leads: true}})
	require.Zero(t, how)
}
