package cli

import (
	"github.com/spf13/cobra"
)

// exportCommand is `spur search --all --json` under the name that the API gives it.
func exportCommand() *cobra.Command {
	s := searchFlags{all: true, json: true, color: "never"}
	cmd := &cobra.Command{
		Use:   "export QUERY...",
		Short: "Print every match as JSON Lines",
		Long: `Print a line of JSON for each matching file at each of its paths, all at one snapshot,
and then a closing line with "done": true. Without that line, the export failed.

The exit status is 0 for a match, 1 for none, and 2 for an error or an export that lacks shards.`,
		Example: `  spur export 'log4j path:pom.xml' > log4j.jsonl`,
	}
	takeQuery(cmd)
	s.register(cmd.Flags())
	return calling(cmd, s.run)
}
