package searcher

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeavySearchesTakeTurnsOutsideTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission()
		var tickets []*ticket
		for user := range uint64(maxHeavy + 1) {
			ticket, err := a.enter(t.Context(), user, false, time.Second)
			require.NoError(t, err)
			err = ticket.turnHeavy(t.Context(), time.Second)
			require.Equal(t, user == maxHeavy, err != nil)
			tickets = append(tickets, ticket)
		}
		require.Zero(t, a.searches.running)
		for _, ticket := range tickets {
			ticket.leave(0, false)
		}
		require.Zero(t, a.searches.running)
		require.True(t, a.heavy.TryAcquire(maxHeavy))
	})
}
