//go:build integration

package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestASoleReplicaAnswersWhileItIndexesAgain(t *testing.T) {
	if *from != "" {
		t.Skip("only the last release's segments answer")
	}
	const files, lines = 300, 2000
	var tree []contract.File
	for file := range files {
		var text strings.Builder
		for line := range lines {
			fmt.Fprintf(&text, "func requestHandler%dx%d() error { return nil }\n", file, line)
		}
		tree = append(tree, contract.File{Path: fmt.Sprint(file, ".go"), Content: text.String() + "// connectionTimeout привет\n"})
	}
	var c *harness.Cluster
	earlier(t, func() {
		c = harness.Up(t, "--shards", "1", "--nodes", "1")
		push(t, c, "acme/large", "", "1", tree...)
		require.NoError(t, c.Stop(syscall.SIGTERM))
	})
	c.Launch()
	harness.Eventually(t, "the replica to index again", func(ctx context.Context) error {
		status, err := c.Admin.Status(ctx)
		if err == nil && !status.Reindexing {
			return errors.New("it hasn't begun")
		}
		return err
	})
	harness.Eventually(t, "the upgrade to end", func(context.Context) error {
		for _, query := range []string{"connectionTimeout", "привет", `/Timeout\s+при/`} {
			require.Len(t, find(t, c.Admin, query), files, query)
		}
		require.Len(t, find(t, c.Admin, "symbol:requestHandler7x1999"), 1)
		return upgraded(t, c)
	})
}
