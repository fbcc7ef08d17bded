//go:build linux && stress

package faults

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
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

func TestANewProcessNeedsEveryGatewayThatReachesTheOthers(t *testing.T) {
	t.Parallel()
	tr := &trial{T: t, Fleet: harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 3, harness.Shard: 1}, Shards: 2, Replicas: 1,
	})}
	tr.admin = tr.Members(harness.Gateway)[0].Admin
	outside, holder := tr.Members(harness.Gateway)[2], tr.Members(harness.Shard)[0]
	newcomer := tr.Add(harness.Shard)
	awaitNewcomer := func(what string, holds func(api.Machine) bool) {
		tr.Await(what, func(context.Context) error {
			if machines := tr.fullStatus().Machines; len(machines) < 2 || !holds(machines[1]) {
				return fmt.Errorf("the processes are %+v", machines)
			}
			return nil
		})
	}
	tr.BlockCalls(outside.Name, newcomer.Name)
	newcomer.Start()
	tr.Await("a verdict", func(context.Context) error {
		for _, gateway := range tr.Members(harness.Gateway) {
			if strings.Contains(gateway.Log(), `call it" process=`+newcomer.Name) {
				return nil
			}
		}
		return errors.New("no gateway has logged one")
	})
	awaitNewcomer("it to get nothing", func(m api.Machine) bool { return m.Unreachable && m.Shards == 0 })

	tr.BlockCalls(outside.Name, holder.Name)
	awaitNewcomer("a gateway that reaches nobody to lose its vote", func(m api.Machine) bool { return m.Serving == 1 })
}
