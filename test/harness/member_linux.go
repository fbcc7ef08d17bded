package harness

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// Member is one process of a Fleet, through all of its restarts.
type Member struct {
	Name, Role string
	// Zone is empty unless the fleet has zones.
	Zone  string
	Dir   string           // its disk, or ""
	Admin *contract.Client // of a gateway
	// Binary, if set, is run at the next start in place of the working tree's.
	Binary string

	fleet *Fleet
	child *child // nil while it is meant to be down
	// secondAddress is a gateway's address for HTTP, or an etcd member's for its peers.
	listen, metrics, secondAddress string
	// The proxies in front of listen and secondAddress.
	advertise, peer string
}

// Start runs the member on whatever its disk holds.
func (m *Member) Start() {
	f := m.fleet
	// Many fleets run side by side, and idle threads spin.
	env := append([]string{"GOMAXPROCS=2"}, f.shape.Env...)
	if m.Zone != "" {
		env = append(env, "SPUR_ZONE="+m.Zone) // A role or a release that has no such flag ignores it.
	}
	// A cut must hold from the process's first connection.
	f.network.update(func() {
		m.child = startChild(f.t, m.Binary, m.Name, f.path(m.Name+".log"), env, f.arguments(m)...)
		m.child.Dir, f.network.pids[m.Name] = m.Dir, m.child.PID
	})
}

// Kill ends the member as a crash would.
func (m *Member) Kill() {
	m.child.killGroup()
	m.child = nil
	m.fleet.network.update(func() { delete(m.fleet.network.pids, m.Name) })
}

// Stop sends the member SIGTERM, and requires a clean exit.
func (m *Member) Stop() {
	m.child.signal(m.fleet.t, unix.SIGTERM)
	<-m.child.exited
	require.NoError(m.fleet.t, m.child.err, m.Name)
	m.Kill()
}

// Signal sends the member a signal, and waits for nothing.
func (m *Member) Signal(signal unix.Signal) { m.child.signal(m.fleet.t, signal) }

// AwaitEnd waits until the member has ended by itself, and returns the error of its exit status.
func (m *Member) AwaitEnd() error {
	Eventually(m.fleet.t, m.Name+" to end", func(context.Context) error {
		if m.child.running() {
			return errors.New("it runs")
		}
		return nil
	})
	defer m.Kill()
	return m.child.err
}

// Running reports whether the member was started, and has neither been killed nor ended by itself.
func (m *Member) Running() bool { return m.child != nil && m.child.running() }

// Pause freezes the member.
func (m *Member) Pause() { m.child.Pause(m.fleet.t) }

// Resume wakes a paused member.
func (m *Member) Resume() { m.child.Resume(m.fleet.t) }

// Backup copies the running member's disk as it is at one instant, and returns the copy's path.
func (m *Member) Backup() string { return m.child.Backup(m.fleet.t) }

// Log returns what the member has printed, through all of its restarts.
func (m *Member) Log() string {
	log, _ := os.ReadFile(m.fleet.path(m.Name + ".log"))
	return string(log)
}

// FillDisk makes every write to a file fail, until the returned function is called.
func (m *Member) FillDisk() (free func()) {
	var before unix.Rlimit
	pid := m.child.PID
	require.NoError(m.fleet.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &before))
	require.NoError(m.fleet.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: before.Max}, nil))
	return func() { require.NoError(m.fleet.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &before, nil)) }
}

// Addresses returns where the member takes calls, and where it serves its metrics.
func (m *Member) Addresses() (calls, metrics string) { return m.listen, m.metrics }

// Metric returns the value of one of the member's metrics that has no labels.
func (m *Member) Metric(ctx context.Context, name string) (float64, error) {
	return Process{Name: m.Name, Metrics: m.metrics}.Metric(ctx, name)
}

func (m *Member) healthy(ctx context.Context) error {
	switch m.Role {
	case Etcd, OtherEtcd:
		led, err := m.Metric(ctx, "etcd_server_has_leader")
		learner, _ := m.Metric(ctx, "etcd_server_is_learner")
		if err == nil && (led != 1 || learner != 0) {
			err = errors.New("it doesn't vote yet")
		}
		if err != nil {
			return err
		}
		// It is a witness only once its client port is open, which may be seconds later.
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", m.listen)
		if err != nil {
			return err
		}
		return conn.Close()
	case Gateway:
		if err := m.Admin.Ready(ctx); err != nil {
			return err
		}
		return m.seesAllReplicas(ctx)
	default:
		_, err := m.Metric(ctx, "go_goroutines")
		return err
	}
}

func (m *Member) seesAllReplicas(ctx context.Context) error {
	// Until a process has reported, the status tells of its last life.
	for _, node := range m.fleet.Members(Shard) {
		if node.child == nil {
			continue
		}
		if reports, err := node.Metric(ctx, `spur_shard_feed_messages_total{kind="report"}`); reports == 0 {
			return errors.Join(fmt.Errorf("%s hasn't reported", node.Name), err)
		}
	}
	status, err := m.Admin.Status(ctx)
	if err != nil {
		return err
	}
	serving := 0
	for _, node := range m.fleet.Members(Shard) {
		i := slices.IndexFunc(status.Machines, func(machine contract.Machine) bool { return machine.Name == node.Name })
		if node.child == nil {
			continue
		}
		if i < 0 || !status.Machines[i].Up || status.Machines[i].Serving < status.Machines[i].Shards {
			return fmt.Errorf("%s isn't serving: %+v", node.Name, *status)
		}
		serving += status.Machines[i].Serving
	}
	if shape := m.fleet.shape; serving < shape.Shards*shape.Replicas || status.Shards.Replicated < shape.Shards {
		return fmt.Errorf("replicas are missing: %+v", *status)
	}
	// The status may be a moment old.
	page, err := m.Admin.Search(ctx, contract.Search{Query: "a_word_in_no_file"})
	if err == nil && page.Shards.Missing > 0 {
		err = fmt.Errorf("a search misses %d shards", page.Shards.Missing)
	}
	return err
}

// Advertised returns the address at which other members reach it.
func (m *Member) Advertised() string { return m.advertise }
