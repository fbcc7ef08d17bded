package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// A query that names its repositories reads their rows. Any other goes by the index, and must be told the same.
func TestTheIndexOfAwaitedHistoriesAgreesWithTheirRows(t *testing.T) {
	names := []string{"a/1", "a/2", "a/3", "b/1", "b/2"}
	for seed := range uint64(tier.Size(10, 2)) {
		dir, random := t.TempDir(), rand.New(rand.NewPCG(seed, 7))
		h := openAt(t, dir)
		h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}})
		for _, name := range names {
			h.write(&wire.Batch{}, setReaders(name, "team:t"), setHistory(name, wire.HistorySetting_HISTORY_PUBLIC))
		}
		oldest := h.Meta().Epoch
		for step := range 100 {
			histories := h.Meta().Histories
			changeAtRandom(h, random, names[random.IntN(len(names))], fmt.Sprint("c", step))
			if h.Meta().Histories > histories {
				oldest = h.Meta().Epoch // A name doesn't stand for a later history of a repository that its caller couldn't read then.
			}
			if random.IntN(20) == 0 {
				require.NoError(t, h.Close())
				h = openAt(t, dir)
			}
			for _, snapshot := range []uint64{0, h.Meta().Epoch - random.Uint64N(min(10, h.Meta().Epoch-oldest+1))} {
				for scope, named := range map[string][]string{"": names, "org:a": names[:3], "-org:a": names[3:], "-repo:a/1": names[1:], "repo:*/1": {"a/1", "b/1"}} {
					byName := "(repo:" + strings.Join(named, " OR repo:") + ")"
					require.Equal(t, toldOfHistories(h, byName, snapshot), toldOfHistories(h, scope, snapshot), "seed %d, step %d: %s", seed, step, scope)
				}
			}
		}
	}
}

func changeAtRandom(h *history, random *rand.Rand, name, commit string) {
	repo := h.repo(name)
	switch choice := random.IntN(12); {
	case choice < 2:
		h.index(&wire.Commit{Id: commit}, name)
	case choice < 4 && repo.Acknowledged != nil:
		h.write(&wire.Batch{}, h.fastForward(name, commit))
		h.publish(h.Meta().LastPush)
	case choice < 7 && repo.Acknowledged != nil && repo.History != wire.HistorySetting_HISTORY_OFF:
		h.publish(h.pushPatches(name))
	case choice == 7:
		h.index(&wire.Commit{Id: api.FolderCommit + commit}, name)
	case choice == 8:
		h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: name, Public: new(!repo.Public)}))
	case choice == 9:
		h.write(&wire.Batch{}, setHistory(name, wire.HistorySetting(random.IntN(len(wire.HistorySetting_name)))))
	case choice == 10:
		h.write(&wire.Batch{}, setTeam("t", []string{"ann", "bob"}[random.IntN(2)]))
	default:
		h.idleFor(6 * time.Second)
	}
}

// toldOfHistories returns what ann's search says of withheld and trailing histories, and what it keeps from the shards.
func toldOfHistories(h *history, scope string, snapshot uint64) (told []string) {
	req := &wire.BeginRequest{Credentials: &wire.Credentials{User: "ann"}, Query: "x type:diff " + scope, Snapshot: snapshot, ForWatch: true}
	begun, err := h.beginAs(req, dawn)
	require.NoError(h.t, err)
	h.view(func(v *View) {
		for _, id := range begun.View.Withheld {
			if v.Repos.Brief(id, begun.View.ContentEpoch).GetIndexed() != nil {
				told = append(told, fmt.Sprint("hidden ", id))
			}
		}
	})
	for _, behind := range begun.Lag.Behind {
		told = append(told, "behind "+behind.Repo)
	}
	if snapshot == 0 { // The census counts as of now.
		told = append(told, fmt.Sprint("with history ", begun.GetWithHistory()))
	}
	slices.Sort(told)
	return append(told, fmt.Sprint(begun.WithheldHistories, begun.UnsearchedHistories, begun.Lag.Repos))
}

func TestEveryHistoryThatAwaitsItsPushIsCountedAsBehind(t *testing.T) {
	const owners = 1200
	begun, err := crowdedCatalog(t, owners).beginAs(&wire.BeginRequest{Query: "x type:diff", Effort: wire.BeginRequest_BRIEF}, dawn)
	require.NoError(t, err)
	require.EqualValues(t, owners, begun.Lag.Repos)
	require.Len(t, begun.WithheldHistories, api.MaxWithheld)
	require.Empty(t, begun.View.Withheld, "shards have nothing of them")
}
