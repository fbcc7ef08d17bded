//go:build integration

package supervise_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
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

func TestWeighComparesMachinesThatHaveSearched(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "2", "--nodes", "2", "--replicas", "1")
	files := contract.Push{Repo: "test/files", Commit: "1", Full: true}
	for i := range 400 {
		files.Files = append(files.Files, contract.File{Path: fmt.Sprint(i), Content: strings.Repeat(fmt.Sprintln("needle", i), 100)})
	}
	harness.PushSearchable(t, c.Admin, files)
	var weighed harness.Output
	harness.Eventually(t, "both machines to have searched for long enough", func(ctx context.Context) error {
		for range 200 {
			if _, err := c.Admin.Search(ctx, contract.Search{Query: `/needle.*[a-k]$/`, TimeoutMS: 10_000}); err != nil {
				return err
			}
		}
		weighed = harness.Run(t, c.AdminToken, "weigh", "--server", c.URL)
		if weighed.ExitCode != 0 {
			return errors.New(weighed.Stderr)
		}
		return nil
	})
	require.Contains(t, weighed.Stdout, "shard-1")
	require.NotContains(t, weighed.Stdout, "not measured")
}
