package roles

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/node"
	"github.com/spur-search/spur/internal/cluster/storeproof"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/wire"
)

// spareThreads read the network and begin searches while long work has all of a process's cores.
const spareThreads = 2

const mostCores = 1024

func shardCommand() *cobra.Command {
	var catalogs addresses
	var cacheMiB uint32
	var place placeFlags
	config := node.Config{Self: &wire.Node{}}
	cmd := role{
		use: "shard", short: "Run a shard process",
		long: "A shard process hosts the replicas that the catalog gives it. Its folder is only a cache.",
		port: shardPort, data: true, store: true, hugePages: true,
		run: func(ctx context.Context, p *process) error {
			if min(config.CheckpointEvery, config.ScrubEvery) <= 0 {
				return errors.New("--checkpoint-every and --scrub-every must be above zero")
			}
			if err := cmp.Or(limits.CheckName("--name", config.Self.Name), limits.CheckName("--machine", config.Self.Machine)); err != nil {
				return err
			}
			if !(config.Cores >= 0 && config.Cores <= mostCores) {
				return fmt.Errorf("--cores must be from 0 to %d", mostCores)
			}
			config.Cores = cmp.Or(config.Cores, float64(runtime.GOMAXPROCS(0)))
			if err := place.validate(); err != nil {
				return err
			}
			config.Self.Zone, config.Self.Weight, config.Self.Cores = place.zone, float32(place.weight), float32(config.Cores)
			if os.Getenv("GOMAXPROCS") == "" {
				runtime.GOMAXPROCS(int(math.Round(config.Cores)) + spareThreads)
			}
			config.Self.Address, config.Dir, config.Pool, config.Store = p.Addr, p.Data, p.Pool, p.Store
			p.Pool.AllowAliases(catalogs)
			storeproof.FollowStoresHistory(ctx, p.Pool, p.Store, false)
			config.Catalog = catalogclient.New(p.Pool, catalogs)
			disk.LimitCache(int64(cacheMiB) << 20)
			n := node.New(config)
			n.Register(p.Server)
			p.Readiness.Set(n.Ready)
			if math.Round(config.Cores) <= 1 {
				p.Server.AnswerInTurn()
			}
			go disk.KeepCacheFitted(ctx)
			return p.serve(ctx, n.Run)
		},
	}.command()
	flags := cmd.Flags()
	addCatalogsFlag(cmd, &catalogs)
	flags.StringVar(&config.Self.Name, "name", "", "a `name` that no other shard process has")
	flags.StringVar(&config.Self.Machine, "machine", "", "`name` of its machine: two replicas of a shard never share one")
	flags.Float64Var(&config.Cores, "cores", 0, "its share of the machine's cores, if other shard processes run there (default all)")
	flags.DurationVar(&config.CheckpointEvery, "checkpoint-every", defaultCheckpointEvery, "least time between the checkpoints of a shard; one that is large, or was merged since its last, waits up to 6 times as long")
	flags.DurationVar(&config.ScrubEvery, "scrub-every", defaultScrubEvery, scrubEveryHelp)
	addCacheFlag(flags, &cacheMiB)
	place.add(flags)
	markRequired(cmd, "name", "machine")
	return cmd
}

func addCacheFlag(flags *pflag.FlagSet, mib *uint32) {
	flags.Uint32Var(mib, "cache-mib", 0, "the most memory, in `MiB`, that each shard process's cache takes (default: what is spare)")
}

// mostWeight leaves room for any unit, such as MiB of memory, within what a float32 counts exactly.
const mostWeight = 1e7

// placeFlags tell the leader which replicas, and how many, a machine or a shard process should have.
type placeFlags struct {
	zone   string
	weight float64
}

func (f *placeFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.zone, "zone", "", "`name` of what it may be lost with, such as a data centre; a shard's replicas are spread over the zones")
	flags.Float64Var(&f.weight, "weight", 0, "what its part of the shards is in proportion to (default: its cores)")
}

func (f *placeFlags) validate() error {
	if !(f.weight >= 0 && f.weight <= mostWeight) {
		return fmt.Errorf("--weight must be from 0 to %.0f", mostWeight)
	}
	if f.zone == "" {
		return nil
	}
	return limits.CheckName("--zone", f.zone)
}
