package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// slowIdentifier takes a second over each call, and knows one token, whose hash is its user's name.
type slowIdentifier struct {
	Catalog
	calls, tokens atomic.Int32
}

func (s *slowIdentifier) Identify(ctx context.Context, req *wire.IdentifyRequest) (*wire.IdentifyResponse, error) {
	s.calls.Add(1)
	s.tokens.Add(int32(len(req.TokenHashes)))
	time.Sleep(time.Second)
	resp := &wire.IdentifyResponse{}
	for _, hash := range req.TokenHashes {
		resp.Owners = append(resp.Owners, &wire.TokenOwner{Live: string(hash) == "ann", User: string(hash)})
	}
	return resp, ctx.Err()
}

func TestATokenBehindThousandsOfOthersWaitsForTwoCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog, began := &slowIdentifier{}, time.Now()
		checker := newTokenChecker(catalog)
		for range tokensAtOnce - 1 {
			go func() { _, _ = checker.ownerOf(t.Context(), []byte("made up")) }()
		}
		synctest.Wait()
		owner, err := checker.ownerOf(t.Context(), []byte("ann"))
		require.NoError(t, err)
		require.Equal(t, []any{true, "ann"}, []any{owner.Live, owner.User})
		require.Equal(t, []any{2 * time.Second, int32(2)}, []any{time.Since(began), catalog.calls.Load()})
	})
}

func TestACheckThatIsGivenUpFailsNoOtherAndLeavesTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &slowIdentifier{}
		checker := newTokenChecker(catalog)
		errs := make(chan error, 3)
		// The first has a call to itself, the second leaves before the next call, and the third in the middle of it.
		for _, patience := range []time.Duration{100, 500, 1500} {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience*time.Millisecond)
				defer cancel()
				_, err := checker.ownerOf(ctx, []byte("made up"))
				errs <- err
			}()
			synctest.Wait()
		}
		owner, err := checker.ownerOf(t.Context(), []byte("ann"))
		require.NoError(t, err)
		require.True(t, owner.Live)
		require.EqualValues(t, 3, catalog.tokens.Load())
		for range cap(errs) {
			require.True(t, api.HasCode(<-errs, api.CodeUnavailable))
		}
	})
}
