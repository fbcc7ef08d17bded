//go:build linux && stress

package repair

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestDefinitionsFailsAndNamesADamagedRepository(t *testing.T) {
	c := start(t, 1, 2)
	c.pushFull("o/app", "1", []contract.File{{Path: "app.py", Content: "from lib import total\ntotal()\n"}})
	c.kill(harness.Shard)
	// A smaller push would come with the log.
	library := contract.File{Path: "lib.py", Content: "def total(): pass\n" + strings.Repeat("# padding\n", 100_000)}
	c.remove(c.made("bundle", func() { c.pushFull("o/lib", "1", []contract.File{library}) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.Await("the loss to be logged", func(context.Context) error {
		if page := c.search(c.admin, "total"); len(page.Damaged) == 0 || page.Shards.Missing > 0 {
			return errors.New("it isn't yet, or a shard is missing")
		}
		return nil
	})
	output := c.spur("definitions", "o/app/app.py:2", "total")
	require.Equal(t, 2, output.ExitCode)
	require.Contains(t, output.Stderr, "o/lib")
}
