package roles

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const loopback = "127.0.0.1"

// The conventional ports. All are below 16384, where no system picks ports for
// outgoing connections.
const (
	httpPort     = 7070
	etcdPort     = 7071
	etcdPeerPort = 7072
	catalogPort  = 7073
	gatewayPort  = 7075
	// shardPort is the first shard process's. The others count up from it.
	shardPort = 7100
)

func hostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// newCommand returns a command whose flags can also be set in the environment.
func newCommand(use, short, long string) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Long:  strings.TrimSpace(short+".\n\n"+long) + "\n\nEach flag can be set in the environment too: --log-level is SPUR_LOG_LEVEL.",
		Args:  cobra.NoArgs,
		// Cobra checks for required flags after this.
		PreRunE: func(cmd *cobra.Command, _ []string) error { return readEnvironment(cmd.Flags()) },
	}
}

func variableOf(flag string) string {
	return "SPUR_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

func readEnvironment(flags *pflag.FlagSet, except ...string) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := variableOf(flag.Name)
		if value := os.Getenv(variable); value != "" && !flag.Changed && !slices.Contains(except, flag.Name) {
			if failure := flags.Set(flag.Name, value); failure != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", variable, failure))
			}
		}
	})
	return err
}

func markRequired(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err) // No such flag.
		}
	}
}

func addSecretFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "secret-file", "", "`file` with the cluster secret, the same on every machine")
	markRequired(cmd, "secret-file")
}

func checkAddress(what, addr string) error {
	_, port, err := net.SplitHostPort(addr)
	if n, failure := strconv.ParseUint(port, 10, 16); err != nil || failure != nil || n == 0 {
		return fmt.Errorf("%s: %q isn't HOST:PORT with a port from 1 to 65535", what, addr)
	}
	return nil
}

// addresses is a flag that holds HOST:PORT values, separated by commas.
type addresses []string

func (a *addresses) String() string { return strings.Join(*a, ",") }

func (a *addresses) Type() string { return "addresses" }

func (a *addresses) Set(list string) error {
	for addr := range strings.SplitSeq(list, ",") {
		if err := checkAddress("address", addr); err != nil {
			return err
		}
		*a = append(*a, addr)
	}
	return nil
}

// urlList is a flag that may be repeated, or hold URLs separated by commas. Its reader checks them, since pflag's error would repeat a password.
type urlList []string

func (l *urlList) String() string { return strings.Join(*l, ",") }

func (l *urlList) Type() string { return "URLs" }

func (l *urlList) Set(list string) error {
	// A comma in a URL's login separates nothing. Such a URL is refused later, and must be whole for its password to be hidden.
	if strings.Contains(list, "@") {
		*l = append(*l, list)
		return nil
	}
	*l = append(*l, strings.FieldsFunc(list, func(r rune) bool { return r == ',' })...)
	return nil
}

type logFlags struct {
	level slog.Level
	json  bool
}

func (f *logFlags) add(flags *pflag.FlagSet) {
	flags.TextVar(&f.level, "log-level", slog.LevelInfo, "least `level` to log: debug, info, warn or error")
	// It gives a log collector fields that it needn't parse. It is off because people read text more easily. Turn it on where logs are collected.
	flags.BoolVar(&f.json, "log-json", false, "log JSON lines")
}

func (f *logFlags) logger(w io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.level}
	if f.json {
		return slog.New(slog.NewJSONHandler(w, options))
	}
	return slog.New(slog.NewTextHandler(w, options))
}

// timingFlags are the catalog's durations, which the supervisors pass on.
type timingFlags struct {
	snapshotAge, objectAge, checkpointEvery, scrubEvery, rebuildAfter time.Duration
}

const (
	defaultCheckpointEvery = 5 * time.Minute
	// defaultRebuildAfter outlasts a server's reboot, which then moves no data.
	defaultRebuildAfter = 10 * time.Minute
	// defaultScrubEvery reads a full-size shard, and its checkpoint, at about 100 KB/s each.
	defaultScrubEvery = 24 * time.Hour
	scrubEveryHelp    = "how long it takes to check every stored byte once, in the object store and on shards' disks"
)

func (f *timingFlags) validate() error {
	if min(f.snapshotAge, f.objectAge, f.checkpointEvery, f.scrubEvery, f.rebuildAfter) <= 0 {
		return errors.New("every duration must be above zero")
	}
	return nil
}

func (f *timingFlags) add(flags *pflag.FlagSet) {
	flags.DurationVar(&f.snapshotAge, "snapshot-age", 6*time.Minute, "how long a snapshot, and so a cursor, stays usable")
	flags.DurationVar(&f.objectAge, "object-age", 2*time.Hour, "how long an object that nothing needs is kept")
	flags.DurationVar(&f.checkpointEvery, "checkpoint-every", defaultCheckpointEvery, "time between checkpoints")
	flags.DurationVar(&f.scrubEvery, "scrub-every", defaultScrubEvery, scrubEveryHelp)
	flags.DurationVar(&f.rebuildAfter, "rebuild-after", defaultRebuildAfter, "how long a shard process may be down before its replicas are rebuilt elsewhere")
}
