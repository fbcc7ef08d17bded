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
	"syscall"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/etcd"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
)

// backingUp is one run of `spur backup`.
type backingUp struct {
	clusterStore
	to     storeFlags
	work   string
	verify bool
	follow bool
	assist bool
	logs   logFlags
}

func backupCommand() *cobra.Command {
	var b backingUp
	cmd := newCommand("backup", "Copy a cluster's data to a folder or another bucket, while it runs",
		"The copy is the cluster at one moment, with every write that was answered before the command began.\n"+
			"Only a cluster that runs, or the --data of a stopped `spur up`, can prove that. Otherwise it copies, and fails.\n"+
			"Run again with the same --to, it copies only what is new, and removes what is no longer needed.\n"+
			"While a repository is damaged, the states from before that are kept too.\n"+
			"With --follow it then keeps the copy seconds behind the cluster. Other machines share the copying with --assist.\n"+
			"`spur recover` restores it, or starts a cluster on it. It holds all code, so guard it as you do the store.")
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
	// It cuts what a loss of the store loses to seconds. It is off because the command then never ends, and copies every checkpoint that the
	// cluster takes. Turn it on, under a supervisor, where a day's writes matter. See journal/following-backups.md.
	flags.BoolVar(&b.follow, "follow", false, "keep the backup current until stopped")
	// Each assistant adds one machine's rate. It is a role and no setting. See journal/following-backups.md.
	flags.BoolVar(&b.assist, "assist", false, "only copy for the runs that another machine makes to the same --to, until stopped")
	cmd.MarkFlagsMutuallyExclusive("assist", "follow")
	cmd.MarkFlagsMutuallyExclusive("assist", "verify")
	b.logs.add(flags)
	markRequired(cmd, "to")
	return cmd
}

func (b *backingUp) run(ctx context.Context, cmd *cobra.Command) (err error) {
	if err := b.settle(cmd.Flags()); err != nil {
		return err
	}
	work, removeWork, err := makeWorkFolder(ctx, b.work)
	if err != nil {
		return fmt.Errorf("--work-dir: %w", err)
	}
	defer removeWork()
	b.work = work
	config := recovery.BackupConfig{Cluster: b.cluster, Work: b.work, Verify: b.verify}
	config.From, err = b.store.open()
	if err != nil {
		return err
	}
	config.To, err = b.to.openBeside(b.store)
	if err != nil {
		return err
	}
	if err := b.to.createBeside(b.store); err != nil {
		return err
	}
	switch {
	case b.assist:
		err = recovery.Assist(ctx, config)
	case b.follow:
		err = recovery.Follow(ctx, config, func(result *recovery.BackupResult) {
			b.report(ctx, cmd.OutOrStdout(), config.To, result)
			fmt.Fprintln(cmd.OutOrStdout(), "Following the cluster. `spur status` shows how far the backup is behind.")
		})
	default:
		err = b.once(ctx, cmd.OutOrStdout(), config)
	}
	if errors.Is(err, objstore.ErrNoStore) && !cmd.Flags().Changed("store") {
		return fmt.Errorf("%w\nName the store with --store, or the cluster's folder with --data", err)
	}
	return recovery.ReportDamage(ctx, config.From, err)
}

func (b *backingUp) once(ctx context.Context, out io.Writer, config recovery.BackupConfig) (err error) {
	config.StoppedLog, err = b.readStoppedLog()
	if err != nil {
		slog.Warn("etcd's folder can't show that the store is current", "error", err)
	}
	result, err := recovery.Backup(ctx, config)
	if err == nil || errors.Is(err, recovery.ErrUnproved) {
		b.report(ctx, out, config.To, result)
	}
	if err != nil {
		return err
	}
	// Keys that can only read the store are enough for the backup itself.
	err = archive.WriteReceipt(ctx, config.From, result.Cluster, result.AsOf)
	if err == nil {
		err = archive.EndFollowerReceipts(ctx, config.From, result.Cluster, config.To)
	}
	if err != nil {
		slog.Warn("can't note this backup in the store, so the cluster's metrics won't show it", "error", err)
	}
	return nil
}

