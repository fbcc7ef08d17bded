package state_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	processes = 1000
	// Traffic runs for warmUp before it is measured, so that the horizon's chores are part of it.
	snapshotAge = 5 * time.Second
	warmUp      = snapshotAge + 2*time.Second
)

// distantLog answers as late as an etcd on other machines.
type distantLog struct{ log.Log }

func (l distantLog) Head(ctx context.Context) (log.Position, error) {
	time.Sleep(time.Millisecond)
	return l.Log.Head(ctx)
}

func (l distantLog) Append(ctx context.Context, after log.Position, payload, anchor []byte) (log.Entry, error) {
	time.Sleep(3 * time.Millisecond)
	return l.Log.Append(ctx, after, payload, anchor)
}

// traffic plays gateways against one catalog, over gRPC.
type traffic struct {
	state.Population
	b      *testing.B
	client *catalogclient.Client
	from   time.Time

	mu    sync.Mutex
	waits map[string][]time.Duration
}

// contentProcess is a shard process that finds nothing missing from the log.
type contentProcess struct{ wire.TablesClient }

func (contentProcess) CheckLog(context.Context, *wire.Empty, ...grpc.CallOption) (*wire.LogVerdict, error) {
	return &wire.LogVerdict{}, nil
}

func (h *host) serve(b *testing.B) *catalogclient.Client {
	dir, _ := h.clone(b)
	history := memlog.New()
	_, err := history.Append(b.Context(), log.Position{}, firstEntry(b).Payload, nil)
	require.NoError(b, err)
	trust, err := rpc.NewTrust(rpc.NewSecret())
	require.NoError(b, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	replica := catalog.New(catalog.Config{
		Config: leader.Config{MinNodes: processes, SnapshotAge: snapshotAge, ObjectAge: time.Hour, RebuildAfter: time.Minute},
		Dir:    dir, Address: "full", Log: distantLog{history}, Store: memstore.New(), CheckpointEvery: time.Hour,
		Shards: state.PopulationShards, Replicas: 2,
		DialTables: func(string) wire.TablesClient { return contentProcess{} },
	})
	server, pool := trust.NewServer(), trust.NewPool()
	replica.Register(server)
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(b, replica.Run(b.Context())) })
	running.Go(func() { assert.NoError(b, server.Serve(listener)) })
	client := catalogclient.New(pool, []string{listener.Addr().String()})
	b.Cleanup(func() { server.Stop(); pool.Close(); running.Wait() })
	require.Eventually(b, func() bool {
		_, err := client.Status(b.Context(), &wire.Empty{})
		return err == nil
	}, 10*time.Minute, 100*time.Millisecond, "the catalog doesn't start")
	running.Go(func() { report(b.Context(), client) })
	return client
}

// report speaks for shard processes that stage and apply each entry at once.
func report(ctx context.Context, client *catalogclient.Client) {
	layout := &wire.Map{}
	_ = client.Follow(ctx, 0, func(updates []*wire.Update) (err error) { // It ends with ctx.
		last := updates[len(updates)-1]
		if last.MapEpoch > layout.Epoch {
			if layout, err = client.GetMap(ctx, &wire.GetMapRequest{After: layout.Epoch}); err != nil {
				return err
			}
		}
		reports, byName := &wire.Reports{}, map[string]*wire.NodeReport{}
		for i := range processes {
			name := fmt.Sprint("shard-", i)
			byName[name] = &wire.NodeReport{Node: &wire.Node{Name: name, Machine: fmt.Sprint("machine-", i/8)}}
			reports.List = append(reports.List, byName[name])
		}
		for _, p := range layout.Placements {
			for _, name := range p.Nodes {
				byName[name].Replicas = append(byName[name].Replicas, &wire.ReplicaReport{Shard: p.Shard, Received: last.Epoch, Applied: last.Epoch})
			}
		}
		_, err = client.Report(ctx, reports)
		return err
	})
}

