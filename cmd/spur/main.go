// Spur is regex code search for a code host. This one binary is the command
// line, and every role of a cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spur-search/spur/internal/cli"
	"github.com/spur-search/spur/internal/roles"
)

// version is set by the linker in a release.
var version string

func main() {
	if build, ok := debug.ReadBuildInfo(); ok && version == "" {
		version = build.Main.Version
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for an orderly end; a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, cli.New(version, roles.Commands()...)))
}
