package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/oneshard"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// inside reaches a cluster's processes as one of them would.
type inside struct {
	secretFile string
	addresses  []string

	pool     *rpc.Pool
	catalog  *catalogclient.Client
	replicas sharding.Table[[]*wire.Node]
}

func (in *inside) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&in.secretFile, "secret-file", "", "`file` with the cluster secret")
	cmd.Flags().StringSliceVar(&in.addresses, "catalogs", nil, "`addresses` of the catalogs")
	_, _ = cmd.MarkFlagRequired("secret-file"), cmd.MarkFlagRequired("catalogs") // They fail only for a flag that doesn't exist.
}

// with connects, and reads the map, for the time that work takes.
func (in *inside) with(ctx context.Context, work func() error) error {
	trust, err := rpc.LoadTrust(in.secretFile)
	if err != nil {
		return err
	}
	in.pool = trust.NewPool()
	defer in.pool.Close()
	in.catalog = catalogclient.New(in.pool, in.addresses)
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	m, err := in.catalog.GetMap(ctx, &wire.GetMapRequest{})
	if err != nil {
		return fmt.Errorf("reading the map: %w", err)
	}
	in.replicas = topology.Replicas(m)
	return work()
}

// twins takes turns between first and second replicas, since the first uploads the checkpoints.
func (in *inside) twins() (oneshard.Twins, error) {
	twins := oneshard.Twins{Catalog: in.catalog}
	for shard, nodes := range in.replicas.All() {
		if len(nodes) < 2 || int(shard) != len(twins.Sample) {
			return twins, errors.New("this needs two replicas of each shard, in a cluster that hasn't been resized")
		}
		twins.Sample = append(twins.Sample, wire.NewShardsClient(in.pool.Mux(nodes[shard%2].Address)))
		twins.Others = append(twins.Others, wire.NewShardsClient(in.pool.Mux(nodes[1-shard%2].Address)))
	}
	return twins, nil
}

func shardTwinsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "twins",
		Short: "Time the replicas of a few dozen shards as a part of 2,000, and project a search's wait",
		Long: "Time the replicas of a few dozen shards as a part of 2,000, and project a search's wait.\n" +
			"One replica of each shard plays a gateway's sample. Its twin then gets each search with that sample's cut-off. Answers aren't checked.",
	}
	var f wideFlags
	f.add(cmd)
	flags := cmd.Flags()
	rate := flags.Float64("rate", 150, "searches a second for each twin")
	sampleRate := flags.Float64("sample-rate", 150, "searches a second for each replica of the sample")
	out := flags.String("out", "", "write the timings to this JSON `file`, for shard project")
	return onHost(cmd, func(cmd *cobra.Command, host *load.Host, _ string) error {
		if !(*rate > 0 && *sampleRate > 0) {
			return errors.New("the rates must be over 0")
		}
		return f.withSearches(cmd, host, func(searches []load.Search) error {
			twins, err := f.twins()
			if err != nil {
				return err
			}
			timings, err := twins.Play(cmd.Context(), searches, *sampleRate, *rate)
			if err != nil {
				return err
			}
			return errors.Join(writeJSON(*out, timings), oneshard.Project(cmd.OutOrStdout(), timings))
		})
	})
}

func shardRecordCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "record", Short: "Write the searches that shard twins would send, with their callers, for shard engine"}
	var f wideFlags
	f.add(cmd)
	out := cmd.Flags().String("out", "searches.json", "the `file` to write")
	return onHost(cmd, func(cmd *cobra.Command, host *load.Host, _ string) error {
		return f.withSearches(cmd, host, func(searches []load.Search) error {
			list, err := oneshard.Record(cmd.Context(), f.catalog, searches)
			if err != nil {
				return err
			}
			return writeJSON(*out, list)
		})
	})
}

// wideFlags draw the searches that would reach every one of 2,000 shards.
type wideFlags struct {
	inside
	players    playerFlags
	count      int
	tokens     string
	ownCallers bool
}

func (f *wideFlags) add(cmd *cobra.Command) {
	f.addFlags(cmd)
	f.players.add(cmd)
	cmd.Flags().IntVar(&f.count, "searches", 9000, "how many searches to draw")
	cmd.Flags().StringVar(&f.tokens, "tokens", "", tokensUsage)
	cmd.Flags().BoolVar(&f.ownCallers, "own-callers", false, ownCallersUsage)
}

// withSearches draws them, and connects for the time that work takes.
func (f *wideFlags) withSearches(cmd *cobra.Command, host *load.Host, work func([]load.Search) error) error {
	if f.count < 1 {
		return errors.New("--searches must be over 0")
	}
	host.TokenFile = f.tokens
	player, err := f.players.player(cmd, host)
	if err != nil {
		return err
	}
	searches := player.WideSearches(f.count, load.Share{Of: oneshard.ClusterShards, OwnCallers: f.ownCallers})
	return f.with(cmd.Context(), func() error { return work(searches) })
}

func shardProjectCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "project TIMINGS...", Short: "Project a search's wait from the files that shard twins wrote", Args: cobra.MinimumNArgs(1)}
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		var all []oneshard.Steps
		for _, name := range names {
			var timings []oneshard.Steps
			if err := readJSON(name, &timings); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			if len(timings) == 0 || slices.ContainsFunc(timings, func(t oneshard.Steps) bool { return len(t.Calls) == 0 }) {
				return fmt.Errorf("%s isn't a file of timings", name)
			}
			all = append(all, timings...)
		}
		return oneshard.Project(cmd.OutOrStdout(), all)
	}
	return cmd
}

func shardCheckpointsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "checkpoints", Short: "List the log's head, and each shard's newest checkpoint and machines", Args: cobra.NoArgs}
	var in inside
	in.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return in.with(cmd.Context(), func() error {
			out := cmd.OutOrStdout()
			fmt.Fprintln(out, "shard\thead\tepoch\tMB\tmachines")
			for shard, nodes := range in.replicas.All() {
				kept, err := in.catalog.GetCheckpoints(cmd.Context(), &wire.GetCheckpointsRequest{Shard: shard})
				if err != nil {
					return err
				}
				var epoch, bytes uint64
				if len(kept.List) > 0 {
					epoch = kept.List[0].Epoch
					for _, file := range kept.List[0].Files {
						bytes += file.Size
					}
				}
				fmt.Fprintf(out, "%d\t%d\t%d\t%d", shard, kept.Head, epoch, bytes/1e6)
				for _, node := range nodes {
					fmt.Fprintf(out, "\t%s", node.Machine)
				}
				fmt.Fprintln(out)
			}
			return nil
		})
	}
	return cmd
}
