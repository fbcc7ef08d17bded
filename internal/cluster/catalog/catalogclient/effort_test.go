package catalogclient

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/wire"
)

// globber is a catalog for which every query takes the most work.
type globber struct {
	wire.CatalogClient
	longCalls atomic.Int32
}

func (g *globber) Begin(_ context.Context, req *wire.BeginRequest, _ ...grpc.CallOption) (*wire.BeginResponse, error) {
	if req.Effort == wire.BeginRequest_BRIEF {
		return nil, api.Errorf(api.CodeTooBroad, "", "too much work")
	}
	g.longCalls.Add(1)
	time.Sleep(cost.MostRefsWork)
	return &wire.BeginResponse{RefsUs: uint64(cost.MostRefsWork.Microseconds())}, nil
}

func TestLongWorkIsDoneOnceByAFollowerAndAllIsCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, reader, other := new(globber), new(globber), new(globber)
		c := NewFromStubs([]wire.CatalogClient{leader, reader, other}, 0)
		c.reader.Store(1)
		begin, err := c.askToBegin(t.Context(), &wire.BeginRequest{})
		require.NoError(t, err)
		require.EqualValues(t, (cost.BriefRefsWork + cost.MostRefsWork).Microseconds(), begin.RefsUs)
		require.Equal(t, []int32{0, 1, 0}, []int32{leader.longCalls.Load(), reader.longCalls.Load(), other.longCalls.Load()})
		require.Zero(t, c.beginReplica.Load(), "other searches stay where they were")
	})
}
