package roles

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/wire"
)

// movedFile in --data names the store to which its cluster has moved. Nothing there may run again.
const movedFile = "moved"

// moving is one run of `spur move`.
type moving struct {
	clusterStore
	to   storeFlags
	logs logFlags
}

func moveCommand() *cobra.Command {
	var m moving
	cmd := newCommand("move", "Take a stopped `spur up` to several machines, with all its data and tokens",
		"It copies the data to a store that all the machines can reach, and says how to start them. The folder then no\n"+
			"longer starts. A run that is cut short goes on when it is run again. docs/growing.md has the steps.")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		slog.SetDefault(m.logs.logger(cmd.ErrOrStderr()))
		if err := m.readFolder(cmd.Flags()); err != nil {
			return err
		}
		return m.run(cmd.Context(), cmd.OutOrStdout())
	}
	m.addLocation(cmd.Flags(), defaultData())
	cmd.Flag("data").Usage = "the `folder` of spur up"
	m.to.addAs(cmd.Flags(), "to", "the machines' store, which is empty or holds a backup of this cluster; leave it out to keep a --store that they can reach")
	m.logs.add(cmd.Flags())
	return cmd
}

func (m *moving) run(ctx context.Context, out io.Writer) error {
	if m.settings == nil || m.ofMachine {
		return fmt.Errorf("%s isn't the folder of a `spur up`; name that with --data", m.data)
	}
	lock, err := lockFolder(ctx, m.data)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := checkOwner(lock); err != nil {
		return err
	}
	config := recovery.MoveConfig{Work: filepath.Join(m.data, "moving")}
	target, err := m.openStores(&config)
	if err != nil {
		return err
	}
	if config.StoppedLog, err = lastProposals(m.data, m.settings); err != nil {
		return fmt.Errorf("only etcd can show that nothing is missing: %w\nIf it is lost, see docs/recovery.md", err)
	}
	if err := errors.Join(os.RemoveAll(config.Work), os.Mkdir(config.Work, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(config.Work)
	config.Retire = func() error { return m.retire(target) }
	cluster, err := recovery.Move(ctx, config)
	if errors.Is(err, recovery.ErrNotCurrent) {
		return fmt.Errorf("%w.\nIf `spur up` was killed, start it, stop it with Ctrl-C, and run this again", err)
	}
	if err != nil {
		return recovery.ReportDamage(ctx, config.From, err)
	}
	m.report(out, cluster, target)
	return nil
}

// retire keeps every release from starting the folder again.
func (m *moving) retire(target string) error {
	if err := m.settings.saveAs(m.data, retiredFormat); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(m.data, movedFile), []byte(target+"\n"))
}

// openStores returns the flags that name the store which the cluster is to have.
func (m *moving) openStores(config *recovery.MoveConfig) (target string, err error) {
	if config.From, err = m.store.open(); err != nil {
		return "", err
	}
	store := m.store
	if m.to.location == "" && m.store.location == ownStore(m.data) {
		return "", errors.New("other machines can't reach this cluster's store; give one that they can, as in --to s3://BUCKET --to-s3-endpoints URLS")
	}
	if m.to.isFolder() && m.to.location != "" {
		if m.to.location, err = filepath.Abs(m.to.location); err != nil {
			return "", err
		}
	}
	if m.to.location != "" {
		if config.To, err = m.to.openBeside(m.store); err != nil {
			return "", err
		}
		store = m.to
	}
	target = store.shellWords()
	// That store may have a seed already, and a second would make two clusters of one.
	earlier, err := movedTo(m.data)
	if err != nil {
		return "", err
	}
	if earlier != "" && earlier != target {
		return "", errMoved(m.data, earlier)
	}
	config.Retired = earlier != ""
	if config.To != nil && !config.Retired {
		err = m.to.createBeside(m.store)
	}
	return target, err
}

// shellWords is args, as a user would type them.
func (f *storeFlags) shellWords() string {
	words := []string{"--store", terminal.ShellWord(f.location)}
	if len(f.endpoints) > 0 {
		words = append(words, "--s3-endpoints", terminal.ShellWord(strings.Join(f.endpoints, ",")))
	}
	if f.region != "" && !f.isFolder() {
		words = append(words, "--s3-region", terminal.ShellWord(f.region))
	}
	if f.role && !f.isFolder() {
		words = append(words, "--s3-role")
	}
	return strings.Join(words, " ")
}

func (m *moving) report(out io.Writer, cluster *wire.Cluster, target string) {
	fmt.Fprintf(out, "The cluster has moved, with all its repositories and tokens. Copy these two files to each machine:\n\n"+
		"    %s    for --secret-file\n    %s    for --admin-token-file\n\n"+
		"Then start `spur machine` on each, with an empty --data and these flags among its others:\n\n"+
		"    %s --shards %d --replicas %d\n\n"+
		"`spur up` no longer starts in %s. Remove that folder once the machines serve every shard.\n",
		filepath.Join(m.data, "cluster-secret"), filepath.Join(m.data, "admin-token"), target, cluster.Serving().Len(), cluster.Replicas, m.data)
}

// movedTo returns "" unless the cluster in a folder has moved, or is about to have.
func movedTo(dir string) (string, error) {
	text, err := os.ReadFile(filepath.Join(dir, movedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return strings.TrimSpace(string(text)), err
}

func checkNotMoved(dir string) error {
	target, err := movedTo(dir)
	if target != "" {
		return errMoved(dir, target)
	}
	return err
}

func errMoved(dir, target string) error {
	return fmt.Errorf("`spur move` has taken the cluster in %s to %s. If that was cut short, run it again with the same flags. "+
		"For a new cluster, give another --data", dir, target)
}
