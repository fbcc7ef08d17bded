package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

var refNames = []string{"o/a:refs/heads/dev", "o/a:refs/tags/v1", "o/b:refs/heads/dev"}

// TestSchedulesWithRefs plays several rounds. Between them refs are deleted and their ids freed, while paused senders still hold pushes to them.
func TestSchedulesWithRefs(t *testing.T) {
	tier.Integration(t)
	const groups, rounds = 10, 3
	seeds := 40
	if tier.Stress() {
		seeds = 1000
	}
	for group := range groups {
		t.Run(fmt.Sprint("group", group), func(t *testing.T) {
			t.Parallel()
			for seed := group; seed < seeds; seed += groups {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					s := newSchedule(t, uint64(seed))
					s.names, s.steps = slices.Concat(names[:2], refNames), 60
					s.push("o/a", files{})
					s.push(refNames[0], files{"x": 1})
					for range rounds {
						s.play()
						s.remake(pick(s, refNames))
					}
					s.finish()
					require.Zero(t, s.meta().Refs)
				})
			}
		})
	}
}

// remake deletes a ref, and makes it again with an id that was used before.
func (s *schedule) remake(name string) {
	if s.repo(name).Repo == nil {
		return
	}
	for _, n := range s.nodes {
		n.paused, n.stuck = false, nil
	}
	s.send(deleteRepo(name))
	s.settle(6)
	s.age()
	s.age()
	highest := s.meta().LastRef
	if s.repo(name).Parent != nil {
		s.push(name, files{"y": 2})
		require.LessOrEqual(s.t, s.repo(name).Repo.Id, highest|wire.RefBit)
	}
}
