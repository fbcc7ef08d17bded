package catalog

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

func TestATokenHasItsLifeWhateverItsGatewaysClockSaid(t *testing.T) {
	const life, farOff = time.Minute, 400 * 24 * time.Hour
	for name, test := range map[string]struct{ offset, latestEnd, lasts time.Duration }{
		"behind":                   {offset: -farOff, lasts: life},
		"ahead":                    {offset: farOff, lasts: life},
		"behind, with a JWT's end": {offset: -farOff, latestEnd: life / 2, lasts: life / 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newClusterOn(t, 1, memlog.New(), memstore.New())
				c.report()
				token := &wire.AddToken{
					Hash: []byte("hash"), User: "ann", ExpiresMs: time.Now().Add(test.offset + life).UnixMilli(), LifeMs: life.Milliseconds(), LatestEndMs: math.MaxInt64,
				}
				if test.latestEnd != 0 {
					token.LatestEndMs = time.Now().Add(test.latestEnd).UnixMilli()
				}
				c.submit(&wire.Command{Kind: &wire.Command_AddToken{AddToken: token}})
				search := func() error {
					_, err := c.Begin(t.Context(), &wire.BeginRequest{Credentials: &wire.Credentials{TokenHash: token.Hash}, Query: "needle"})
					return err
				}
				time.Sleep(test.lasts - 5*time.Second)
				require.NoError(t, search())
				time.Sleep(10 * time.Second)
				require.True(t, api.HasCode(search(), api.CodeUnauthenticated))
			})
		})
	}
}

func TestAFeedHasItsLifeThoughItsGatewaysClockWasBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOn(t, 1, memlog.New(), memstore.New())
		c.report()
		watch := &wire.Watch{Id: "id", Query: "needle", FeedEndsMs: time.Now().AddDate(-1, 0, 0).UnixMilli(), FeedLifeMs: time.Hour.Milliseconds()}
		c.submit(&wire.Command{Kind: &wire.Command_AddWatch{AddWatch: watch}})
		list, err := c.ListWatches(t.Context(), &wire.ListWatchesRequest{Credentials: &wire.Credentials{Admin: true}})
		require.NoError(t, err)
		require.False(t, list.Watches[0].FeedEnded)
	})
}
