package rolling

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

// model is six hosts in two batches. Each has a shard process, a and d a catalog, and b and e a gateway.
type model struct {
	mu        sync.Mutex
	processes []api.Process
	// change alters each status.
	change func(*api.Status)
	hooked []string
	// heldUntil is when the leader may move replicas again.
	heldUntil  time.Time
	restarting []string
	config     Config
}

func inModel(t *testing.T, test func(*testing.T, *model)) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{change: func(*api.Status) {}}
		for role, hosts := range map[string]string{api.RoleShard: "abcdef", api.RoleCatalog: "ad", api.RoleGateway: "be"} {
			for _, host := range hosts {
				m.processes = append(m.processes, api.Process{Role: role, Name: string(host) + ":1", Host: string(host), Version: "1", Started: time.Now()})
			}
		}
		time.Sleep(time.Second)
		m.config = Config{Status: m.status, HoldMoves: m.holdMoves, Notef: t.Logf, StateFile: filepath.Join(t.TempDir(), "state"), AtOnce: 3, Timeout: time.Minute, Settle: time.Second}
		test(t, m)
	})
}

func (m *model) status(context.Context) (*api.Status, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := &api.Status{Processes: slices.Clone(m.processes), Batches: [][]string{{"a", "b", "c"}, {"d", "e", "f"}}, Catalogs: []string{"a:1", "d:1"}}
	s.Shards.Total, s.Shards.Replicated = 6, 6
	s.Format, s.MovesHeld, s.Restarting = api.HoldFormat, time.Now().Before(m.heldUntil), m.restarting
	for _, p := range m.processes {
		if p.Role == api.RoleShard {
			s.Machines = append(s.Machines, api.Machine{Name: p.Name, Address: p.Name, Version: p.Version, Up: true, Shards: 2, Serving: 2})
		}
	}
	m.change(s)
	return s, nil
}

func (m *model) holdMoves(_ context.Context, hold time.Duration, hosts []string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.heldUntil, m.restarting = time.Now().Add(hold), hosts
	return nil
}

func (m *model) restart(_ context.Context, host string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hooked = append(m.hooked, host)
	for i, p := range m.processes {
		if p.Host == host {
			m.processes[i].Started, m.processes[i].Version = time.Now(), "2"
		}
	}
	return nil
}

func (m *model) run(t *testing.T, hook func(context.Context, string) error) error {
	r, err := Open(m.config)
	require.NoError(t, err)
	return r.Run(t.Context(), hook)
}

func without(role, host string) func(*api.Status) {
	return func(s *api.Status) {
		s.Processes = slices.DeleteFunc(s.Processes, func(p api.Process) bool { return postOf(p) == post{role, host} })
	}
}

func TestAnUnwellClusterHaltsARestartUntilItIsMended(t *testing.T) {
	for want, fault := range map[string]func(*api.Status){
		"etcd lacks a member: a:2 down":        func(s *api.Status) { s.Etcd = []api.EtcdMember{{Address: "a:2", State: api.MemberDown}} },
		"the catalog on a is down":             func(s *api.Status) { s.Catalogs = s.Catalogs[1:] },
		"the gateway on b is down":             without(api.RoleGateway, "b"),
		"the shard processes on c are down":    without(api.RoleShard, "c"),
		"only 5 of 6 shards are fully":         func(s *api.Status) { s.Shards.Replicated-- },
		"f can't be stopped: 1 shard would be": func(s *api.Status) { s.NeededHosts = []api.NeededHost{{Host: "f", Reason: "1 shard would be missing"}} },
	} {
		inModel(t, func(t *testing.T, m *model) {
			m.config.Version = "2"
			m.change = func(s *api.Status) {
				if len(m.hooked) > 0 {
					fault(s)
					s.Log.LeaderVersion = "2"
				}
			}
			for range 2 {
				require.ErrorContains(t, m.run(t, m.restart), want)
				require.ElementsMatch(t, []string{"a", "b", "c"}, m.hooked)
			}
			m.change = func(*api.Status) {}
			require.NoError(t, m.run(t, m.restart))
			require.ElementsMatch(t, []string{"d", "e", "f"}, m.hooked[3:])
			require.NoFileExists(t, m.config.StateFile)
		})
	}
}

func TestAHookIsNotBelieved(t *testing.T) {
	for version, want := range map[string]string{"": "hasn't been restarted", "2": `has the version "1", and not "2"`} {
		inModel(t, func(t *testing.T, m *model) {
			m.config.Version = version
			require.ErrorContains(t, m.run(t, func(context.Context, string) error { return nil }), want)
		})
	}
}

