package objstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestOnlyAHostThatAnswersInTimeTakesHedgesPastTheBudget(t *testing.T) {
	for answered, takesHedge := range map[health]bool{quick: true, slow: false} {
		first, second := &host{}, &host{}
		r := &round[int]{hosts: &hosts{free: rate.NewLimiter(0, 0)}, ordered: []*host{first, second}, began: time.Now().Add(-time.Second)}
		for range savedHedges {
			require.True(t, r.budget.Spend(savedHedges))
		}
		second.setHealth(answered)
		require.Equal(t, takesHedge, r.mayHedge())
	}
}
