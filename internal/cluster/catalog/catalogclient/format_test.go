package catalogclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// leaderOfFormat takes every write.
type leaderOfFormat struct {
	wire.CatalogClient
	format uint32
}

func (l leaderOfFormat) Status(context.Context, *wire.Empty, ...grpc.CallOption) (*wire.ClusterStatus, error) {
	return &wire.ClusterStatus{Format: l.format}, nil
}

func (leaderOfFormat) Submit(context.Context, *wire.Command, ...grpc.CallOption) (*wire.Result, error) {
	return &wire.Result{}, nil
}

func TestAnEarlierLeaderIsSentNoTrustedOrigin(t *testing.T) {
	for _, cmd := range []*wire.Command{
		{Kind: &wire.Command_Accept{Accept: &wire.Accept{Origin: &wire.Origin{Trusted: true}}}},
		{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Origin: &wire.Origin{Trusted: true}}}},
	} {
		_, err := NewFromStubs([]wire.CatalogClient{leaderOfFormat{format: 6}}, 0).Submit(t.Context(), cmd)
		require.True(t, api.HasCode(err, api.CodeInvalidRequest), err)
		_, err = NewFromStubs([]wire.CatalogClient{leaderOfFormat{format: 7}}, 0).Submit(t.Context(), cmd)
		require.NoError(t, err)
	}
}
