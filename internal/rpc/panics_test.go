package rpc_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/panics"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

type panicking struct{ wire.UnimplementedShardsServer }

func (panicking) Search(context.Context, *wire.SearchRequest) (*wire.Scans, error) { panic("a bug") }

func TestAPanicFailsOnlyItsCall(t *testing.T) {
	onEach(t, func(t *testing.T, way transport) {
		cluster := trust(t, rpc.NewSecret())
		server := cluster.NewServer()
		wire.RegisterShardsServer(server, panicking{})
		conn := way.dial(t, cluster.TLS(), serve(t, server, nil))
		_, err := wire.NewShardsClient(conn).Search(t.Context(), &wire.SearchRequest{})
		require.ErrorContains(t, err, panics.ErrCaught.Error())
		require.NoError(t, call(t, conn))
	})
}
