package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/admit"
)

// pacedBody gives so many bytes ten times a second, until ctx ends.
type pacedBody struct {
	ctx   context.Context
	bytes int
}

func (b pacedBody) Read(p []byte) (int, error) {
	wait.Sleep(b.ctx, 100*time.Millisecond)
	return min(b.bytes, len(p)), b.ctx.Err()
}

func TestAPushThatTricklesGivesWayAsASilentOneDoes(t *testing.T) {
	for bytes, givesWay := range map[int]bool{1: true, awaitedBytes / 16: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, drop := context.WithTimeout(t.Context(), time.Minute)
			defer drop()
			c := newCall(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", pacedBody{ctx, bytes}), "", time.Hour)
			c.client = admit.NewClient(drop)
			room := admit.NewRoom(1)
			held, err := room.Enter(admit.WithClient(ctx, c.client), admit.Caller{Name: "slow"}, admit.Need{Memory: 1})
			require.NoError(t, err)
			go func() {
				_, _ = io.Copy(io.Discard, &awaited{call: c})
				held.Leave()
			}()
			began := time.Now()
			_, err = room.Enter(t.Context(), admit.Caller{Name: "another"}, admit.Need{Memory: 1})
			require.NoError(t, err)
			require.Equal(t, givesWay, time.Since(began) < time.Minute)
		})
	}
}
