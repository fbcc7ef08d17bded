package catalogclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/wire"
)

// namingCatalog says who wrote the newest entry of its log.
type namingCatalog struct {
	wire.CatalogClient
	writer string
	leads  bool
}

func (c namingCatalog) Begin(context.Context, *wire.BeginRequest, ...grpc.CallOption) (*wire.BeginResponse, error) {
	return &wire.BeginResponse{Leader: c.writer, FromLeader: c.leads}, nil
}

func TestAClientFollowsNoCopyOfItsClusterThatHasTheLastLeadersAddress(t *testing.T) {
	leaderFound := func(there namingCatalog) string {
		catalogs := map[string]namingCatalog{"listed:1": {writer: "other:1#own"}, "other:1": there}
		c := NewDialing([]string{"listed:1"}, 0, func(address string) wire.CatalogClient { return catalogs[address] })
		c.lookUpLeader(t.Context())
		return c.unlisted.leaderAddress()
	}
	require.Equal(t, "other:1", leaderFound(namingCatalog{writer: "other:1#own", leads: true}))
	require.Empty(t, leaderFound(namingCatalog{writer: "other:1#copy", leads: true}))
	require.Empty(t, leaderFound(namingCatalog{writer: "other:1#own"}), "a copy that has yet to write")
}
