package roles

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/gateway"
	"github.com/spur-search/spur/internal/roles/supervisor"
)

// Flags that a supervisor passes on to its children, if they were given.
var (
	passedToAll      = []string{"log-level", "log-json"}
	passedToEtcd     = []string{"election-timeout", "etcd-quota-mib"}
	passedToCatalogs = []string{"snapshot-age", "object-age", "checkpoint-every", "scrub-every", "rebuild-after",
		"etcd-plain", "etcd-ca-file", "etcd-cert-file", "etcd-key-file",
		"next-etcd-plain", "next-etcd-ca-file", "next-etcd-cert-file", "next-etcd-key-file"}
	passedToShards   = []string{"checkpoint-every", "scrub-every", "cache-mib"}
	passedToGateways = []string{"tls-cert-file", "tls-key-file", "jwks-url", "jwt-issuer", "jwt-audience", "jwt-user-claim", "stop-notice", "trusted-proxies", "public-url",
		"sign-in", "sign-in-url", "client-id", "client-secret-file", "require-sign-in", "audit-log", "oauth-redirect", "oauth-client"}
)

// shape is the numbers that a catalog needs to begin a cluster.
type shape struct {
	Shards   int `json:"shards"`
	Replicas int `json:"replicas"`
	Nodes    int `json:"nodes"`
}

func (s shape) validate() error {
	switch {
	case s.Shards < 1 || s.Shards > limits.Shards:
		return fmt.Errorf("--shards must be from 1 to %d", limits.Shards)
	case s.Nodes < 1:
		return errors.New("a cluster needs at least 1 shard process")
	case s.Replicas < 1 || s.Replicas > limits.Replicas:
		return fmt.Errorf("--replicas must be from 1 to %d", limits.Replicas)
	}
	return nil
}

// endpoint is where a child listens, and how others reach it.
type endpoint struct{ listen, advertise, metrics string }

// family builds the command lines of a supervisor's children. Add them in the
// order of the methods below, so that each stops before what it depends on.
type family struct {
	program, dir, secretFile, debugTokenFile string
	// flags are the supervisor's own.
	flags *pflag.FlagSet
	store storeFlags
	// The addresses of the whole cluster's etcd members and catalogs.
	etcd, nextEtcd, catalogs addresses

	// zones are dealt to each role's children in turn. There may be none.
	zones []string
	// weight is that of all the shard processes together, or zero.
	weight float64

	children []supervisor.Child
}

func (f *family) addEtcd(name string, at endpoint, peerListen string, members []string) {
	args := []string{"--name", name, "--members", strings.Join(members, ","), "--peer-listen", peerListen}
	// The operator vouched for the disk at this start only, so an automatic restart doesn't repeat the flag.
	checked := []string{variableOf("unchecked") + "=false"}
	f.add(supervisor.Child{Role: "etcd", Name: name, Dir: filepath.Join(f.dir, name), Durable: true, RestartEnv: checked},
		at, args, f.pass(passedToEtcd))
}

func (f *family) addCatalog(name string, at endpoint, s shape) {
	args := []string{"--etcd", f.etcd.String(), "--shards", strconv.Itoa(s.Shards),
		"--replicas", strconv.Itoa(s.Replicas), "--min-nodes", strconv.Itoa(s.Nodes)}
	if len(f.nextEtcd) > 0 {
		args = append(args, "--next-etcd", f.nextEtcd.String())
	}
	if wasRecovered(f.dir) {
		args = append(args, "--existing-cluster")
	}
	f.add(supervisor.Child{Role: "catalog", Name: name, Dir: filepath.Join(f.dir, name)},
		at, args, f.store.args(), f.pass(passedToCatalogs))
}

// addShard takes the number of shard processes that share this computer's cores.
func (f *family) addShard(name, machine string, at endpoint, siblings int) {
	args := []string{"--name", name, "--machine", machine, "--catalogs", f.catalogs.String()}
	args = append(args, "--cores", fmt.Sprint(float64(runtime.GOMAXPROCS(0))/float64(siblings)))
	args = append(args, "--zone", f.nextZone("shard"), "--weight", fmt.Sprint(f.weight/float64(siblings)))
	f.add(supervisor.Child{Role: "shard", Name: name, Dir: filepath.Join(f.dir, name)},
		at, args, f.store.args(), f.pass(passedToShards))
}

func (f *family) addGateway(name string, at endpoint, http, tokenFile string) {
	args := []string{"--http", http, "--admin-token-file", tokenFile, "--catalogs", f.catalogs.String(), "--zone", f.nextZone("gateway")}
	notice, _ := f.flags.GetDuration("stop-notice") // Every supervisor has this flag.
	f.add(supervisor.Child{Role: "gateway", Name: name, StopNotice: gateway.ServesOnFor(notice), URL: urlOf(http, f.flags.Changed("tls-cert-file"))},
		at, args, f.store.args(), f.pass(passedToGateways))
}

// passListener has the gateway that was added last serve a socket, in place of listening itself.
func (f *family) passListener(socket *os.File) {
	child := &f.children[len(f.children)-1]
	child.Listener, child.Args = socket, append(child.Args, "--http-inherited")
}

func (f *family) add(child supervisor.Child, at endpoint, args ...[]string) {
	child.Addr, child.Metrics, child.Zone = at.advertise, at.metrics, f.nextZone(child.Role)
	child.Env = append(child.Env, f.environment()...)
	child.Args = []string{f.program, child.Role, "--supervised", "--secret-file", f.secretFile,
		"--listen", at.listen, "--advertise", at.advertise, "--metrics-listen", at.metrics, "--debug-token-file", f.debugTokenFile}
	if child.Dir != "" {
		child.Args = append(child.Args, "--data", child.Dir)
	}
	child.Args = slices.Concat(child.Args, slices.Concat(args...), f.pass(passedToAll))
	f.children = append(f.children, child)
}

// nextZone returns the zone of a role's next child, or "".
func (f *family) nextZone(role string) string {
	if len(f.zones) == 0 {
		return ""
	}
	earlier := 0
	for _, child := range f.children {
		if child.Role == role {
			earlier++
		}
	}
	return f.zones[earlier%len(f.zones)]
}

func (f *family) pass(names []string) (args []string) {
	for _, name := range names {
		if f.flags.Changed(name) {
			args = append(args, "--"+name+"="+f.flags.Lookup(name).Value.String())
		}
	}
	return args
}

// environment is the supervisor's, less the variables of its own flags, which
// may mean something else to a child. So SPUR_* reaches the children's other flags.
func (f *family) environment() []string {
	own := map[string]bool{}
	f.flags.VisitAll(func(flag *pflag.Flag) { own[variableOf(flag.Name)] = true })
	return slices.DeleteFunc(os.Environ(), func(setting string) bool {
		name, _, _ := strings.Cut(setting, "=")
		return own[name]
	})
}
