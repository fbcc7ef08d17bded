//go:build linux && stress

package faults

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

func TestAGatewayThatIsStoppingOrGoneIsNoSpare(t *testing.T) {
	t.Parallel()
	tr := &trial{T: t, Fleet: harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 2, harness.Shard: 1},
		Shards:  1, Replicas: 1, Flags: map[string][]string{harness.Gateway: {"--stop-notice", "1m"}},
	})}
	tr.admin = tr.Members(harness.Gateway)[0].Admin
	const last = "no other host has a gateway"
	require.NotContains(t, fmt.Sprint(tr.fullStatus().NeededHosts), last)
	other := tr.Members(harness.Gateway)[1]
	other.Signal(syscall.SIGTERM)
	tr.Await("it to turn its load balancer away", func(ctx context.Context) error {
		if other.Admin.Ready(ctx) == nil {
			return fmt.Errorf("%s is ready", other.Name)
		}
		return nil
	})
	require.Contains(t, fmt.Sprint(tr.fullStatus().NeededHosts), last)
	other.Kill()
	require.Contains(t, fmt.Sprint(tr.fullStatus().NeededHosts), last)
}
