package cli

import (
	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/present"
)

// exportCommand is `spur search --all --json` under the name that the API gives it.
func exportCommand() *cobra.Command {
	s := searchFlags{all: true, json: true, color: "never"}
	cmd := &cobra.Command{
		Use:   "export QUERY...",
		Short: "Print every match as JSON Lines or CSV",
		Long: `Print a line of JSON for each matching file at each of its paths, all at one snapshot,
and then a closing line with "done": true. Without that line, the export failed.

With --csv, print a row for each matching line, by repository and path, with its link on the code host.
The rows come once the export has ended. CSV has no closing line, so check the exit status.

The exit status is 0 for a match, 1 for none, and 2 for an error or an export that lacks
shards, a history, or a repository that is damaged or was lost meanwhile.`,
		Example: `  spur export 'log4j path:pom.xml' > log4j.jsonl
  spur export --csv -w ioutil.ReadAll > calls.csv`,
	}
	takeQuery(cmd)
	s.register(cmd.Flags())
	// It opens in a spreadsheet. It is off because JSON Lines keeps every field as it is. There is no gain to measure. See journal/clients.md.
	cmd.Flags().BoolVar(&s.csv, "csv", false, "print CSV for a spreadsheet: repo, path, line, text, commit and url; for patches also change, date and mainline")
	return calling(cmd, s.run)
}

func (s *searchFlags) exportCSV(cmd *cobra.Command, c *client.Client, out *printer) (outcome, error) {
	rows, err := newSheet()
	if err != nil {
		return outcome{}, err
	}
	defer rows.close()
	done, err := c.Export(cmd.Context(), s.request.Query, rows.add)
	if err != nil {
		return outcome{}, err
	}
	if dropped := rows.keepOnlyLines(); dropped > 0 {
		cmd.PrintErrf("spur: files that matched by path alone, and have no row: %d. Without --csv they are listed.\n", dropped)
	}
	return exportOutcome(done), rows.writeTo(out)
}

func exportOutcome(done *api.ExportDone) outcome {
	return outcome{done.Files, present.OfExport(done)}
}
