package scope_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

func reportSync(report *wire.Sync, add ...string) *wire.Command {
	report.StaleAfterMs = (10 * time.Minute).Milliseconds()
	return &wire.Command{Kind: &wire.Command_ReportSync{ReportSync: &wire.ReportSync{Sync: report, Add: add}}}
}

func minutesBeforeDawn(n int) int64 { return dawn.Add(-time.Duration(n) * time.Minute).UnixMilli() }

func TestStaleMirrorsAreCountedAsIfOneByOne(t *testing.T) {
	queries := []string{"x", "org:a", "-org:a", "org:a OR org:b", "repo:a/1", "-repo:b/2", "org:a -repo:a/0", "repo:c/1 OR org:b", "org:none", "x OR org:a",
		"repo:a/{0,1}", "-repo:*/1", "org:b OR repo:a/*", "org:a -repo:*0"}
	callers := []identity.Caller{{}, {Admin: true}, {User: "u"}, {User: "v"}}
	for seed := range uint64(5) {
		rng, h := rand.New(rand.NewPCG(seed, 0)), newHistory(t)
		pick := func(all ...string) string { return all[rng.IntN(len(all))] }
		name := func() string { return fmt.Sprint(pick("a", "b", "c"), "/", rng.IntN(4)) }
		exists, sawStale := map[string]bool{}, 0
		for range 150 {
			repo, other := name(), name()
			command := setReaders(repo, pick("user:u", "user:v", "team:t", identity.SignedIn))
			switch kind := rng.IntN(10); {
			case kind < 3:
				failing := []*wire.SyncFailure{{Name: other, CheckedMs: minutesBeforeDawn(rng.IntN(20))}}
				command = reportSync(&wire.Sync{Name: pick("s", "t"), CheckedMs: minutesBeforeDawn(rng.IntN(30)), Failing: failing}, repo, name())
				command.GetReportSync().Remove = []string{name()}
			case kind == 3 && exists[repo]:
				command, exists[repo] = &wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: repo}}}, false
			case kind == 4 && exists[repo] && !exists[other]:
				command.GetSetRepo().NewName, exists[repo], exists[other] = &other, false, true
			case kind == 5:
				command = &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: "t", Members: []string{pick("u", "v")}}}}
			default:
				command.GetSetRepo().Public, exists[repo] = new(rng.IntN(3) == 0), true
			}
			h.write(command)
			require.NoError(t, h.Read(func(v *state.View) error {
				for _, text := range queries {
					q, err := query.Parse(text)
					require.NoError(t, err)
					who := callers[rng.IntN(len(callers))]
					snapshot := v.Meta().Visible - rng.Uint64N(min(v.Meta().Visible, 10))
					stale, want := v.Search.StaleBothWays(who, snapshot, q, dawn)
					got := map[string]float64{}
					for _, b := range stale.GetBehind() {
						got[b.Repo] = b.Seconds
					}
					require.Equal(t, want, got, "seed %d, %q by %+v", seed, text, who)
					require.Len(t, got, int(stale.GetRepos()), "seed %d, %q by %+v", seed, text, who)
					sawStale += len(got)
				}
				return nil
			}))
		}
		require.Greater(t, sawStale, 100)
	}
}
