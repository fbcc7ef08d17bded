package catalog

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/caller"
)

// Repeats don't conflict with each other, so here every entry has some.
func TestAStreamOfRepeatsStarvesNoWrite(t *testing.T) {
	for _, name := range []string{"push", "grant", "rename", "deletion"} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				c.report()
				c.beforeWrites()
				ctx, cancel := context.WithCancel(t.Context())
				var repeats sync.WaitGroup
				defer repeats.Wait()
				defer cancel()
				repeats.Go(func() {
					for wait.Sleep(ctx, time.Millisecond) {
						repeats.Go(func() {
							_, _ = caller.Write(ctx, c, answeredWrites()["repeat"], context.Context.Err) // The write ends them.
						})
					}
				})
				time.Sleep(200 * time.Millisecond)
				rounds := 0
				_, err := caller.Write(ctx, c, answeredWrites()[name], func(context.Context) error {
					rounds++
					return nil
				})
				require.NoError(t, err)
				require.LessOrEqual(t, rounds, 3)
			})
		})
	}
}
