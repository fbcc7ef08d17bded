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

	"github.com/spur-search/spur/internal/base/limits"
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
	gather     bool
	keep       string
	lost       []string
	logs       logFlags
	// These are as for `spur machine`.
	host                     string
	catalogHosts             []string
	etcdHosts, nextEtcdHosts etcdHosts

	cmd *cobra.Command
}

func recoverCommand() *cobra.Command {
	r := recovering{from: storeFlags{listEverywhere: true}}
	cmd := newCommand("recover", "Bring a stopped cluster back after etcd was lost, from its object store or a backup",
		"It goes on from the store's copy of the log, and from any catalog's disk in --data. Without etcd nothing\n"+
			"proves that no answered write is missing, so it says what may be, changes nothing without --accept-loss,\n"+
			"and ends all tokens. Then start the cluster as usual.\n\n"+
			"A backup that is given as --store becomes the cluster's store, with no copying. --from copies one, and leaves it as it is.\n\n"+
			"On several machines, first run it with --gather on each that has etcd or a catalog, and then once without.\n"+
			"docs/recovery.md has the steps. --accept-loss, --gather, --keep and --lost count only on the command line.")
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
	flags.BoolVar(&r.gather, "gather", false, "only store this machine's disks for the run that decides, and set its etcd folder aside")
	flags.StringVar(&r.keep, "keep", "", "if histories diverge, keep that of this `host`, and lose the writes of the others")
	flags.StringSliceVar(&r.lost, "lost", nil, "decide without the disks of these `hosts`, which must stay powered off")
	cmd.MarkFlagsMutuallyExclusive("gather", "keep")
	cmd.MarkFlagsMutuallyExclusive("gather", "lost")
	cmd.MarkFlagsMutuallyExclusive("gather", "from")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		return readEnvironment(flags, "accept-loss", "gather", "keep", "lost")
	}
	flags.StringVar(&r.host, "host", "", "this machine's `name`, if --data doesn't have it from spur machine")
	flags.StringSliceVar(&r.catalogHosts, "catalog-hosts", nil, "likewise, the `hosts` that run a catalog")
	flags.Var(&r.etcdHosts, "etcd-hosts", "likewise, the hosts that run etcd")
	flags.Var(&r.nextEtcdHosts, "next-etcd-hosts", "likewise, the hosts of the etcd to which the log was moving")
	r.logs.add(flags)
	markRequired(cmd, "data")
	return cmd
}

// addAcceptLoss adds the flag by which an operator consents. That is for one run, so it can't be left in the environment.
func addAcceptLoss(cmd *cobra.Command, accepted *bool, usage string) {
	cmd.Flags().BoolVar(accepted, "accept-loss", false, usage)
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error { return readEnvironment(cmd.Flags(), "accept-loss") }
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
	if err := r.settleMachines(); err != nil {
		return err
	}
	config := recovery.Config{
		Host: cmp.Or(r.machines.Host, thisMachine), Hosts: r.machines.Hosts, Lost: r.lost, CatalogPort: catalogPort, Keep: r.keep,
		Cluster: r.cluster, Work: filepath.Join(r.data, "recovering"),
	}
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
	if r.gather {
		err = r.handIn(ctx, config)
	} else {
		err = r.decide(ctx, config)
	}
	if errors.Is(err, objstore.ErrNoStore) && r.from.location == "" {
		return fmt.Errorf("%w\nName the store with --store, or a backup with --from", err)
	}
	return err
}

// thisMachine is the host of a folder that has no other: that of `spur up`, or one that an operator has given for the purpose.
const thisMachine = "localhost"

// settleMachines adds the flags to what `spur machine` has left in --data. They drop no host, since they may
// give only one of the lists, or already be those for the next start. Only --lost gives a host's disk up.
func (r *recovering) settleMachines() error {
	withCatalogs := slices.Concat(r.machines.Hosts, r.catalogHosts)
	r.machines = newRoll(cmp.Or(r.host, r.machines.Host), withCatalogs, r.etcdHosts, r.nextEtcdHosts)
	r.ofMachine = r.ofMachine || r.machines.Host != ""
	needsNames := r.ofMachine || r.gather || len(r.machines.Hosts) > 0
	// A restore takes nothing from any disk.
	if needsNames && r.from.location == "" && (r.machines.Host == "" || len(withCatalogs) == 0) {
		return errors.New("a recovery on machines needs this one's name, and those of all that have etcd or a catalog; " +
			"give --host, --catalog-hosts and any --etcd-hosts as for spur machine, or put the settings of spur.env in the environment")
	}
	if r.machines.Host != "" && !limits.IsHost(r.machines.Host) {
		return fmt.Errorf("--host %q isn't a host's name or IP address (with no port)", r.machines.Host)
	}
	return nil
}