func (h *host) peak(b *testing.B) {
	t := &traffic{Population: h.Population, b: b, client: h.serve(b), waits: map[string][]time.Duration{}}
	t.from = time.Now().Add(warmUp)
	var kinds sync.WaitGroup
	kinds.Go(func() { t.play(400, t.search) })
	kinds.Go(func() { t.play(500, t.push) })
	kinds.Go(func() { t.play(20, t.changeAccess) })
	kinds.Wait()
	for name, waits := range t.waits {
		slices.Sort(waits)
		b.ReportMetric(waits[len(waits)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, name+"-p99-ms")
	}
	if status, err := os.ReadFile("/proc/self/status"); err == nil {
		kib, _ := strconv.ParseFloat(string(regexp.MustCompile(`VmRSS:\s*(\d+)`).FindSubmatch(status)[1]), 64)
		b.ReportMetric(kib*1024/1e6, "resident-MB")
	}
	before := heapMB()
	timed(b, "access-table-s", func() {
		table, err := t.client.AccessTable(b.Context())
		require.NoError(b, err)
		b.Cleanup(func() { require.NotZero(b, table.Epoch()) })
	})
	b.ReportMetric(heapMB()-before, "access-table-MB")
}

// play starts requests on schedule, however many are still waiting.
func (t *traffic) play(perSecond int, request func(random *rand.ChaCha8, due time.Time) error) {
	var requests sync.WaitGroup
	for i, due := 0, time.Now(); due.Before(t.from.Add(*peakFor)); i, due = i+1, due.Add(time.Second/time.Duration(perSecond)) {
		wait.Sleep(t.b.Context(), time.Until(due))
		random := rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%016d%016d", perSecond, i)))
		requests.Go(func() { assert.NoError(t.b, request(random, due)) })
	}
	requests.Wait()
}

func (t *traffic) record(name string, due time.Time) {
	took := time.Since(due)
	t.mu.Lock()
	defer t.mu.Unlock()
	if due.After(t.from) {
		t.waits[name] = append(t.waits[name], took)
	}
}

// anyRepo is uniform, which is the worst case for caches.
func (t *traffic) anyRepo(rng *rand.Rand) uint32 { return 1 + rng.Uint32N(uint32(t.Population)) }

func (t *traffic) search(random *rand.ChaCha8, due time.Time) error {
	t.record("timer", due) // How late the machine itself is.
	rng, query := rand.New(random), "needle"
	if n := rng.IntN(100); n < 15 {
		query += " org:" + state.OwnerName(1+rng.Uint32N(t.Owners()))
	} else if n < 40 {
		query += " repo:" + t.RepoName(t.anyRepo(rng))
	}
	begin, err := t.client.Begin(t.b.Context(), &wire.BeginRequest{Query: query, Credentials: &wire.Credentials{TokenHash: state.TokenHash(rng.Uint32N(t.Users()))}})
	t.record("begin", due)
	if err != nil || begin.Scoped {
		return err
	}
	// Ranking favours popular repositories, so those of a page are skewed.
	page, popular := roaring.New(), rand.NewZipf(rng, 1.1, 1, uint64(t.Population)-1)
	for range 50 {
		page.Add(1 + uint32(popular.Uint64()*2654435761%uint64(t.Population)))
	}
	defer t.record("describe", time.Now())
	_, err = t.client.Describe(t.b.Context(), begin, page.ToArray())
	return err
}

func (t *traffic) push(random *rand.ChaCha8, due time.Time) error {
	rng := rand.New(random)
	name := t.RepoName(t.anyRepo(rng))
	found, err := t.client.GetRepo(t.b.Context(), &wire.GetRepoRequest{Credentials: &wire.Credentials{Admin: true}, Name: name})
	if err != nil {
		return err
	}
	shards := roaring.New()
	for range 14 { // Seven files, each removed from one shard and added to another.
		shards.Add(rng.Uint32N(state.PopulationShards))
	}
	commit := state.RandomCommit(random, objstore.NewName("full", "tree", found.Head), 0)
	commit.Tree = append(found.Repo.Acknowledged.Tree[:1], commit.Tree...)
	result, err := t.client.Submit(t.b.Context(), &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
		Name: name, Repo: found.Repo.Id, PushNumber: found.Repo.Acknowledged.Number, Commit: commit, Shards: wire.EncodeBitmap(shards),
		Bundles: []*wire.BundleRef{{Object: objstore.NewName("full", "bundle", found.Head)}},
	}}})
	t.record("accept", due)
	if api.HasCode(err, api.CodeBaseMismatch) {
		return nil // Another push to the same repository overtook it.
	} else if err != nil {
		return err
	}
	defer t.record("searchable", due)
	_, err = t.client.AwaitPush(t.b.Context(), &wire.AwaitPushRequest{Repo: result.Repo, PushNumber: result.PushNumber})
	return err
}

func (t *traffic) changeAccess(random *rand.ChaCha8, due time.Time) error {
	rng := rand.New(random)
	user := state.UserName(rng.Uint32N(t.Users()))
	cmd := &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: state.TeamName(rng.Uint32N(t.Teams())), Members: []string{user}}}}
	if rng.IntN(2) == 0 {
		cmd.Kind = &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: t.RepoName(t.anyRepo(rng)), Public: new(false), Readers: &wire.Readers{Principals: []string{"user:" + user}}}}
	}
	defer t.record("access", due)
	_, err := t.client.Submit(t.b.Context(), cmd)
	return err
}
