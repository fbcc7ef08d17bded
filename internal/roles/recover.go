package roles

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/store/etcd"
	"github.com/spur-search/spur/internal/store/objstore"
)

// recovering is one run of `spur recover`.
type recovering struct {
	clusterStore
	from       storeFlags
	fromEpoch  uint64
	acceptLoss bool
	logs       logFlags

	cmd *cobra.Command
}

func recoverCommand() *cobra.Command {
	r := recovering{from: storeFlags{listEverywhere: true}}
	cmd := newCommand("recover", "Bring a stopped cluster back after etcd was lost, from its object store or a backup",
		"It goes on from the store's copy of the log, and from any catalog's disk in --data. Without etcd nothing\n"+
			"proves that no answered write is missing, so it says what may be, changes nothing without --accept-loss,\n"+
			"and ends all tokens. Then start the cluster as usual. docs/recovery.md has the steps for several machines.")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		r.cmd = cmd
		slog.SetDefault(r.logs.logger(cmd.ErrOrStderr()))
		return r.run(cmd.Context())
	}
	flags := cmd.Flags()
	r.add(flags, "")
	r.from.addAs(flags, "from", "a backup to copy into the store first, which must be empty")
	flags.Uint64Var(&r.fromEpoch, "from-epoch", 0, "restore the backup's earlier state of this `epoch`, which spur backup names while a repository is damaged")
	r.addDisks(flags)
	// It lets a recovery go on. It is off because a lost revocation gives access back, and because it ends all tokens. Turn it
	// on once no newer etcd folder, store or catalog's disk can be found. There is no gain to measure. See journal/what-proves-a-store.md.
	addAcceptLoss(cmd, &r.acceptLoss, "go on although answered writes, revocations included, may be lost")
	r.logs.add(flags)
	markRequired(cmd, "data")
	return cmd
}

// addAcceptLoss adds the flag by which an operator consents. That is for one run, so it can't be left in the environment.
func addAcceptLoss(cmd *cobra.Command, accepted *bool, usage string) {
	cmd.Flags().BoolVar(accepted, "accept-loss", false, usage)
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		typed := *accepted
		err := readEnvironment(cmd.Flags())
		*accepted = typed
		return err
	}
}

