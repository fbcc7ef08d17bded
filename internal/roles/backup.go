package roles

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// clusterStore is the flags by which `recover` and `backup` find a cluster's store.
type clusterStore struct {
	data, cluster string
	store         storeFlags
	// settings are those that `spur up` has left in --data, if any.
	settings *settings
	// ofMachine says that --data is the folder of `spur machine`.
	ofMachine bool
}

func (c *clusterStore) add(flags *pflag.FlagSet, defaultData string) {
	c.addLocation(flags, defaultData)
	flags.StringVar(&c.cluster, "cluster", "", "the cluster's `id`, if the store holds several")
}

func (c *clusterStore) addLocation(flags *pflag.FlagSet, defaultData string) {
	flags.StringVar(&c.data, "data", defaultData, "the `folder` of spur up or spur machine, which knows its store")
	c.store.add(flags)
}

// settle takes from the settings in --data whatever no flag set.
func (c *clusterStore) settle(flags *pflag.FlagSet) (err error) {
	c.data, err = filepath.Abs(c.data)
	if err != nil {
		return err
	}
	last, err := loadSettings(c.data)
	if err != nil {
		return err
	}
	note, err := loadStoreNote(c.data)
	if err != nil {
		return err
	}
	c.settings, c.ofMachine = last, note != nil
	if last != nil && note == nil {
		note = &storeNote{Location: last.Store, Endpoints: last.S3Endpoints, Region: last.S3Region, Role: last.S3Role}
	}
	if note != nil && !flags.Changed("store") {
		c.store.location = note.Location
		inherit(flags, "s3-endpoints", &c.store.endpoints, note.Endpoints)
		inherit(flags, "s3-region", &c.store.region, note.Region)
		inherit(flags, "s3-role", &c.store.role, note.Role)
	}
	if c.store.location == "" {
		c.store.location = ownStore(c.data)
	}
	if c.store.isFolder() {
		c.store.location, err = filepath.Abs(c.store.location)
	}
	return err
}

// saveStore writes the settings of `spur up` into --data, with this store.
func (c *clusterStore) saveStore(s *settings) error {
	s.Store, s.S3Endpoints, s.S3Region, s.S3Role = c.store.location, c.store.endpoints, c.store.region, c.store.role
	if s.Store == ownStore(c.data) {
		s.Store = ""
	}
	return s.save(c.data)
}

// children returns the folders that `up` or `machine` has made in --data for a role.
func (c *clusterStore) children(role string) (dirs []string, err error) {
	entries, err := os.ReadDir(c.data)
	for _, entry := range entries {
		if name := entry.Name(); name == role || strings.HasPrefix(name, role+"-") {
			dirs = append(dirs, filepath.Join(c.data, name))
		}
	}
	return dirs, err
}

// backingUp is one run of `spur backup`.
type backingUp struct {
	clusterStore
	to     storeFlags
	work   string
	verify bool
	logs   logFlags
}

func backupCommand() *cobra.Command {
	var b backingUp
	cmd := newCommand("backup", "Copy a cluster's data to a folder or another bucket, while it runs",
		"The copy is the cluster at one moment, with every write that was answered before the command began.\n"+
			"Run again with the same --to, it copies only what is new, and removes what is no longer needed.\n"+
			"While a repository is damaged, the states from before that are kept too.\n"+
			"`spur recover --from` restores it. It holds all code, so guard it as you do the store.")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		slog.SetDefault(b.logs.logger(cmd.ErrOrStderr()))
		return b.run(cmd.Context(), cmd)
	}
	flags := cmd.Flags()
	b.add(flags, defaultData())
	b.to.addAs(flags, "to", "where the backup goes")
	flags.StringVar(&b.work, "work-dir", os.TempDir(), "a `folder` with room for two copies of the catalog")
	// It finds and replaces damage in the backup. It is off because it reads the whole backup, where a run otherwise copies only what is new; its
	// cost wasn't measured. Turn it on now and then. See journal/recovery.md.
	flags.BoolVar(&b.verify, "verify", false, "also read all that the backup already has, and replace what is damaged")
	b.logs.add(flags)
	markRequired(cmd, "to")
	return cmd
}

