package gateway

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// slowExport has its gateway stop, and then takes longer to close than other requests get.
type slowExport struct {
	Searcher
	stop func()
}

func (e slowExport) Export(ctx context.Context, _ *wire.Credentials, _ *api.ExportRequest, _ searcher.ExportOutput) (*api.ExportDone, error) {
	e.stop()
	wait.Sleep(ctx, drainTime+2*answerTime)
	return &api.ExportDone{Cursor: "resume-here"}, ctx.Err()
}

func TestAStoppingGatewayWaitsForAnExportsSlowReader(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	running, stop := context.WithCancel(t.Context())
	defer stop()
	c := start(t)
	cfg, listener := c.cfg, c.listen()
	cfg.Searcher, cfg.Metrics = slowExport{cfg.Searcher, stop}, prometheus.NewRegistry()
	served := make(chan error, 1)
	go func() { served <- New(cfg).Serve(running, listener, nil, time.Millisecond) }()
	resp, err := http.Get("http://" + listener.Addr().String() + "/api/v1/export?q=a")
	require.NoError(t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), "resume-here")
	require.NoError(t, <-served)
}
