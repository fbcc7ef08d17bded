package catalogclient

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

const deletedRepo = 7

// slowCatalog is the far end of one link. Its log takes no write but a revocation, and its pushes are visible up to a number.
type slowCatalog struct {
	grpc.ClientConnInterface
	isOld             bool
	visible           atomic.Uint64
	running, answered atomic.Int64
}

func (s *slowCatalog) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	defer s.answered.Add(1)
	defer s.running.Add(-1)
	if s.running.Add(1) > mux.MaxCalls {
		return status.Error(codes.ResourceExhausted, "too many calls are running")
	}
	switch method {
	case wire.Catalog_Submit_FullMethodName:
		if request.(*wire.Command).GetRevokeTokens() == nil {
			<-ctx.Done()
		}
	case wire.Catalog_GetRepo_FullMethodName:
		<-ctx.Done()
	case wire.Catalog_AwaitPush_FullMethodName:
		for request.(*wire.AwaitPushRequest).PushNumber > s.visible.Load() && ctx.Err() == nil {
			wait.Sleep(ctx, time.Second)
		}
	case wire.Catalog_CheckPushes_FullMethodName:
		if s.isOld {
			return status.Error(codes.Unimplemented, "there is no such method")
		}
		wait.Sleep(ctx, 50*time.Millisecond)
		s.check(request.(*wire.AwaitedPushes), response.(*wire.PushOutcomes))
	}
	return ctx.Err()
}

func (s *slowCatalog) check(pushes *wire.AwaitedPushes, outcomes *wire.PushOutcomes) {
	for i, push := range pushes.List {
		if push.Repo == deletedRepo {
			outcomes.List = append(outcomes.List, &wire.PushOutcome{Index: uint32(i), Refusal: &wire.Refusal{Code: api.CodeNotFound}})
		} else if push.PushNumber <= s.visible.Load() {
			outcomes.List = append(outcomes.List, &wire.PushOutcome{Index: uint32(i)})
		}
	}
}

func clientOf(catalog grpc.ClientConnInterface) *Client {
	links := &links{dial: func(string) grpc.ClientConnInterface { return catalog }}
	return NewDialing([]string{"catalog:7071"}, 0, links.catalogAt)
}

func requireSearchesAndReportsWork(t *testing.T, c *Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := c.Identify(ctx, &wire.IdentifyRequest{})
	require.NoError(t, err)
	_, err = c.Report(ctx, &wire.Reports{})
	require.NoError(t, err)
}

func TestAGatewaysWaitersShareOneCall(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			catalog := &slowCatalog{isOld: isOld}
			c := clientOf(catalog)
			var waiters sync.WaitGroup
			var ended atomic.Int64
			for range mux.MaxCalls + 100 {
				waiters.Go(func() {
					_, err := c.AwaitPush(t.Context(), &wire.AwaitPushRequest{Repo: 1, PushNumber: 2})
					assert.NoError(t, err)
					ended.Add(1)
				})
			}
			time.Sleep(20 * time.Second)
			synctest.Wait()
			require.Zero(t, ended.Load())
			requireSearchesAndReportsWork(t, c)
			if !isOld {
				require.LessOrEqual(t, catalog.running.Load(), int64(1))
				require.Less(t, catalog.answered.Load(), int64(450))
				_, err := c.AwaitPush(t.Context(), &wire.AwaitPushRequest{Repo: deletedRepo, PushNumber: 2})
				require.True(t, api.HasCode(err, api.CodeNotFound), "another push doesn't wait behind them: %v", err)
			}
			catalog.visible.Store(2)
			waiters.Wait()
		})
	}
}

func TestCallsThatWaitLeaveRoomForSearchesAndReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := clientOf(&slowCatalog{})
		for range mux.MaxCalls {
			go func() { _, _ = c.Submit(t.Context(), &wire.Command{}) }()
			go func() { _, _ = c.GetRepo(t.Context(), &wire.GetRepoRequest{}) }()
		}
		synctest.Wait()
		requireSearchesAndReportsWork(t, c)
	})
}

func TestNoRevocationWaitsBehindPushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := clientOf(&slowCatalog{})
		for range mux.MaxCalls {
			go func() {
				_, _ = c.Submit(t.Context(), &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{}}})
			}()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.Submit(ctx, &wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: &wire.RevokeTokens{}}})
		require.NoError(t, err)
	})
}
