//go:build integration

package supervise_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

func TestUpSpreadsEachRoleOverItsZones(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "6", "--nodes", "3", "--gateways", "2", "--zones", "3")
	zones := map[string][]string{}
	for _, p := range c.Processes() {
		zones[p.Role] = append(zones[p.Role], p.Zone)
	}
	require.Equal(t, []string{"zone-0", "zone-1", "zone-2"}, zones["shard"])
	require.Equal(t, []string{"zone-0", "zone-1"}, zones["gateway"])

	spur := func(args ...string) harness.Output {
		return harness.Run(t, c.AdminToken, append(args, "--server", c.URL)...)
	}
	harness.AwaitSettled(t, c.Admin)
	require.Contains(t, spur("status").Stdout, "zone-2: 1 of 1 shard process up\n")
	require.Contains(t, spur("weigh").Stderr, "fewer than two machines have searched for long enough")
	require.Contains(t, spur("weigh", "--reset").Stdout, "not measured")
	require.NotZero(t, harness.Run(t, "not-the-admin", "weigh", "--reset", "--server", c.URL).ExitCode)
}
