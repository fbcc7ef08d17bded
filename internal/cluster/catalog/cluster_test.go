package catalog

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	// A compressor makes a channel at its first use, which must not belong to one test's bubble.
	_, _ = frame.Expand(frame.Compress(nil, make([]byte, 1024)), 1024)
	_, _ = state.EncodeAnchor(nil, &wire.Checkpoint{Id: "first use"})
	os.Exit(m.Run())
}

const (
	snapshotAge     = 4 * time.Second
	objectAge       = 8 * time.Second
	checkpointEvery = 5 * time.Second
)

// cluster is real replicas and a real client on a virtual clock, with the log and the store in memory.
type cluster struct {
	t       *testing.T
	log     log.Log
	store   *memstore.Store
	members []*member
	// storeFull makes the store refuse the members' new objects.
	storeFull atomic.Bool
	// takesNoEntries makes it refuse only the archive's objects of entries.
	takesNoEntries atomic.Bool
	// logFull makes the log refuse every entry.
	logFull atomic.Bool
	// unlistable makes the store fail their listings, but for the archive's, and undeletable their deletes of some names.
	unlistable  atomic.Bool
	undeletable sync.Map
	// unreadable holds the names for which it fails their reads.
	unreadable sync.Map
	// storeDelay is how long it takes over each of their reads, writes and listings of the archive.
	storeDelay atomic.Int64
	// witnessDelay is how long the answer to a member's read of the witnesses takes.
	witnessDelay atomic.Int64
	// listingTime is how long it takes over each of their full listings.
	listingTime atomic.Int64
	// stampsAreNow makes it give the present as every stamp.
	stampsAreNow atomic.Bool
	// archiveUnlistable makes it fail their listings of the archive.
	archiveUnlistable atomic.Bool
	// archiveListingTime is how long it takes over each of their listings of the archive.
	archiveListingTime atomic.Int64
	// archiveListing holds up their listings of the archive.
	archiveListing gate
	// deletedBy holds, by name, the member that deleted an object.
	deletedBy sync.Map
	// silent holds the addresses of the shard processes that answer no catalog, and objecting of those that say that the log was rolled back.
	silent, objecting sync.Map
	// visible is the newest visible epoch in the log.
	visible atomic.Uint64
	stubs   []wire.CatalogClient
	*catalogclient.Client
}

// member is one replica, and the links to it.
type member struct {
	*cluster
	address, dir string
	server       atomic.Pointer[Server]
	stop         func() error
	// Each delays what passes: from the client, to the log, and back from the log.
	fromClient, toLog, fromLog gate
	heads, calls               atomic.Int64
	// toFold delays the entries that have arrived, and arriving is the one that it holds.
	toFold   gate
	arriving atomic.Pointer[log.Entry]
	// appends delays only its writes to the log.
	appends gate
	// cutFromStore fails its reads and writes of objects, and cannotCheckpoint only the uploads of its checkpoints.
	cutFromStore, cannotCheckpoint atomic.Bool
	// nextStampHangs leaves its next look at a stamp unanswered.
	nextStampHangs atomic.Bool
	// onPut, if set, is told the kind of each object that it stores.
	onPut atomic.Pointer[func(kind string)]
	// afterPut, if set, is called once it has stored an object of the archive.
	afterPut atomic.Pointer[func()]
	// afterGet, if set, is told of each object that it has read.
	afterGet atomic.Pointer[func(name string)]
	// remounted, if set, has taken the place of the store that it started with.
	remounted atomic.Pointer[memstore.Store]
}

// gate holds up all who pass while it is shut.
type gate struct {
	shut   atomic.Bool
	opened wait.Signal
}

func (g *gate) set(shut bool) { g.shut.Store(shut); g.opened.Fire() }

func (g *gate) pass(ctx context.Context) error {
	return g.opened.Until(ctx, func() bool { return !g.shut.Load() })
}

func run(t *testing.T, replicas int, test func(*testing.T, *cluster)) {
	synctest.Test(t, func(t *testing.T) { test(t, newCluster(t, replicas)) })
}

func newCluster(t *testing.T, replicas int) *cluster {
	return newClusterOn(t, replicas, memlog.New(), memstore.New())
}

