package catalog

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

func TestWritesGoOnWhenTheLeaderIsLost(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		c.set(&wire.SetRepo{Name: "o/before"})
		old, _ := c.roles()
		old.pause(true)
		c.set(&wire.SetRepo{Name: "o/after"})
		old.pause(false)
		for _, m := range c.members {
			require.Equal(t, []uint32{1, 2}, []uint32{m.repo("o/before").GetId(), m.repo("o/after").GetId()})
		}
		time.Sleep(time.Second)
		next, _ := c.roles()
		require.NotSame(t, old, next)
	})
}

func TestCommandWhoseAnswerIsLostRunsOnce(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		c.set(&wire.SetRepo{Name: "o/a"})
		leads, follows := c.roles()
		time.Sleep(heartbeat / 10)
		leads.fromLog.set(true)
		// A second run would be refused, as there would be nothing to delete.
		c.submit(&wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: "o/a"}}})
		require.Nil(t, follows.repo("o/a"))
	})
}

func awaitTrim(c *cluster) {
	time.Sleep(4 * checkpointEvery)
	require.ErrorIs(c.t, c.log.Follow(c.t.Context(), log.Position{}, func(log.Entry) error { return os.ErrExist }), log.ErrTrimmed)
}

// spoilTables overwrites the first block of each table in a database.
func (m *member) spoilTables() {
	tables, err := filepath.Glob(filepath.Join(m.dir, "db", "*.sst"))
	require.NoError(m.t, err)
	require.NotEmpty(m.t, tables)
	for _, table := range tables {
		data, err := os.ReadFile(table)
		require.NoError(m.t, err)
		copy(data, "spoilt")
		require.NoError(m.t, os.WriteFile(table, data, 0o600))
	}
}

func TestBadDiskIsRestoredFromACheckpoint(t *testing.T) {
	for name, spoil := range map[string]func(*member){
		"too old": func(*member) {},
		"empty":   func(m *member) { m.dir = m.t.TempDir() },
		"damaged": func(m *member) {
			m.start() // Opening turns the write-ahead log into a table.
			time.Sleep(time.Millisecond)
			require.NoError(m.t, m.stop())
			m.spoilTables()
		},
		"another cluster's": func(m *member) {
			other := newCluster(m.t, 1)
			other.set(&wire.SetRepo{Name: "o/foreign"})
			require.NoError(m.t, other.members[0].stop())
			m.dir = other.members[0].dir
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, c *cluster) {
				c.set(&wire.SetRepo{Name: "o/early"})
				_, m := c.roles()
				require.NoError(t, m.stop())
				spoil(m)
				awaitTrim(c)
				c.set(&wire.SetRepo{Name: "o/late"})
				m.start()
				time.Sleep(time.Second)
				require.Equal(t, []uint32{1, 2, 0}, []uint32{m.repo("o/early").GetId(), m.repo("o/late").GetId(), m.repo("o/foreign").GetId()})
			})
		})
	}
}

func TestRewoundLogStopsTheCatalog(t *testing.T) {
	for name, grow := range map[string]int{"shorter": 0, "forked and longer": 100} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				c.set(&wire.SetRepo{Name: "o/a"})
				m, rewound := c.members[0], memlog.New()
				require.NoError(t, m.stop())
				_ = c.log.Follow(t.Context(), log.Position{}, func(first log.Entry) error {
					entry, err := rewound.Append(t.Context(), log.Position{}, first.Payload, nil)
					for i := 0; i < grow && err == nil; i++ {
						entry, err = rewound.Append(t.Context(), entry.Position, first.Payload, nil)
					}
					require.NoError(t, err)
					return os.ErrExist
				})
				config := m.server.Load().config
				config.Log = rewound
				require.ErrorIs(t, New(config).Run(c.t.Context()), log.ErrForked)
			})
		})
	}
}

func TestSparseTreeObjectIsRepackedAndTheDeadAreCollected(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		begin := c.begin(admin, 0)
		put := func(cluster, data string) string {
			name, err := c.store.Put(t.Context(), cluster, "tree", begin.Head, []byte(data))
			require.NoError(t, err)
			return name
		}
		runs := writeRuns(c, begin, strings.Repeat("replaced", 20), "kept", "bad")
		shared, err := c.store.Get(t.Context(), runs[0].Object, 0, -1)
		require.NoError(t, err)
		shared[runs[2].Offset] ^= 1
		c.store.Plant(runs[0].Object, shared)
		put(begin.Cluster.Id, "left by a gateway that died")
		foreign := put("another", "another cluster's")
		c.push("o/replaced", "1", runs[0])
		c.push("o/kept", "1", runs[1])
		c.push("o/bad", "1", runs[2])
		c.push("o/replaced", "2")
		time.Sleep(4 * objectAge)

		moved := c.members[0].repo("o/kept").Indexed.Tree[0]
		data, err := c.store.Get(t.Context(), moved.Object, 0, -1)
		require.NoError(t, err)
		require.Equal(t, []any{shared[runs[1].Offset:][:runs[1].Length], uint64(0), runs[1].Length}, []any{data, moved.Offset, moved.ObjectSize})
		require.Empty(t, c.members[0].repo("o/bad").Indexed.Tree, "it is rebuilt from its shards, which are none")
		trees := slices.DeleteFunc(c.store.Names(), func(name string) bool { return !strings.Contains(name, ".tree.") })
		require.ElementsMatch(t, []string{moved.Object, foreign}, trees)
	})
}

// writeRuns stores one object with a run of one file for each path.
func writeRuns(c *cluster, begin *wire.BeginResponse, paths ...string) []*wire.Run {
	trees := tree.NewStore(c.store, 1<<20)
	var runs []*tree.Encoded
	for _, path := range paths {
		var file tree.Changes
		require.NoError(c.t, file.Add(tree.Entry{Path: []byte(path)}))
		_, err := trees.Open(nil).Apply(c.t.Context(), &file, func(run *tree.Encoded) error { runs = append(runs, run); return nil })
		require.NoError(c.t, err)
	}
	refs, err := trees.Write(c.t.Context(), begin.Cluster.Id, begin.Head, runs)
	require.NoError(c.t, err)
	return refs
}