func TestOnlyTheHostsOfFailedHooksAreRestartedAgain(t *testing.T) {
	inModel(t, func(t *testing.T, m *model) {
		err := m.run(t, func(ctx context.Context, host string) error {
			switch host {
			case "d":
				return errors.New("no route")
			case "e":
				<-ctx.Done()
				return ctx.Err()
			}
			return m.restart(ctx, host)
		})
		require.ErrorContains(t, err, "the hook failed for d: no route\nthe hook failed for e: it didn't end within 1m")
		require.Equal(t, holdAfterHooks, time.Until(m.heldUntil))
		require.NoError(t, m.run(t, m.restart))
		require.ElementsMatch(t, []string{"a", "b", "c", "d", "e", "f"}, m.hooked)
	})
}

func TestAHostThatIsGoneCanBeSkipped(t *testing.T) {
	inModel(t, func(t *testing.T, m *model) {
		m.config.AtOnce = 2
		r, err := Open(m.config)
		require.NoError(t, err)
		batches, err := r.Plan(t.Context())
		require.NoError(t, err)
		require.Equal(t, "[[a b] [c] [d e] [f]]", fmt.Sprint(batches))
		_, err = r.Await(t.Context(), []string{"z"})
		require.ErrorContains(t, err, `has no host "z"`)

		m.change, m.config.Skip = without(api.RoleShard, "f"), []string{"f"}
		require.NoError(t, m.run(t, m.restart))
		require.ElementsMatch(t, []string{"a", "b", "c", "d", "e"}, m.hooked)
	})
}

func TestAnotherFileIsNotTakenForTheState(t *testing.T) {
	path := filepath.Join(t.TempDir(), "package.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"name": "mine"}`), 0o600))
	_, err := Open(Config{StateFile: path})
	require.ErrorContains(t, err, "isn't the state of a restart")
}

func TestMovesAreHeldWhileAnyBatchIsOut(t *testing.T) {
	inModel(t, func(t *testing.T, m *model) {
		require.NoError(t, m.run(t, func(ctx context.Context, host string) error {
			time.Sleep(m.config.Timeout - time.Second)
			status, err := m.status(ctx)
			assert.True(t, status.MovesHeld)
			assert.Contains(t, status.Restarting, host)
			return errors.Join(err, m.restart(ctx, host))
		}))
		require.False(t, time.Now().Before(m.heldUntil))
	})
}

func TestAStartThatTheRestartDidNotAskForCountsForNothing(t *testing.T) {
	inModel(t, func(t *testing.T, m *model) {
		r, err := Open(m.config)
		require.NoError(t, err)
		_, err = r.Plan(t.Context())
		require.NoError(t, err)
		for _, host := range "abcdef" {
			require.NoError(t, m.restart(t.Context(), string(host)))
		}
		m.hooked = nil
		time.Sleep(time.Hour)
		require.NoError(t, m.run(t, func(ctx context.Context, host string) error {
			if host == "a" { // A host of the next batch crashes.
				assert.NoError(t, m.restart(ctx, "f"))
			}
			return m.restart(ctx, host)
		}))
		require.ElementsMatch(t, []string{"a", "b", "c", "d", "e", "f", "f"}, m.hooked)
	})
}

func TestASkippedHostsMemberOfEtcdIsNotWaitedFor(t *testing.T) {
	inModel(t, func(t *testing.T, m *model) {
		m.config.Skip = []string{"gone"}
		m.change = func(s *api.Status) { s.Etcd = []api.EtcdMember{{Address: "gone:2", State: api.MemberDown}} }
		require.NoError(t, m.run(t, m.restart))
		require.Len(t, m.hooked, 6)
	})
}

func TestAClusterThatCanHoldNoMovesGetsNoBatchThatIsInDoubt(t *testing.T) {
	for want, doubt := range map[string]func(*api.Status){
		"[[a b c] [d e f]]":         func(*api.Status) {},
		"[[a] [b] [c] [d] [e] [f]]": func(s *api.Status) { s.Machines[0].Shards++ },
		"[[a] [b] [c] [d e f]]": func(s *api.Status) {
			s.Etcd = []api.EtcdMember{{Address: "a:2379", State: api.MemberLeader}, {Address: "b:2379", State: api.MemberFollower}}
		},
	} {
		inModel(t, func(t *testing.T, m *model) {
			m.change = func(s *api.Status) {
				s.Format, s.Replicas = api.HoldFormat-1, 2
				doubt(s)
			}
			r, err := Open(m.config)
			require.NoError(t, err)
			batches, err := r.Plan(t.Context())
			require.NoError(t, err)
			require.Equal(t, want, fmt.Sprint(batches))
			require.Zero(t, m.heldUntil)
		})
	}
}
