package catalog

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestTokensWaitForAnAdminsWriteThatTheyHaveOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var way rightOfWay
		var landed atomic.Int32
		write := func(name, token string, isOvertaken bool) {
			cmd := &wire.Command{ByToken: []byte(token), Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: name}}}
			go func() {
				_, _ = way.submit(t.Context(), cmd, func(context.Context, *wire.Command) (*wire.Result, error) {
					landed.Add(1)
					return &wire.Result{Overtaken: isOvertaken}, nil
				})
			}()
			synctest.Wait()
		}
		write("o/r", "", true)
		write("O/R", "ci", false)
		write("o/other", "ci", false)
		require.EqualValues(t, 2, landed.Swap(0))
		write("o/r", "", false)
		require.EqualValues(t, 2, landed.Swap(0), "the token follows the admin")

		write("o/r", "", true)
		write("o/r", "ci", false)
		time.Sleep(rightOfWayTime)
		synctest.Wait()
		require.EqualValues(t, 2, landed.Load(), "the admin never came back")
	})
}
