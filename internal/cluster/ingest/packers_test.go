package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// fleet is some gateways of one cluster, which checks every push that they land.
type fleet struct {
	*cluster
	gateways []*fleetGateway
}

// fleetGateway is also the client by which the others reach it.
type fleetGateway struct {
	*Ingester
	// fault, if set, comes before each call.
	fault atomic.Pointer[func(context.Context) error]
	packs atomic.Int64
}

func newFleet(t *testing.T, count int) *fleet {
	f := &fleet{cluster: newCluster(t)}
	f.putTime, f.acceptTime = 70*time.Millisecond, 50*time.Millisecond
	f.start(count, f.cluster, f.cluster)
	return f
}

func (f *fleet) start(count int, catalog Catalog, store objstore.Store) {
	f.startEach(count, catalog, func() objstore.Store { return store })
}

// startEach gives each gateway a client of its own for the store.
func (f *fleet) startEach(count int, catalog Catalog, openStore func() objstore.Store) {
	var addresses []string
	dial := func(address string) wire.PackerClient { return f.gateways[slices.Index(addresses, address)] }
	for i := range count {
		addresses = append(addresses, fmt.Sprintf("gateway%02d", i))
		store := openStore()
		config := Config{Catalog: catalog, Blobs: f.cluster, Store: store, Trees: tree.NewStore(store, 1<<24), Recent: bundle.NewRecent(1 << 20)}
		config.Holder, config.PackerAt = addresses[i], dial
		f.gateways = append(f.gateways, &fleetGateway{Ingester: New(config)})
	}
	for _, g := range f.gateways {
		g.ListGateways(addresses)
	}
}

func (g *fleetGateway) Ping(ctx context.Context, _ *wire.Empty, _ ...grpc.CallOption) (*wire.Empty, error) {
	if fault := g.fault.Load(); fault != nil {
		return nil, (*fault)(ctx)
	}
	return &wire.Empty{}, nil
}

func (g *fleetGateway) ReadMarker(ctx context.Context, marker *wire.StoreMarker, _ ...grpc.CallOption) (*wire.Empty, error) {
	return g.Packer().ReadMarker(ctx, marker)
}

func (g *fleetGateway) Pack(ctx context.Context, sent *wire.PushPart, _ ...grpc.CallOption) (*wire.PackedPart, error) {
	if _, err := g.Ping(ctx, nil); err != nil {
		return nil, err
	}
	g.packs.Add(1)
	return g.Packer().Pack(ctx, proto.CloneOf(sent))
}

// play sends 100 pushes a second to all the gateways, each followed by a change that reads its tree. It returns the longest wait.
func (f *fleet) play(owner string, seconds int) (longest time.Duration) {
	var pushes sync.WaitGroup
	var sent atomic.Int64
	push := func(header api.PushHeader, path string) {
		began := time.Now()
		_, err := f.gateways[sent.Add(1)*7%int64(len(f.gateways))].Push(f.t.Context(), Sender{}, body(header, inline(path, header.Repo+path)), "", false)
		assert.NoError(f.t, err)
		f.change(func() { longest = max(longest, time.Since(began)) })
	}
	for i := range seconds * 100 {
		pushes.Go(func() {
			repo := fmt.Sprint(owner, "/", i)
			push(api.PushHeader{Repo: repo, Commit: "c1", Full: true}, "a")
			push(api.PushHeader{Repo: repo, Commit: "c2", Base: new("c1")}, "b")
		})
		time.Sleep(10 * time.Millisecond)
	}
	pushes.Wait()
	return longest
}

func TestAddingGatewaysAddsNoObjects(t *testing.T) {
	for _, count := range []int{4, 11, 32} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 5
			f := newFleet(t, count)
			require.LessOrEqual(t, f.play("o", seconds), f.putTime+f.acceptTime+smallInterval)
			const objectsPerGroup, groupsPerSecond = 2, 9
			require.Less(t, len(f.Names()), objectsPerGroup*leastPackers*groupsPerSecond*seconds, count)
			for _, g := range f.gateways {
				require.EqualValues(t, guestMemory, g.budget.guests.free())
			}
		})
	}
}

