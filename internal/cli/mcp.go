package cli

import (
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/spf13/cobra"

	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/mcpserver"
)

func mcpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mcp",
		Short: "Offer search to a coding agent, as an MCP server on stdin and stdout",
		Long: `Offer a coding agent tools to search, read and follow code, over the Model Context
Protocol on stdin and stdout. The agent reads what the token may read.

A server also offers them over HTTP, at /mcp.`,
		Args: cobra.NoArgs,
	}
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		return mcpserver.New(c, cmd.Root().Version).Run(cmd.Context(), &mcp.StdioTransport{})
	})
}
