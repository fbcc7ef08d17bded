package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

const testShards = 16

// cluster stands for the catalog, the shards and the store. It applies each
// accepted push from its stored bundles, and fails the test unless every
// operation is exact and every added blob has content.
type cluster struct {
	// blobSize is what lookups say of every blob.
	blobSize           uint32
	othersPendingBytes uint64

	*Ingester
	*memstore.Store
	t testing.TB
	// putTime is how long each write takes, and acceptTime each command.
	putTime, acceptTime time.Duration

	mu      sync.Mutex
	epoch   uint64
	repos   map[string]*repoModel
	accepts []*wire.Accept
	// needed is what the last command counted for against a quota.
	needed uint64
	ops    int
	pins   map[*wire.PinRequest]context.Context
	// What a test may change.
	spread       sharding.Spread
	putError     error
	shardsDown   bool
	damaged      bool
	pushRate     float32
	floodRate    float32
	bulkRate     *float32
	pendingBytes uint64
	marker       *wire.StoreMarker
}

type repoModel struct {
	id    uint32
	last  *wire.Commit
	files map[string]blob.ID
	// attributes has each path of files.
	attributes map[string]uint64
	// dates has those that are known.
	dates map[string]date.Date
}

func newCluster(t testing.TB) *cluster {
	c := &cluster{t: t, Store: memstore.New(), epoch: 1, pushRate: 1e6, repos: map[string]*repoModel{}, pins: map[*wire.PinRequest]context.Context{}}
	c.Ingester = New(Config{Catalog: c, Blobs: c, Store: c, Trees: tree.NewStore(c, 1<<24), Recent: bundle.NewRecent(1 << 24), Holder: "here"})
	return c
}

func (c *cluster) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *cluster) Put(ctx context.Context, id, kind string, begun uint64, data []byte) (name string, err error) {
	time.Sleep(c.putTime)
	c.change(func() { err = c.putError })
	if err != nil {
		return "", err
	}
	return c.Store.Put(ctx, id, kind, begun, data)
}

func (c *cluster) Begin(ctx context.Context, _ *wire.BeginRequest) (*wire.BeginResponse, error) {
	now, err := c.GetRepo(ctx, nil)
	return &wire.BeginResponse{Cluster: now.Cluster, View: &wire.View{ContentEpoch: now.Epoch, AccessEpoch: now.Epoch}}, err
}

func (c *cluster) GetRepo(_ context.Context, req *wire.GetRepoRequest) (*wire.GetRepoResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := &wire.GetRepoResponse{Cluster: &wire.Cluster{Id: "c", Shards: testShards}, Epoch: c.epoch, Head: c.epoch, PendingBytes: c.pendingBytes}
	now.OthersPendingBytes, now.Format = c.othersPendingBytes, release.Format
	now.PushRate, now.FloodRate, now.Damaged, now.StoreMarker = c.pushRate, cmp.Or(c.floodRate, c.pushRate), c.damaged, c.marker
	now.Spread, now.BulkRate = c.spread, c.bulkRate
	now.OwnerHasMuch = strings.HasPrefix(req.GetName(), "importer/")
	if repo := c.repos[req.GetName()]; repo != nil {
		now.Repo = &wire.Repo{Id: repo.id, Acknowledged: repo.last}
		if c.damaged {
			now.Repo.Indexed = repo.last
		}
	}
	return now, nil
}

func (c *cluster) HoldPin(ctx context.Context, pin *wire.PinRequest) error {
	c.change(func() { c.pins[pin] = ctx })
	return nil
}

func (c *cluster) RepairTree(context.Context, *wire.RepairTreeRequest) (*wire.Commit, error) {
	return nil, errors.New("the model has no shards to rebuild a tree from")
}

func (c *cluster) AwaitPush(ctx context.Context, _ *wire.AwaitPushRequest) (_ *wire.Empty, err error) {
	var down bool
	c.change(func() { down = c.shardsDown })
	if down {
		<-ctx.Done()
	}
	return nil, ctx.Err()
}

