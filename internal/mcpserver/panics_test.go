package mcpserver_test

import (
	"net/http"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/panics"
	"github.com/spur-search/spur/internal/mcpserver"
)

type panicking struct{}

func (panicking) RoundTrip(*http.Request) (*http.Response, error) { panic("a bug") }

func TestAPanicInAToolFailsOnlyItsCall(t *testing.T) {
	c, err := client.New(client.Config{Server: "http://spur", Transport: panicking{}})
	require.NoError(t, err)
	serversEnd, agentsEnd := mcp.NewInMemoryTransports()
	_, err = mcpserver.New(c, "test").Connect(t.Context(), serversEnd, nil)
	require.NoError(t, err)
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), agentsEnd, nil)
	require.NoError(t, err)
	defer session.Close()

	_, err = session.CallTool(t.Context(), &mcp.CallToolParams{Name: "search", Arguments: arguments{"query": "x"}})
	require.ErrorContains(t, err, panics.ErrCaught.Error())
	_, err = session.ListTools(t.Context(), nil)
	require.NoError(t, err)
}