func newClusterOn(t *testing.T, replicas int, etcd log.Log, store *memstore.Store) *cluster {
	c := &cluster{t: t, log: etcd, store: store}
	for i := range replicas {
		m := &member{cluster: c, address: fmt.Sprint("catalog-", i, ":7071"), dir: t.TempDir()}
		c.members = append(c.members, m)
		c.stubs = append(c.stubs, wire.NewCatalogClient(m))
	}
	for _, m := range c.members {
		m.start()
		t.Cleanup(func() { _ = m.stop(); time.Sleep(catalogclient.SeekEvery) }) // A test that cares has seen that error.
	}
	c.Client = catalogclient.NewFromStubs(c.stubs, rand.IntN(replicas))
	time.Sleep(time.Second)
	return c
}

func (m *member) start() {
	m.startWith(Config{
		Config: leader.Config{MinNodes: 1, SnapshotAge: snapshotAge, ObjectAge: objectAge, RebuildAfter: time.Minute},
		Dir:    m.dir, Address: m.address, Log: link{m.log, m}, Store: memberStore{m.store, m}, Shards: 4, Replicas: 1, CheckpointEvery: checkpointEvery,
		dial: m.dial, DialTables: m.dialTables,
	})
}

func (m *member) startWith(config Config) {
	server := New(config)
	m.server.Store(server)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- server.Run(ctx) }()
	m.stop = sync.OnceValue(func() error { cancel(); return <-ended })
}

// pause is how a stopped process, or one that is cut off, looks from outside.
func (m *member) pause(paused bool) {
	for _, g := range []*gate{&m.fromClient, &m.toLog, &m.fromLog} {
		g.set(paused)
	}
}

// Invoke implements grpc.ClientConnInterface.
func (m *member) Invoke(ctx context.Context, method string, req, resp any, _ ...grpc.CallOption) error {
	if err := m.fromClient.pass(ctx); err != nil {
		return err
	}
	m.calls.Add(1)
	for _, desc := range wire.Catalog_ServiceDesc.Methods {
		if strings.HasSuffix(method, "/"+desc.MethodName) {
			answer, err := desc.Handler(m.server.Load(), ctx, func(into any) error { proto.Merge(into.(proto.Message), req.(proto.Message)); return nil }, nil)
			if err == nil {
				proto.Merge(resp.(proto.Message), answer.(proto.Message))
			}
			return err
		}
	}
	return os.ErrNotExist
}

// NewStream implements grpc.ClientConnInterface.
func (m *member) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, os.ErrInvalid
}

// peer is a member as the others reach it. Their calls aren't counted with the client's.
type peer struct {
	wire.CatalogClient
	to *member
}

func (c *cluster) dial(address string) wire.CatalogClient {
	// A recovery's entries name no member. Whoever is asked in its place says that it doesn't lead.
	to := c.members[max(0, slices.IndexFunc(c.members, func(m *member) bool { return m.address == address }))]
	return peer{wire.NewCatalogClient(to), to}
}

func (p peer) ClaimScrub(ctx context.Context, req *wire.Scrubber, _ ...grpc.CallOption) (*wire.Scrubber, error) {
	if err := p.to.fromClient.pass(ctx); err != nil {
		return nil, err
	}
	return p.to.server.Load().ClaimScrub(ctx, req)
}

func (p peer) TellOfRecovery(ctx context.Context, news *wire.RecoveryNews, _ ...grpc.CallOption) (*wire.Empty, error) {
	return p.to.server.Load().TellOfRecovery(ctx, news)
}

func (p peer) Pace(ctx context.Context, req *wire.PaceRequest, _ ...grpc.CallOption) (*wire.PaceResponse, error) {
	if err := p.to.fromClient.pass(ctx); err != nil {
		return nil, err
	}
	return p.to.server.Load().Pace(ctx, req)
}

// shardProcess confirms every log, unless its address is among the silent or the objecting.
type shardProcess struct {
	wire.TablesClient
	silent, objecting *sync.Map
	address           string
}

func (c *cluster) dialTables(address string) wire.TablesClient {
	return shardProcess{silent: &c.silent, objecting: &c.objecting, address: address}
}

func (p shardProcess) CheckLog(context.Context, *wire.Empty, ...grpc.CallOption) (*wire.LogVerdict, error) {
	if _, silent := p.silent.Load(p.address); silent {
		return nil, syscall.ECONNREFUSED
	}
	_, objects := p.objecting.Load(p.address)
	return &wire.LogVerdict{RolledBack: objects}, nil
}