func (r *recovering) run(ctx context.Context) error {
	if r.fromEpoch != 0 && r.from.location == "" {
		return errors.New("--from-epoch picks a state of a backup; name that with --from")
	}
	lock, err := lockFolder(ctx, r.data)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := checkOwner(lock); err != nil {
		return err
	}
	if err := r.settle(r.cmd.Flags()); err != nil {
		return err
	}
	config := recovery.Config{Cluster: r.cluster, Work: filepath.Join(r.data, "recovering")}
	config.Disks, err = r.findDisks()
	if err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(config.Work), os.Mkdir(config.Work, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(config.Work)
	config.Store, err = r.store.open()
	if err != nil {
		return err
	}
	if r.from.location != "" {
		if err := r.copyBackup(ctx, config); err != nil {
			return err
		}
	}
	plan, err := recovery.Prepare(ctx, config)
	if errors.Is(err, objstore.ErrNoStore) {
		return fmt.Errorf("%w\nName the store with --store, or a backup with --from", err)
	} else if err != nil {
		return err
	}
	defer plan.Close()
	if !r.acceptLoss {
		return errLoss(plan.Loss + r.noteEtcd())
	}
	if err := plan.Commit(ctx); err != nil {
		return err
	}
	if err := r.prepareFolder(plan); err != nil {
		return err
	}
	r.report(plan)
	return nil
}

// checkOwner keeps root from leaving files that the cluster's own user can't open.
func checkOwner(folder *os.File) error {
	info, err := folder.Stat()
	if err != nil {
		return err
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); os.Geteuid() == 0 && owner != 0 {
		return fmt.Errorf("%s belongs to the user with the id %d; run this as that user", folder.Name(), owner)
	}
	return nil
}

// copyBackup fills the store from the backup, once the loss that this means is accepted.
func (r *recovering) copyBackup(ctx context.Context, config recovery.Config) error {
	backup, err := r.from.openBeside(r.store)
	if err != nil {
		return err
	}
	if r.fromEpoch != 0 {
		backup = recovery.AtEpoch(backup, r.fromEpoch)
	} else {
		tellOfEarlierStates(ctx, r.cmd.OutOrStdout(), backup, config.Work)
	}
	if !r.acceptLoss {
		plan, err := recovery.Prepare(ctx, recovery.Config{Store: backup, Cluster: r.cluster, Work: config.Work})
		if err != nil {
			return err
		}
		plan.Close()
		return errLoss(plan.Loss)
	}
	if err := r.store.createAlone(); err != nil {
		return err
	}
	result, err := recovery.Backup(ctx, recovery.BackupConfig{From: backup, To: config.Store, Cluster: r.cluster, Work: config.Work, Restore: true})
	if err != nil {
		return fmt.Errorf("copy the backup to %s: %w", r.store.location, err)
	}
	// Without a receipt the cluster would count as never backed up, and nothing would show that its backups have stopped.
	if err := archive.WriteReceipt(ctx, config.Store, result.Cluster, result.AsOf); err != nil {
		return err
	}
	if len(result.Damaged) > 0 {
		const shown = 10
		fmt.Fprintf(r.cmd.OutOrStdout(), "THE BACKUP IS DAMAGED in %d places, such as:\n  %s\n"+
			"The cluster repairs what it can. `spur status` will name the repositories that need a full push.\n\n",
			len(result.Damaged), strings.Join(result.Damaged[:min(shown, len(result.Damaged))], "\n  "))
	}
	return nil
}

func errLoss(loss string) error {
	return fmt.Errorf("answered writes may be lost, so nothing was changed.\n%s\nTo go on, run this again with --accept-loss", loss)
}

// noteEtcd warns one who may not need a recovery at all.
func (r *recovering) noteEtcd() string {
	members, _ := r.children("etcd") // The folder has been read before.
	if !slices.ContainsFunc(members, etcd.HasData) {
		return ""
	}
	return "\netcd still has a folder here. If the cluster starts with it, start it instead: that loses nothing."
}

// recoveredFile in --data holds the cluster's id. It keeps a start with an empty etcd and an unmounted store from beginning a new cluster.
const recoveredFile = "recovered"

func wasRecovered(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, recoveredFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// prepareFolder leaves --data ready to start, with an empty etcd.
func (r *recovering) prepareFolder(plan *recovery.Recovery) error {
	if err := durable.WriteFile(filepath.Join(r.data, recoveredFile), []byte(plan.Cluster.Id+"\n")); err != nil {
		return err
	}
	members, err := r.children("etcd")
	if err != nil {
		return err
	}
	for _, dir := range slices.DeleteFunc(members, func(dir string) bool { return !etcd.HasData(dir) }) {
		if err := etcd.SetAside(dir); err != nil {
			return err
		}
	}
	return r.saveSettings(plan)
}

// saveSettings tells `spur up` where the store is, or it would begin a new cluster on one of its own.
func (r *recovering) saveSettings(plan *recovery.Recovery) error {
	if r.ofMachine || os.Getenv(variableOf("host")) != "" {
		return r.store.saveNote(r.data)
	}
	s := cmp.Or(r.settings, defaultSettings())
	s.takeShape(plan.Cluster)
	s.Generation = plan.Cluster.Generation
	return r.saveStore(s)
}

func (r *recovering) report(plan *recovery.Recovery) {
	out := r.cmd.OutOrStdout()
	if plan.Done() {
		fmt.Fprintln(out, "The store already holds a recovery that has more than this machine could add.")
	} else {
		fmt.Fprintf(out, "%s\n\nRecovered %s. Have the code host send its recent pushes and changes of access again.\n", plan.Loss, repositories(int(plan.Repos)))
	}
	fmt.Fprintln(out, "Start the cluster as usual. On several machines, first run this on each one that has etcd or a catalog.")
	fmt.Fprintln(out, "If it uses an existing etcd, first delete every key under /spur/ there, or the catalogs will refuse to start.")
}
