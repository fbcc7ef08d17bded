// Spur is regex code search for a code host. This one binary is the command
// line, and every role of a cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/cli"
	"github.com/spur-search/spur/internal/roles"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for an orderly end; a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, cli.New(release.Version(), roles.Commands()...)))
}