// memberStore is the store as one member reaches it.
type memberStore struct {
	*memstore.Store
	m *member
}

func (s memberStore) mounted() *memstore.Store { return cmp.Or(s.m.remounted.Load(), s.Store) }

func (s memberStore) delay(ctx context.Context) error {
	if delay := time.Duration(s.m.storeDelay.Load()); delay > 0 && !wait.Sleep(ctx, delay) {
		return ctx.Err()
	}
	return nil
}

func (s memberStore) PutAs(ctx context.Context, name string, data []byte) error {
	return s.mounted().PutAs(ctx, name, data)
}

func (s memberStore) List(ctx context.Context, each func(string) error) error {
	if s.m.unlistable.Load() {
		return syscall.EIO
	}
	if took := time.Duration(s.m.listingTime.Load()); took > 0 && !wait.Sleep(ctx, took) {
		return ctx.Err()
	}
	return s.mounted().List(ctx, each)
}

func (s memberStore) ListArchive(ctx context.Context, each func(string) error) error {
	if err := s.delay(ctx); err != nil {
		return err
	}
	if s.m.archiveUnlistable.Load() {
		return syscall.EIO
	}
	if !wait.Sleep(ctx, time.Duration(s.m.archiveListingTime.Load())) {
		return ctx.Err()
	}
	if err := s.m.archiveListing.pass(ctx); err != nil {
		return err
	}
	return s.mounted().ListArchive(ctx, each)
}

func (s memberStore) Delete(ctx context.Context, name string) error {
	if _, stuck := s.m.undeletable.Load(name); stuck {
		return syscall.EIO
	}
	s.m.deletedBy.Store(name, s.m)
	return s.mounted().Delete(ctx, name)
}

func (s memberStore) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	if err := s.delay(ctx); err != nil {
		return "", err
	}
	if s.m.storeFull.Load() || s.m.cutFromStore.Load() || s.m.cannotCheckpoint.Load() && cluster != objstore.Archive {
		return "", syscall.ENOSPC
	}
	if _, holdsEntries := archive.Parse(objstore.NewName(cluster, kind, begun)); holdsEntries && s.m.takesNoEntries.Load() {
		return "", syscall.ENOSPC
	}
	if hook := s.m.onPut.Load(); hook != nil {
		(*hook)(kind)
	}
	if hook := s.m.afterPut.Load(); hook != nil && cluster == objstore.Archive {
		defer (*hook)()
	}
	return s.mounted().Put(ctx, cluster, kind, begun, data)
}

func (s memberStore) failsFor(name string) bool {
	_, unreadable := s.m.unreadable.Load(name)
	return unreadable || s.m.cutFromStore.Load()
}

func (s memberStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := s.delay(ctx); err != nil {
		return nil, err
	}
	if s.failsFor(name) {
		return nil, syscall.EIO
	}
	if hook := s.m.afterGet.Load(); hook != nil {
		defer (*hook)(name)
	}
	return s.mounted().Get(ctx, name, offset, length)
}