// live returns the blobs that have a location. The caller holds mu.
func (c *cluster) live() map[blob.ID]*wire.Found {
	live := map[blob.ID]*wire.Found{}
	for _, repo := range c.repos {
		for _, id := range repo.files {
			live[id] = &wire.Found{Size: c.blobSize}
		}
	}
	return live
}

func (c *cluster) Lookup(context.Context, wire.Point, []blob.ID, bool) (map[blob.ID]*wire.Found, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.shardsDown {
		return nil, false
	}
	return c.live(), true
}

func (c *cluster) Submit(ctx context.Context, command *wire.Command) (*wire.Result, error) {
	if c.acceptTime > 0 && !wait.Sleep(ctx, c.acceptTime) {
		return nil, ctx.Err()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	accept := command.GetAccept()
	c.needed = command.NeededBytes
	repo := c.repos[accept.Name]
	if repo == nil {
		repo = &repoModel{id: uint32(len(c.repos) + 1), files: map[string]blob.ID{}, attributes: map[string]uint64{}, dates: map[string]date.Date{}}
	}
	if repo.last.GetNumber() != accept.PushNumber {
		return nil, api.Errorf(api.CodeBaseMismatch, "Push again.", "overtaken")
	}
	if accept.Repeat {
		return &wire.Result{Repo: repo.id, PushNumber: accept.PushNumber}, nil
	}
	if err := c.apply(ctx, accept, repo); err != nil {
		c.t.Errorf("%s at %s: %v", accept.Name, accept.Commit.Id, err)
	}
	accept.Commit.Number = accept.PushNumber + 1
	c.epoch++
	c.repos[accept.Name], repo.last, c.accepts = repo, accept.Commit, append(c.accepts, accept)
	return &wire.Result{Repo: repo.id, PushNumber: accept.Commit.Number}, nil
}

func (c *cluster) apply(ctx context.Context, accept *wire.Accept, repo *repoModel) error {
	// Content may come from the repository itself, and from elsewhere only if the push depends on an epoch.
	content := map[blob.ID]*wire.Found{}
	if accept.ReuseEpoch != 0 {
		content = c.live()
	}
	for _, id := range repo.files {
		content[id] = nil
	}
	ops, err := c.readOps(ctx, accept, content)
	if err != nil {
		return err
	}
	c.ops = len(ops)
	before, attributesBefore := maps.Clone(repo.files), maps.Clone(repo.attributes)
	for _, op := range ops {
		if path, id := string(op.Path), blob.ID(op.Blob); op.Oversized != (id == blob.Oversized(op.Path)) {
			return fmt.Errorf("%q has the wrong oversized flag", path)
		} else if op.Remove && (repo.files[path] != id || repo.attributes[path] != op.Attributes) {
			return fmt.Errorf("it removes %q, which isn't there", path)
		} else if op.Remove {
			delete(repo.files, path)
			delete(repo.attributes, path)
			delete(repo.dates, path)
		}
	}
	for _, op := range ops {
		path, id := string(op.Path), blob.ID(op.Blob)
		if !op.Remove {
			_, taken := repo.files[path]
			unchanged := before[path] == id && attributesBefore[path] == op.Attributes
			redates := taken && unchanged && repo.dates[path] != date.Date(op.Date)
			if _, has := content[id]; !redates && (taken || !has || unchanged) {
				return fmt.Errorf("it adds %q: taken %t, content %t, unchanged %t", path, taken, has, unchanged)
			}
			repo.files[path], repo.attributes[path], repo.dates[path] = id, op.Attributes, date.Date(op.Date)
		}
	}
	maps.DeleteFunc(repo.dates, func(_ string, d date.Date) bool { return d == date.Unknown })
	stored, storedAttributes := map[string]blob.ID{}, map[string]uint64{}
	for file, err := range tree.NewStore(c.Store, 0).Open(accept.Commit.Tree).Scan(ctx) {
		if err != nil {
			return err
		}
		stored[string(file.Path)], storedAttributes[string(file.Path)] = file.Blob, uint64(file.Attributes)
		if file.Date != repo.dates[string(file.Path)] {
			return fmt.Errorf("the stored tree has another date for %q", file.Path)
		}
	}
	if !maps.Equal(stored, repo.files) || !maps.Equal(storedAttributes, repo.attributes) {
		return errors.New("the stored tree isn't what the operations give")
	}
	return nil
}

// readOps returns a push's operations, and adds its bundles' blobs to content.
func (c *cluster) readOps(ctx context.Context, accept *wire.Accept, content map[blob.ID]*wire.Found) (ops []*wire.Op, err error) {
	touched, stated := roaring.New(), roaring.New()
	for _, ref := range accept.Bundles {
		slices, err := bundle.ReadSlices(ctx, c.Store, ref, 0, testShards)
		if err != nil {
			return nil, err
		}
		for shard, data := range slices {
			slice, err := bundle.DecodeSlice(ref, data)
			if err != nil {
				return nil, err
			}
			for _, b := range slice.Blobs {
				if id, _ := blob.Hash(b.Content); len(b.Content) > 0 && id != blob.ID(b.Id) {
					return nil, fmt.Errorf("blob %x has other content", b.Id)
				}
				content[blob.ID(b.Id)] = nil
			}
			for _, op := range slice.Ops {
				if op.Tag == ref.Tag && assert.Equal(c.t, shard, blob.ID(op.Blob).Shard(testShards)) {
					ops = append(ops, op)
					touched.Add(shard)
				}
			}
		}
	}
	if err := stated.UnmarshalBinary(accept.Shards); err != nil || !stated.Equals(touched) {
		return nil, fmt.Errorf("it states the shards %v, but touches %v", stated, touched)
	}
	return ops, nil
}

func (c *cluster) objects(kind string) (n int) {
	for _, name := range c.Names() {
		_, is, _, _ := objstore.ParseName(name)
		n += count(is == kind)
	}
	return n
}

func idOf(content string) blob.ID {
	id, _ := blob.Hash([]byte(content))
	return id
}

func inline(path, content string) api.PushLine { return api.PushLine{Path: path, Content: &content} }

func reference(path, content string) api.PushLine {
	return api.PushLine{Path: path, Blob: idOf(content).String()}
}

func full(commit string) api.PushHeader {
	return api.PushHeader{Repo: "o/r", Commit: commit, Full: true}
}

func change(base, commit string) api.PushHeader {
	return api.PushHeader{Repo: "o/r", Commit: commit, Base: &base}
}

func body(header api.PushHeader, lines ...api.PushLine) *bytes.Buffer {
	var buf bytes.Buffer
	header.Files = len(lines)
	_ = api.Encode(&buf, header)
	for _, line := range lines {
		_ = api.Encode(&buf, line)
	}
	return &buf
}

// send returns "ok", the code of the refusal, or any other error's text.
func (c *cluster) send(body io.Reader) string {
	_, err := c.Push(c.t.Context(), Sender{}, body, "", false)
	return outcome(err)
}

func outcome(err error) string {
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Hint != "" {
		return refusal.Code
	} else if err != nil {
		return err.Error()
	}
	return "ok"
}

func (c *cluster) push(header api.PushHeader, lines ...api.PushLine) string {
	return c.send(body(header, lines...))
}

func (c *cluster) must(header api.PushHeader, lines ...api.PushLine) {
	c.t.Helper()
	require.Equal(c.t, "ok", c.push(header, lines...))
}

// stalled begins a push, and returns once its first lines are read. finish sends the rest.
func (c *cluster) stalled(whole *bytes.Buffer, lines int) (finish func() string) {
	in, out := io.Pipe()
	result := make(chan string, 1)
	go func() {
		result <- c.send(in)
		in.Close()
	}()
	for range lines {
		line, _ := whole.ReadBytes('\n')
		_, _ = out.Write(line)
	}
	_, _ = out.Write(whole.Next(1)) // This is read only after the header has been acted on.
	return func() string {
		_, _ = whole.WriteTo(out)
		out.Close()
		return <-result
	}
}

// bulk returns n files of about size bytes, each with its own content.
func bulk(version string, n, size int) (lines []api.PushLine) {
	for i := range n {
		lines = append(lines, inline(fmt.Sprintf("d%d/f%d", i%50, i), fmt.Sprintln(version, i)+strings.Repeat("x", size)))
	}
	return lines
}