func (b *backingUp) run(ctx context.Context, cmd *cobra.Command) (err error) {
	if err := b.settle(cmd.Flags()); err != nil {
		return err
	}
	config := recovery.BackupConfig{Cluster: b.cluster, Work: b.work, Verify: b.verify}
	config.From, err = b.store.open()
	if err != nil {
		return err
	}
	config.To, err = b.to.openBeside(b.store)
	if err != nil {
		return err
	}
	if err := b.createTarget(); err != nil {
		return err
	}
	result, err := recovery.Backup(ctx, config)
	if errors.Is(err, objstore.ErrNoStore) && !cmd.Flags().Changed("store") {
		return fmt.Errorf("%w\nName the store with --store, or the cluster's folder with --data", err)
	}
	if err != nil && !errors.Is(err, recovery.ErrUnproved) {
		return recovery.ReportDamage(ctx, config.From, err)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "The backup has %s as of %s.\nCopied %d objects (%.1f MB), of which %d replace damaged ones. Removed %d.\n",
		repositories(int(result.Repos)), moment(result.AsOf), result.Copied, float64(result.CopiedBytes)/1e6, result.Replaced, result.Removed)
	if result.DamagedRepos > 0 {
		const shown = 10
		fmt.Fprintf(cmd.OutOrStdout(), "%s had lost data in the cluster, and will need a full push after a restore too, such as:\n  %s\n",
			repositories(int(result.DamagedRepos)), strings.Join(result.DamagedNames[:min(shown, len(result.DamagedNames))], "\n  "))
		tellOfEarlierStates(ctx, cmd.OutOrStdout(), config.To)
	}
	if err != nil {
		return err
	}
	// Keys that can only read the store are enough for the backup itself.
	if err := archive.WriteReceipt(ctx, config.From, result.Cluster, result.AsOf); err != nil {
		slog.Warn("can't note this backup in the store, so the cluster's metrics won't show it", "error", err)
	}
	return nil
}

// tellOfEarlierStates prints those that a backup has kept, if any, and how to restore one.
func tellOfEarlierStates(ctx context.Context, out io.Writer, backup objstore.Store) {
	states, err := recovery.EarlierStates(ctx, backup)
	if err != nil {
		slog.Warn("can't look for earlier states in the backup", "error", err)
	}
	if len(states) == 0 {
		return
	}
	fmt.Fprintln(out, "The backup keeps its states from before a loss until the damaged repositories are healed or deleted.\n"+
		"To restore one into an empty store, add its flag to `spur recover --from`:")
	for _, state := range states {
		fmt.Fprintf(out, "  --from-epoch %d    as of %s\n", state.Epoch, moment(state.AsOf))
	}
}

// createTarget makes the backup's own folder but not its parent, which may be a disk that isn't mounted.
func (b *backingUp) createTarget() error {
	if !b.to.isFolder() {
		return nil
	}
	if err := b.store.checkMounted(); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Dir(filepath.Clean(b.to.location))); err != nil {
		return fmt.Errorf("--to must be in a folder that exists: %w", err)
	}
	return b.to.createAlone()
}

// createAlone is create, for a folder that must hold nothing but a store.
func (f *storeFlags) createAlone() error {
	entries, _ := os.ReadDir(f.location) // If it is absent or unreadable, create says what is wrong.
	if f.isFolder() && !slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() == objstore.Archive }) {
		for _, entry := range entries {
			if name := entry.Name(); name != "tmp" && name != "lost+found" && !strings.HasPrefix(name, ".") {
				return fmt.Errorf("%s holds %q, and no backup; give an empty folder", f.location, name)
			}
		}
	}
	return f.create()
}

func repositories(n int) string { return english.Plural(n, "repository", "repositories") }

func moment(t time.Time) string { return t.UTC().Format(time.DateTime + " MST") }
