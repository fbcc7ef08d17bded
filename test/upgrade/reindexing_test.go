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

// A replica that has to index its text again answers nothing meanwhile, so the last release's segments must do as they are.
func TestASoleReplicaAnswersAtOnceAfterAnUpgrade(t *testing.T) {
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
	harness.Eventually(t, "the first whole answer", func(ctx context.Context) error {
		status, err := c.Admin.Status(ctx)
		if err != nil {
			return err
		}
		require.False(t, status.Reindexing)
		page, err := c.Admin.Search(ctx, contract.Search{Query: "connectionTimeout", TimeoutMS: 10_000})
		if err == nil && page.Has(contract.ReasonMissing) {
			return errors.New("the replica is still being opened")
		}
		return err
	})
	for _, query := range []string{"connectionTimeout", "привет", `/Timeout\s+при/`} {
		require.Len(t, find(t, c.Admin, query), files, query)
	}
	require.Len(t, find(t, c.Admin, "symbol:requestHandler7x1999"), 1)
	require.NoError(t, upgraded(t, c))
}
