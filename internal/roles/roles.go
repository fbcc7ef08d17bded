// Package roles holds the commands that run a cluster: one for each role, and
// `up` and `machine`, which supervise several. It owns flags, the environment,
// listeners and shutdown, so that the packages that do the work need know none of them.
package roles

import "github.com/spf13/cobra"

// Commands returns the commands. Each stops gracefully when its context ends.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		upCommand(),
		machineCommand(),
		backupCommand(),
		recoverCommand(),
		adoptStoreCommand(),
		moveCommand(),
		etcdCommand(),
		catalogCommand(),
		shardCommand(),
		gatewayCommand(),
	}
}
