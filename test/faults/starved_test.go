//go:build linux && stress

package faults

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

// The default is long enough for two grants to wait their 10 seconds in turn, and far past both horizons.
var (
	starvedLag    = flag.Duration("lag", 26*time.Second, "how far behind the starved shards are to fall")
	starvedRounds = flag.Int("starvings", 1, "how many times to starve the shards")
)

// Shards follow the log and answer searches, but get nothing to index, while access goes on changing.
func TestAccessChangesWhileShardsAreStarved(t *testing.T) { changeAccessWhileStarved(t) }

func changeAccessWhileStarved(t *testing.T, changes ...func(*checker.Config)) {
	shape := minimal(2, 1)
	shape.Members[harness.Feeder], shape.Members[harness.Catalog] = 1, 2
	tr := begin(t, *randomSeed, shape, append(changes, func(config *checker.Config) { config.Starved = true })...)
	random := oracle.NewGenerator(*randomSeed, 0)
	for round := range *starvedRounds {
		tr.note("starve the shards")
		undo := tr.starve(tr.Members(harness.Shard)...)
		// This widens the moment between a change's being logged and its being visible.
		tr.Delay(tr.Members(harness.Shard)[0].Name, 50*time.Millisecond)
		late := spread(fmt.Sprint("late/r", round), "late", 50)
		tr.push(late)
		// The first round has no other fault, so that its clients get through all of their steps.
		if round > 0 {
			tr.stumble(random, *starvedLag)
		}
		tr.Await("the pushes to lag", func(ctx context.Context) error {
			repo, err := tr.admin.Repo(ctx, late.Repo, "")
			if err != nil || repo.LagSeconds >= starvedLag.Seconds() {
				return err
			}
			// While a fault keeps the shards or their only feeder away, they count as missing, and no push waits for them.
			if round > 0 && repo.Indexed == late.Commit {
				tr.note("the push didn't wait, so make another")
				late.Repo += "-again"
				tr.push(late)
			}
			return fmt.Errorf("they lag by %.0f s", repo.LagSeconds)
		})
		tr.note("undo")
		undo()
		tr.finds("late", 50)
		tr.servesFor(brief)
	}
	require.Positive(t, tr.end().Checked["lag report"])
}

// stumble kills or pauses a random member now and then, for about so long.
func (tr *trial) stumble(random oracle.Generator, during time.Duration) {
	const every = 12 * time.Second // A grant's wait fits between two.
	for range during / every {
		time.Sleep(every - brief)
		f, m := oracle.Pick(random, kill, pause), oracle.Pick(random, tr.Members()...)
		tr.note("%s %s", f.name, m.Name)
		undo := f.inject(tr, m)
		time.Sleep(brief)
		undo()
	}
}
