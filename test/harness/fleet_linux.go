package harness

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// The roles of a Fleet's members.
const (
	Etcd = "etcd"
	// OtherEtcd is a member of a second etcd, which the catalogs know only after GiveEtcds.
	OtherEtcd = "other-etcd"
	Catalog   = "catalog"
	// Feeder is a gateway that has no clients, so that it can be kept from what it feeds while pushes go on.
	Feeder  = "feeder"
	Gateway = "gateway"
	Shard   = "shard"
)

// StoreName stands for the object store in Cut.
const StoreName = "store"

// Shape describes a Fleet.
type Shape struct {
	// Members counts the processes of each role.
	Members          map[string]int
	Shards, Replicas int
	// Zones, unless it is 0, is how many zones each role's members are dealt to.
	Zones int
	// Flags are added to each process of a role, and Env to all.
	Flags map[string][]string
	Env   []string
	// Binary, if set, is run in place of the working tree's.
	Binary string
	// StoreFlags name another object store than the fleet's own.
	StoreFlags []string
	// Secret is the cluster's secret. The default is a random one.
	Secret string
	// Interpose, if set, returns the address through which others call a member that listens at another.
	Interpose func(role, listen string) string
	// Supervised has Await restart a member that has ended by itself. A panic still fails the test.
	Supervised bool
}

// Fleet is a cluster whose processes the test starts itself, each as if on its own machine. Nothing
// restarts one but the test.
type Fleet struct {
	AdminToken string
	Store      *Store

	t       testing.TB
	shape   Shape
	dir     string
	network *network
	members []*Member
	// etcd and nextEtcd are as in GiveEtcds.
	etcd, nextEtcd string
}

// NewFleet starts every member, and returns once all replicas serve.
func NewFleet(t testing.TB, shape Shape) *Fleet {
	t.Helper()
	f := &Fleet{AdminToken: rand.Text(), t: t, shape: shape, dir: workDir(t), Store: newStore(t), network: newNetwork(t), etcd: Etcd}
	t.Cleanup(f.KillAll)
	secret := cmp.Or(shape.Secret, rand.Text()+rand.Text())
	require.NoError(t, os.WriteFile(f.path("secret"), []byte(secret), 0o600))
	require.NoError(t, os.WriteFile(f.path("admin-token"), []byte(f.AdminToken), 0o600))
	if shape.StoreFlags == nil {
		f.shape.StoreFlags = []string{"--store", "s3://" + bucket, "--s3-endpoints", "http://" + f.network.front(t, StoreName, f.Store.addr)}
		f.shape.Env = append(slices.Clone(shape.Env), "AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test")
	}
	for _, role := range []string{Etcd, OtherEtcd, Catalog, Feeder, Gateway, Shard} {
		for range shape.Members[role] {
			f.Add(role)
		}
	}
	f.StartAll()
	f.AwaitHealthy()
	return f
}

// Dir returns the folder that holds the members' disks and logs.
func (f *Fleet) Dir() string { return f.dir }

func (f *Fleet) path(name string) string { return filepath.Join(f.dir, name) }

// Add makes a member, which the caller starts.
func (f *Fleet) Add(role string) *Member {
	m := &Member{Binary: f.shape.Binary, fleet: f, listen: FreeAddress(f.t), metrics: FreeAddress(f.t), secondAddress: FreeAddress(f.t)}
	m.Role, m.Name = role, fmt.Sprint(role, len(f.Members(role))+1)
	if f.shape.Zones > 0 {
		m.Zone = fmt.Sprint("zone", len(f.Members(role))%f.shape.Zones+1)
	}
	called := m.listen
	if f.shape.Interpose != nil {
		called = f.shape.Interpose(role, m.listen)
	}
	m.advertise = f.network.front(f.t, m.Name, called)
	switch role {
	case Etcd, OtherEtcd:
		m.Dir, m.peer = f.path(m.Name), f.network.front(f.t, m.Name, m.secondAddress)
	case Catalog, Shard:
		m.Dir = f.path(m.Name)
	case Gateway, Feeder:
		m.Admin = &contract.Client{URL: "http://" + m.secondAddress, Token: f.AdminToken}
	}
	f.members = append(f.members, m)
	return m
}

// Members returns those with one of these roles, or all of them if none is given.
func (f *Fleet) Members(roles ...string) []*Member {
	return slices.DeleteFunc(slices.Clone(f.members), func(m *Member) bool { return len(roles) > 0 && !slices.Contains(roles, m.Role) })
}

func (f *Fleet) list(role string, address func(*Member) string) string {
	var all []string
	for _, m := range f.Members(role) {
		all = append(all, address(m))
	}
	return strings.Join(all, ",")
}

func (f *Fleet) addresses(role string) string {
	return f.list(role, func(m *Member) string { return m.advertise })
}