// handIn is the run with --gather.
func (r *recovering) handIn(ctx context.Context, config recovery.Config) error {
	if !r.acceptLoss {
		return errLoss("This stores the catalog's disk for a recovery, and sets etcd's folder aside, with any write that only etcd has." + r.noteEtcd())
	}
	cluster, disks, err := recovery.Gather(ctx, config)
	if err != nil {
		return err
	}
	if err := r.emptyEtcd(cluster); err != nil {
		return err
	}
	if err := r.store.saveNote(r.data, r.machines); err != nil {
		return err
	}
	what := "The store now has the catalog's disk of " + config.Host
	if disks == 0 {
		what = "The store now says that " + config.Host + " has no usable catalog's disk"
	}
	fmt.Fprintf(r.cmd.OutOrStdout(), "%s. This run has decided nothing.\n"+
		"Do this on each of %s. Then run `spur recover --data DIR --accept-loss` on one of them, unless you have restored a backup with --from.\n", what, strings.Join(config.Hosts, ", "))
	return nil
}

const takesBackup = "THE BACKUP BECOMES THE CLUSTER'S STORE. It is then no backup any more, and any earlier states in it are removed.\n" +
	"If the old cluster still runs, nothing that it answers reaches this one: stop it, or keep its users off it."

// decide is the run without --gather.
func (r *recovering) decide(ctx context.Context, config recovery.Config) error {
	if r.from.location != "" {
		if err := r.copyBackup(ctx, config); err != nil {
			return err
		}
	}
	plan, err := recovery.Prepare(ctx, config)
	if err != nil {
		return err
	}
	defer plan.Close()
	if plan.UnheardLeader != "" {
		return fmt.Errorf("%w: %s, where a catalog last led, and any others.\n"+
			"Give --host, --catalog-hosts and any --etcd-hosts as for spur machine, or put the settings of spur.env in the environment", recovery.ErrHostsMissing, plan.UnheardLeader)
	}
	if plan.TakesBackup {
		plan.Loss += "\n" + takesBackup
	}
	if !r.acceptLoss {
		return errLoss(plan.Loss + r.noteEtcd())
	}
	if err := plan.Commit(ctx); err != nil {
		return err
	}
	if plan.TakesBackup {
		if err := plan.LeaveReceipt(ctx); err != nil {
			return err
		}
	}
	if err := r.emptyEtcd(plan.Cluster.Id); err != nil {
		return err
	}
	if err := r.saveSettings(plan); err != nil {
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
	var losses []uint64
	if r.fromEpoch != 0 {
		backup = recovery.AtEpoch(backup, r.fromEpoch)
	} else {
		defer func() { tellOfEarlierStates(ctx, r.cmd.OutOrStdout(), backup, config.Work, losses) }()
	}
	if !r.acceptLoss {
		plan, err := recovery.Prepare(ctx, recovery.Config{Store: backup, Cluster: r.cluster, Work: config.Work, OnlyAssess: true})
		if err != nil {
			return err
		}
		plan.Close()
		losses = plan.Losses
		return errLoss(plan.Loss)
	}
	if err := r.store.createAlone(); err != nil {
		return err
	}
	result, err := recovery.Backup(ctx, recovery.BackupConfig{From: backup, To: config.Store, Cluster: r.cluster, Work: config.Work, Restore: true})
	if err != nil {
		return fmt.Errorf("copy the backup to %s: %w", r.store.location, err)
	}
	losses = result.Losses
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

// emptyEtcd leaves --data ready to start from a seed, and from nothing else.
func (r *recovering) emptyEtcd(cluster string) error {
	if err := durable.WriteFile(filepath.Join(r.data, recoveredFile), []byte(cluster+"\n")); err != nil {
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
	return nil
}

// saveSettings tells `spur up` where the store is, or it would begin a new cluster on one of its own.
func (r *recovering) saveSettings(plan *recovery.Recovery) error {
	if r.ofMachine {
		return r.store.saveNote(r.data, r.machines)
	}
	s := cmp.Or(r.settings, defaultSettings())
	s.takeShape(plan.Cluster)
	s.Generation = plan.Cluster.Generation
	return r.saveStore(s)
}

func (r *recovering) report(plan *recovery.Recovery) {
	out := r.cmd.OutOrStdout()
	fmt.Fprintf(out, "%s\n\nRecovered %s. Have the code host send its recent pushes and changes of access again.\n", plan.Loss, repositories(int(plan.Repos)))
	fmt.Fprintln(out, "Start the cluster as usual. Any other machine that still has etcd's folder needs `spur recover --gather --accept-loss` first.")
	if len(r.lost) > 0 {
		fmt.Fprintln(out, "A new etcd needs all its members: replace a lost host of etcd with an empty one of the same name, or change --etcd-hosts.")
	}
	fmt.Fprintln(out, "If it uses an existing etcd, first delete every key under /spur/ there, or the catalogs will refuse to start.")
}
