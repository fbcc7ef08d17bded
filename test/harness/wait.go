package harness

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// Patience bounds every wait for something that must happen in the end. It is far above any time
// that the API promises, so that running out of it means a hang and not a busy machine.
const Patience = 3 * time.Minute

const pollEvery = 50 * time.Millisecond

// Eventually calls try until it returns nil, and fails the test with its last error after Patience.
func Eventually(t testing.TB, what string, try func(ctx context.Context) error) {
	t.Helper()
	const oneTry = 30 * time.Second
	deadline := time.Now().Add(Patience)
	for {
		ctx, cancel := context.WithTimeout(context.Background(), oneTry)
		err := try(ctx)
		cancel()
		if err == nil {
			return
		}
		require.True(t, time.Now().Before(deadline), "gave up waiting for %s: %v", what, err)
		time.Sleep(pollEvery)
	}
}

// leastWork is how long shards may work on a request, however short its timeout is.
const leastWork = 200 * time.Millisecond

// StalledTries bounds how often a test asks for an answer that a stalled machine may have changed. The last one stands.
const StalledTries = 5

// RequireLittleWork requires that none of the cluster's slowest searches has counted so much work, uncharged work included.
func RequireLittleWork(t testing.TB, admin *contract.Client, limit time.Duration) {
	t.Helper()
	body, err := admin.Do(t.Context(), http.MethodGet, "/api/v1/status", nil, nil)
	require.NoError(t, err)
	var status api.Status
	require.NoError(t, json.Unmarshal(body, &status))
	for _, slow := range status.SlowQueries {
		require.Less(t, slow.Work.TotalMS, 1000*limit.Seconds(), "the milliseconds of work of %s", slow.Query)
	}
}

// FreeAddress returns a loopback address that nothing listens on.
func FreeAddress(t testing.TB) string {
	t.Helper()
	listener := listen(t)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())
	// A process that another test is just starting has a copy of the listener, until it runs its program.
	Eventually(t, "the end of a listener", func(ctx context.Context) error {
		conn, _ := new(net.Dialer).DialContext(ctx, "tcp", address)
		if conn == nil {
			return nil
		}
		return errors.Join(errors.New("it still accepts"), conn.Close())
	})
	return address
}

// listen takes a port on a loopback host of its own. Linux answers on all of 127.0.0.0/8 but dials
// from 127.0.0.1, so such a port stays free while its owner is down.
func listen(t testing.TB) net.Listener {
	t.Helper()
	host := "127.0.0.1"
	if runtime.GOOS == "linux" {
		host = fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	}
	listener, err := net.Listen("tcp", host+":0")
	require.NoError(t, err)
	return listener
}

// AwaitSplit waits until a cluster's shards are as some test wants them.
func AwaitSplit(t testing.TB, admin *contract.Client, what string, isReached func(*contract.Status) bool) {
	t.Helper()
	Eventually(t, what, func(ctx context.Context) error {
		status, err := admin.Status(ctx)
		if err == nil && !isReached(status) {
			err = fmt.Errorf("the shards are %+v, with %+v", status.Shards, status.Shards.Split)
		}
		return err
	})
}

// AwaitShards waits until searches ask so many shards.
func AwaitShards(t testing.TB, admin *contract.Client, shards int) {
	t.Helper()
	AwaitSplit(t, admin, "searches to turn to the halves", func(s *contract.Status) bool { return s.Shards.Total >= shards })
}

// AwaitGrown waits until the cluster has reached its target, and has dropped the shards that it split.
func AwaitGrown(t testing.TB, admin *contract.Client) {
	t.Helper()
	AwaitSplit(t, admin, "the splits to end", func(s *contract.Status) bool { return s.Shards.Split == nil })
}