func (b *backingUp) report(ctx context.Context, out io.Writer, backup objstore.Store, result *recovery.BackupResult) {
	fmt.Fprintf(out, "The backup has %s as of %s.\nCopied %d objects (%.1f MB), of which %d replace damaged ones. Removed %d.\n",
		repositories(int(result.Repos)), recovery.Moment(result.AsOf), result.Copied, float64(result.CopiedBytes)/1e6, result.Replaced, result.Removed)
	if result.Assistants > 0 {
		fmt.Fprintf(out, "%s shared the copying.\n", english.Plural(result.Assistants, "assistant", ""))
	}
	if result.DamagedRepos > 0 {
		const shown = 10
		fmt.Fprintf(out, "%s had lost data in the cluster, and will need a full push after a restore too, such as:\n  %s\n",
			repositories(int(result.DamagedRepos)), strings.Join(result.DamagedNames[:min(shown, len(result.DamagedNames))], "\n  "))
		tellOfEarlierStates(ctx, out, backup, b.work, result.Losses)
	}
}

// readStoppedLog returns nothing unless --data is that of a `spur up` which isn't running. Only that has every member of its etcd.
func (b *backingUp) readStoppedLog() ([]log.Entry, error) {
	if b.settings == nil || b.ofMachine {
		return nil, nil
	}
	folder, err := os.Open(b.data)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	err = syscall.Flock(int(folder.Fd()), syscall.LOCK_SH|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return lastProposals(b.data, b.settings)
}

// lastProposals reads every member of etcd in the folder of a `spur up`, which the caller has locked.
func lastProposals(dir string, s *settings) (proposed []log.Entry, _ error) {
	for _, member := range numbered("etcd", s.EtcdMembers) {
		entries, err := etcd.LastProposals(filepath.Join(dir, member))
		if err != nil {
			return nil, err
		}
		proposed = append(proposed, entries...)
	}
	return proposed, nil
}

// tellOfEarlierStates prints those that a backup has kept, if any, and how to restore one.
func tellOfEarlierStates(ctx context.Context, out io.Writer, backup objstore.Store, work string, losses []uint64) {
	states, err := recovery.EarlierStates(ctx, backup, work, losses...)
	if err != nil {
		slog.Warn("can't look for earlier states in the backup", "error", err)
	}
	if len(states) == 0 {
		return
	}
	fmt.Fprintln(out, "The backup keeps its states from before a loss until the damaged repositories are healed or deleted.\n"+
		"To restore one into an empty store, add its flag to `spur recover --from`:")
	for _, state := range states {
		fmt.Fprintf(out, "  --from-epoch %d    as of %s\n", state.Epoch, recovery.Moment(state.AsOf))
	}
}

// createBeside makes the folder of --to but not its parent, which may be a disk that isn't mounted.
func (f *storeFlags) createBeside(source storeFlags) error {
	if !f.isFolder() {
		return nil
	}
	if err := source.checkMounted(); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Dir(filepath.Clean(f.location))); err != nil {
		return fmt.Errorf("--to must be in a folder that exists: %w", err)
	}
	return f.createAlone()
}

// createAlone is create, for a folder that must hold nothing but a store.
func (f *storeFlags) createAlone() error {
	entries, _ := os.ReadDir(f.location) // If it is absent or unreadable, create says what is wrong.
	if f.isFolder() && !slices.ContainsFunc(entries, f.isPartOfStore) {
		for _, entry := range entries {
			if name := entry.Name(); name != "tmp" && name != "lost+found" && !strings.HasPrefix(name, ".") {
				return fmt.Errorf("%s holds %q, and no backup; give an empty folder", f.location, name)
			}
		}
	}
	return f.create()
}

// isPartOfStore reports whether an entry of the folder is an archive, or holds objects. The first release's stores have no archive.
func (f *storeFlags) isPartOfStore(entry os.DirEntry) bool {
	inside, _ := os.ReadDir(filepath.Join(f.location, entry.Name())) // A file has nothing inside.
	return entry.Name() == objstore.Archive || slices.ContainsFunc(inside, func(file os.DirEntry) bool {
		_, _, _, isObject := objstore.ParseName(file.Name())
		return isObject
	})
}

func repositories(n int) string { return english.Plural(n, "repository", "repositories") }
