package roles

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASupervisorWaitsOutItsGatewaysStopNotice(t *testing.T) {
	f := &family{flags: upCommand().Flags()}
	require.NoError(t, f.flags.Set("stop-notice", "30s"))
	f.addGateway("gateway", endpoint{}, "127.0.0.1:7070", "token")
	require.Equal(t, 30*time.Second+2*time.Minute, f.children[0].StopNotice, "with the time for exports")
}
