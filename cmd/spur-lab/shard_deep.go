package main

import (
	"errors"
	"math"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/base/headroom"
	"github.com/spur-search/spur/internal/lab/oneshard"
)

func shardDeepCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "deep FOLDER", Short: "Make an aged replica with millions of locations and repositories, for shard engine", Args: cobra.ExactArgs(1)}
	var text source
	var deep oneshard.Deep
	text.addFlag(cmd)
	flags := cmd.Flags()
	repos := flags.String("repos", "", "a `folder` of git repositories, at OWNER/NAME, that give the text (default: generated text)")
	millions := flags.Float64("millions", 6, "how many million locations")
	flags.IntVar(&deep.PrivatePercent, "private", 30, "the `percentage` of repositories that are private")
	deadPercent := flags.Float64("dead", 3, "age the replica by pushes, until they have deleted or rewritten this `percentage` of its files")
	flags.IntVar(&deep.BlobBytes, "blob-bytes", 500, "cut files into blobs of about this size; a full shard's have 10,000")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if !(*millions >= 0.001 && *millions <= 200) || deep.PrivatePercent < 0 || deep.PrivatePercent > 100 || !(*deadPercent >= 0 && *deadPercent <= 33) || deep.BlobBytes < 1 {
			return errors.New("--millions must be from 0.001 to 200, --private from 0 to 100, --dead from 0 to 33, and --blob-bytes at least 1")
		}
		deep.Locations, deep.DeadPerMille = int(*millions*1e6), int(math.Round(*deadPercent*10))
		megabytes := int64(deep.Locations/oneshard.LocationsPerBlob)*int64(deep.BlobBytes)/1e6 + 1
		if deep.Sources, err = text.reposOf(*repos, 1, megabytes); err != nil {
			return err
		}
		headroom.Keep()
		memory := oneshard.WatchMemory(cmd.Context())
		defer memory.Stop()
		stats, err := deep.Build(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		memory.Report(cmd.OutOrStdout(), "loading")
		cmd.Printf("%d blobs with %d MB of content, in %d segments and %d runs\n", stats.Blobs, stats.ContentBytes/1e6, stats.Segments, stats.Runs)
		return nil
	}
	return cmd
}
