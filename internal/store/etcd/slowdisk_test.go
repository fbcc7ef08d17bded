package etcd

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

func TestTheLeadMovesToTheOnlyQuickDisk(t *testing.T) {
	tier.Integration(t)
	trust, err := rpc.NewTrust(rpc.NewSecret())
	require.NoError(t, err)
	members := map[string]string{"a": harness.FreeAddress(t), "b": harness.FreeAddress(t), "c": harness.FreeAddress(t)}
	listens := map[string]string{}
	var quick atomic.Value
	quick.Store("")

	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for name := range members {
		listens[name] = harness.FreeAddress(t)
		config := Config{
			Name: name, Dir: t.TempDir(), Members: members, Listen: listens[name], PeerListen: members[name], Trust: trust,
			// No election but those that the members ask for falls within the test.
			ElectionTimeout: 2 * time.Second, QuotaMiB: 64, Log: slog.New(slog.DiscardHandler),
			fakeSync: func() time.Duration {
				if quick.Load() == name {
					return time.Millisecond
				}
				return time.Second
			},
		}
		running.Go(func() { _ = Run(ctx, config) }) // A member that fails never leads.
	}
	defer running.Wait()
	defer stop()

	pool := trust.NewPool()
	for _, name := range []string{"a", "b", "c"} {
		quick.Store(name)
		require.Eventually(t, func() bool {
			status, err := pb.NewMaintenanceClient(pool.Conn(listens[name])).Status(ctx, &pb.StatusRequest{})
			return err == nil && status.Leader == status.Header.MemberId
		}, time.Minute, 50*time.Millisecond, name)
	}
}