func (f *Fleet) arguments(m *Member) []string {
	command := cmp.Or(map[string]string{Feeder: Gateway, OtherEtcd: Etcd}[m.Role], m.Role)
	args := []string{command, "--secret-file", f.path("secret"), "--listen", m.listen, "--advertise", m.advertise, "--metrics-listen", m.metrics}
	if m.Dir != "" {
		args = append(args, "--data", m.Dir)
	}
	if command != Etcd {
		args = append(args, f.shape.StoreFlags...)
	}
	catalogs := f.addresses(Catalog)
	switch m.Role {
	case Etcd, OtherEtcd:
		members := f.list(m.Role, func(m *Member) string { return m.Name + "=" + m.peer })
		args = append(args, "--name", m.Name, "--members", members, "--peer-listen", m.secondAddress)
	case Catalog:
		args = append(args, "--etcd", f.addresses(f.etcd), "--shards", strconv.Itoa(f.shape.Shards),
			"--replicas", strconv.Itoa(f.shape.Replicas), "--min-nodes", strconv.Itoa(f.shape.Members[Shard]))
		if f.nextEtcd != "" {
			args = append(args, "--next-etcd", f.addresses(f.nextEtcd))
		}
	case Gateway, Feeder:
		args = append(args, "--http", m.secondAddress, "--admin-token-file", f.path("admin-token"), "--catalogs", catalogs)
	case Shard:
		args = append(args, "--name", m.Name, "--machine", m.Name, "--catalogs", catalogs)
	}
	return append(args, f.shape.Flags[command]...)
}

// GiveEtcds names, by their members' roles, the etcd and the next etcd of the catalogs that start from now on. The next may be empty.
func (f *Fleet) GiveEtcds(present, next string) { f.etcd, f.nextEtcd = present, next }

// StartAll starts the members that aren't running.
func (f *Fleet) StartAll() {
	for _, m := range f.members {
		if m.child == nil {
			m.Start()
		}
	}
}

// KillAll ends every member at one instant, as far as they can tell.
func (f *Fleet) KillAll() {
	running := slices.DeleteFunc(f.Members(), func(m *Member) bool { return m.child == nil })
	for _, m := range running {
		m.child.freeze()
	}
	for _, m := range running {
		m.Kill()
	}
}

// Cut holds back what one member, or StoreName, sends to another. An empty name stands for all others.
// Clients still reach a gateway.
func (f *Fleet) Cut(from, to string) {
	f.network.update(func() { f.network.cuts[link{from: from, to: to}] = true })
}

// Mend undoes one Cut.
func (f *Fleet) Mend(from, to string) {
	f.network.update(func() { delete(f.network.cuts, link{from: from, to: to}) })
}

// BlockCalls cuts the connections that one member makes to another, and spares those made to it.
func (f *Fleet) BlockCalls(from, to string) {
	f.network.update(func() { f.network.cuts[link{from: from, to: to, dialled: true}] = true })
}

// Isolate cuts a member, or StoreName, off from all others in both directions.
func (f *Fleet) Isolate(name string) {
	f.Cut(name, "")
	f.Cut("", name)
}

// Flake breaks the connections of a member, or StoreName, at one in so many of their packets. A
// request or its answer is lost in the middle, and both ends are told.
func (f *Fleet) Flake(name string, oneIn int) {
	f.network.update(func() { f.network.flaky[name] = oneIn })
}

// Delay makes all that a member sends to the others arrive later.
func (f *Fleet) Delay(name string, by time.Duration) {
	f.network.update(func() { f.network.delays[name] = by })
}

// Heal ends all faults of the network.
func (f *Fleet) Heal() {
	f.network.update(func() {
		clear(f.network.cuts)
		clear(f.network.flaky)
		clear(f.network.delays)
	})
}

// Await is Eventually, and fails at once if a member that isn't supervised has ended by itself.
func (f *Fleet) Await(what string, try func(context.Context) error) {
	f.t.Helper()
	Eventually(f.t, what, func(ctx context.Context) error {
		for _, m := range f.members {
			if f.shape.Supervised && m.child != nil && !m.child.running() {
				f.t.Logf("restarting %s, which has ended: %v", m.Name, m.child.err)
				m.Start()
				return fmt.Errorf("%s keeps ending", m.Name)
			}
			require.True(f.t, m.child == nil || m.child.running(), "%s has ended by itself, while waiting for %s", m.Name, what)
		}
		return try(ctx)
	})
}

var leaderMetrics = map[string]string{Etcd: "etcd_server_is_leader", OtherEtcd: "etcd_server_is_leader", Catalog: "spur_catalog_leader"}

// Leader returns the one member that leads etcd or the catalog.
func (f *Fleet) Leader(role string) *Member {
	f.t.Helper()
	var leaders []*Member
	f.Await("one leader of "+role, func(ctx context.Context) error {
		leaders = slices.DeleteFunc(f.Members(role), func(m *Member) bool {
			leads, _ := m.Metric(ctx, leaderMetrics[role])
			return leads != 1
		})
		if len(leaders) != 1 {
			return fmt.Errorf("there are %d", len(leaders))
		}
		return nil
	})
	return leaders[0]
}

// Follower returns a member of the role that doesn't lead it.
func (f *Fleet) Follower(role string) *Member {
	f.t.Helper()
	leader := f.Leader(role)
	return slices.DeleteFunc(f.Members(role), func(m *Member) bool { return m == leader })[0]
}

// AwaitHealthy waits until the running members could take another fault: each etcd member votes and serves,
// each gateway is ready, and each shard process is up, with every replica serving.
func (f *Fleet) AwaitHealthy() {
	f.t.Helper()
	f.Await("the cluster to be healthy", func(ctx context.Context) error {
		for _, m := range f.members {
			if m.child == nil {
				continue
			}
			if err := m.healthy(ctx); err != nil {
				return fmt.Errorf("%s: %w", m.Name, err)
			}
		}
		return nil
	})
}