func (s memberStore) Stamp(ctx context.Context, name string) (int64, error) {
	if s.m.nextStampHangs.Swap(false) {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	if err := s.delay(ctx); err != nil {
		return 0, err
	}
	if s.failsFor(name) {
		return 0, syscall.EIO
	}
	stamp, err := s.mounted().Stamp(ctx, name)
	if s.m.stampsAreNow.Load() {
		stamp = time.Now().Unix()
	}
	return stamp, err
}

// link is the log as one member reaches it.
type link struct {
	log.Log
	*member
}

func through[T any](ctx context.Context, l link, call func() (T, error)) (value T, err error) {
	if err = l.toLog.pass(ctx); err == nil {
		value, err = call()
	}
	if err == nil {
		err = l.fromLog.pass(ctx)
	}
	return value, err
}

func (l link) Head(ctx context.Context) (log.Position, error) {
	l.heads.Add(1)
	return through(ctx, l, func() (log.Position, error) { return l.Log.Head(ctx) })
}

func (l link) Seen(ctx context.Context) (log.Position, error) {
	l.heads.Add(1)
	defer time.Sleep(time.Duration(l.witnessDelay.Load()))
	return through(ctx, l, func() (log.Position, error) { return l.Log.Seen(ctx) })
}

func (l link) Append(ctx context.Context, after log.Position, payload, anchor []byte) (log.Entry, error) {
	return through(ctx, l, func() (log.Entry, error) {
		if err := l.appends.pass(ctx); err != nil {
			return log.Entry{}, err
		}
		if l.logFull.Load() {
			return log.Entry{}, log.ErrFull
		}
		entry, err := l.Log.Append(ctx, after, payload, anchor)
		if batch := (&wire.Batch{}); err == nil && batch.UnmarshalVT(payload) == nil {
			l.visible.Store(max(l.visible.Load(), batch.Visible))
		}
		return entry, err
	})
}

func (l link) Follow(ctx context.Context, after log.Position, each func(log.Entry) error) error {
	return l.Log.Follow(ctx, after, func(entry log.Entry) error {
		if err := l.fromLog.pass(ctx); err != nil {
			return err
		}
		l.arriving.Store(&entry)
		defer l.arriving.Store(nil)
		if err := l.toFold.pass(ctx); err != nil {
			return err
		}
		return each(entry)
	})
}

func (l link) Arriving() *log.Entry { return l.arriving.Load() }

var admin = &wire.Credentials{Admin: true}

func (c *cluster) begin(who *wire.Credentials, snapshot uint64) *wire.BeginResponse {
	resp, err := c.Begin(c.t.Context(), &wire.BeginRequest{Credentials: who, Query: "needle", Snapshot: snapshot})
	require.NoError(c.t, err)
	return resp
}

// roles returns the leader, and the replica after it.
func (c *cluster) roles() (leads, follows *member) {
	name := c.begin(admin, 0).Leader
	for i, m := range c.members {
		if strings.HasPrefix(name, m.address+nameSeparator) {
			return m, c.members[(i+1)%len(c.members)]
		}
	}
	require.FailNow(c.t, "no leader")
	return nil, nil
}

func (c *cluster) submit(cmd *wire.Command) *wire.Result {
	result, err := c.Submit(c.t.Context(), cmd)
	require.NoError(c.t, err)
	return result
}

func (c *cluster) set(change *wire.SetRepo) {
	change.Create = true
	c.submit(&wire.Command{Kind: &wire.Command_SetRepo{SetRepo: change}})
}

// repo reads a repository from this replica alone.
func (m *member) repo(name string) *wire.Repo {
	resp, err := m.server.Load().GetRepo(m.t.Context(), &wire.GetRepoRequest{Credentials: admin, Name: name})
	require.NoError(m.t, err)
	return resp.Repo
}

func (c *cluster) head() uint64 {
	head, _ := c.log.Head(context.Background()) // Only a context can fail it.
	return head.Epoch
}

// report speaks for one shard process that is never behind, until the test ends.
func (c *cluster) report() (stop func()) {
	return c.reportAs(func(*wire.ReplicaReport) bool { return true })
}

// reportAs is report, with a test's edit of each replica's part. An edit that returns false leaves the replica out.
func (c *cluster) reportAs(edit func(*wire.ReplicaReport) bool) (stop func()) {
	ctx, stop := context.WithCancel(c.t.Context())
	go func() {
		for wait.Sleep(ctx, 100*time.Millisecond) {
			report := &wire.NodeReport{Node: &wire.Node{Name: "node", Machine: "machine"}}
			status, _ := c.Status(ctx, &wire.Empty{}) // Without a leader the report goes nowhere.
			report.History = status.GetCluster().History()
			for shard := range uint32(4) {
				if replica := (&wire.ReplicaReport{Shard: shard, Received: c.head(), Applied: c.head()}); edit(replica) {
					report.Replicas = append(report.Replicas, replica)
				}
			}
			_, _ = c.Report(ctx, &wire.Reports{List: []*wire.NodeReport{report}}) // The next one makes up for it.
		}
	}()
	return stop
}

// push returns once a repository's next commit is searchable.
func (c *cluster) push(name, commit string, tree ...*wire.Run) {
	before, err := c.GetRepo(c.t.Context(), &wire.GetRepoRequest{Credentials: admin, Name: name})
	require.NoError(c.t, err)
	result := c.submit(&wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
		Name: name, Repo: before.Repo.GetId(), PushNumber: before.Repo.GetAcknowledged().GetNumber(), Commit: &wire.Commit{Id: commit, Tree: tree},
	}}})
	_, err = c.AwaitPush(c.t.Context(), &wire.AwaitPushRequest{Repo: result.Repo, PushNumber: result.PushNumber})
	require.NoError(c.t, err)
}
