package admit

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/knownbug"
)

// onset is the first three seconds of a surge at one core, which does 500 first rounds a second.
type onset struct {
	gateways, perSecond int
	// laterRound is the further work of every tenth search. While high-priority work fills the core, it gets a fifth of the core.
	laterRound time.Duration
}

// play returns the searches that were answered, and those that were admitted and then ran out of time.
func (o onset) play(t *testing.T) (answered, late int) {
	var inTime, tooLate atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		const work, seconds = 2 * time.Millisecond, 3
		queues := make([]*Queue, o.gateways)
		for i := range queues {
			queues[i] = withEightCores()
			queues[i].Watch(func() time.Duration { return 0 })
			queues[i].CountGateways(o.gateways)
		}
		var highPriority, afterwards modelGateway
		search := func(i int) {
			q, began := queues[i%len(queues)], time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			ticket, err := q.Enter(ctx, user(fmt.Sprint(i)), Need{Work: work, Begins: true})
			if err != nil {
				return
			}
			defer ticket.Leave()
			took := highPriority.book(work)
			time.Sleep(took)
			// A real process's probe passes most of the requests that have been read, so it sees only a part of their wait.
			q.Report(Load{Cores: 8, HighPriorityWait: took / 8, BusierWait: took / 8, LowPriorityWait: took})
			if i%10 == 0 {
				time.Sleep(afterwards.book(5 * o.laterRound))
			}
			if time.Since(began) < 900*time.Millisecond {
				inTime.Add(1)
			} else {
				tooLate.Add(1)
			}
		}
		for i := range o.perSecond * seconds { // They are known to be light.
			enter(t, queues[i%len(queues)], user(fmt.Sprint(i)), brief).Leave()
		}
		time.Sleep(5 * time.Second)
		var searches sync.WaitGroup
		for i := range o.perSecond * seconds {
			searches.Go(func() { search(i) })
			time.Sleep(time.Second / time.Duration(o.perSecond))
		}
		searches.Wait()
	})
	return int(inTime.Load()), int(tooLate.Load())
}

func TestASurgesFirstSecondsAdmitNoMoreThanFullShardsCanAnswer(t *testing.T) {
	for _, surge := range []onset{{gateways: 1, perSecond: 700}, {gateways: 12, perSecond: 3000}} {
		t.Run(fmt.Sprint(surge.gateways, " gateways"), func(t *testing.T) {
			answered, late := surge.play(t)
			require.Zero(t, late)
			require.Greater(t, answered, 1400, "the core is kept busy")
		})
	}
}

func TestASurgeLeavesTimeForTheLaterRoundsOfSearchesThatHaveBegun(t *testing.T) {
	knownbug.Expect(t, "new searches keep the cores from the later rounds of those that were admitted", "later rounds came too late")
	_, late := onset{gateways: 1, perSecond: 700, laterRound: 6 * time.Millisecond}.play(t)
	require.Zero(t, late, "later rounds came too late")
}