func TestAPackerThatFailsCostsOnlyTimeAndIsUsedAgainOnceItIsBack(t *testing.T) {
	for name, fault := range map[string]func(context.Context) error{
		"dead": func(context.Context) error { return errors.New("refused") },
		"paused": func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t, 12)
			usual := f.putTime + f.acceptTime + smallInterval
			f.gateways[0].fault.Store(&fault)
			require.LessOrEqual(t, f.play("first", 2), pingAfter+pingTime+usual, name)
			time.Sleep(avoidFor)
			require.LessOrEqual(t, f.play("later", 2), usual, name)
			require.Positive(t, f.gateways[1].packs.Load(), "the next one stands in")

			f.gateways[0].fault.Store(nil)
			time.Sleep(avoidFor + time.Second)
			f.play("back", 2)
			require.Positive(t, f.gateways[0].packs.Load(), name)
		})
	}
}

// hungStore answers nothing.
type hungStore struct{ objstore.Store }

func (hungStore) Put(ctx context.Context, _, _ string, _ uint64, _ []byte) (string, error) {
	<-ctx.Done()
	return "", ctx.Err()
}

func (s hungStore) Get(ctx context.Context, _ string, _, _ int64) ([]byte, error) {
	_, err := s.Put(ctx, "", "", 0, nil)
	return nil, err
}

func TestAPackerThatIsCutOffFromTheStoreHoldsUpPushesOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 8)
		var err error
		f.marker, err = archive.WriteMarker(t.Context(), f.Store, "c", 1)
		require.NoError(t, err)
		push := func(number int) time.Duration {
			began := time.Now()
			_, err := f.gateways[1].Push(t.Context(), Sender{}, body(repoNumber(number), inline("a", "1")), "", false)
			require.NoError(t, err)
			return time.Since(began)
		}
		f.gateways[0].cfg.Store = hungStore{}
		require.Less(t, push(0), 3*storeTime)
		for number := 1; number < 30; number++ {
			require.Equal(t, f.putTime+f.acceptTime, push(number))
			time.Sleep(time.Second)
		}
		time.Sleep(2 * storeTime) // The last test of the packer ends.
	})
}

func TestASlowStoreIsNotTakenForASilentPacker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 12)
		f.putTime = 5 * time.Second
		f.play("o", 1)
		for _, g := range f.gateways {
			require.Empty(t, g.packers.avoided)
		}
	})
}

func TestAPushThatNoGatewayCanStoreChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 8)
		f.putError = errors.New("the store is down")
		_, err := f.gateways[1].Push(t.Context(), Sender{}, body(full("c1"), inline("a", "1")), "", false)
		require.Equal(t, api.CodeUnavailable, outcome(err))
		require.EqualValues(t, 1, f.gateways[0].packs.Load())
		require.Empty(t, f.accepts)
	})
}

func TestMorePackersShareMoreBytes(t *testing.T) {
	const gateways, apart = 32, 10 * time.Millisecond
	// Gateway 13 is in the runs that begin at 8 of four, at 12 of eight or sixteen, and at itself of thirty-two.
	for bytesPerSecond, want := range map[int]string{30 << 20: "gateway08", 70 << 20: "gateway12", 400 << 20: ""} {
		synctest.Test(t, func(t *testing.T) {
			packers := newFleet(t, gateways).gateways[13].packers
			var chosen string
			for range 1000 {
				chosen = packers.choose(bytesPerSecond/gateways/int(time.Second/apart), nil)
				time.Sleep(apart)
			}
			require.Equal(t, want, chosen)
			require.Equal(t, want == "", packers.leastInterval() > mostInterval)
		})
	}
}

func TestAGatewayThatSearchesAvoidPacksForNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		packers := newFleet(t, 16).gateways[7].packers
		require.Equal(t, "gateway04", packers.choose(1, nil))
		packers.isSlow = func(address string) bool { return address == "gateway04" }
		require.Equal(t, "gateway05", packers.choose(1, nil))
	})
}

func TestAPackerWithNoRoomLeavesAPushToItsOwnGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 8)
		f.gateways[0].budget.guests = newPool(1000)
		_, err := f.gateways[1].Push(t.Context(), Sender{}, body(full("c1"), inline("a", strings.Repeat("x", 1000))), "", false)
		require.NoError(t, err)
		require.Equal(t, "gateway01", f.accepts[0].Bundles[0].Holder)
	})
}
