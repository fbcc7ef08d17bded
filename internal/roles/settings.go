package roles

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/spf13/pflag"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/store/etcd"
	"github.com/spur-search/spur/internal/wire"
)

const (
	settingsFile   = "up.json"
	settingsFormat = 1
	// retiredFormat is the same in a folder that `spur move` has retired. Releases that know no moves refuse it.
	retiredFormat = -1
	// maxProcesses of one role on one machine leaves room below a system's usual limits.
	maxProcesses = 900
)

// settings is what `spur up` remembers in its folder.
type settings struct {
	Format int `json:"format"`
	shape
	EtcdMembers int `json:"etcd_members"`
	Catalogs    int `json:"catalogs"`
	Gateways    int `json:"gateways"`
	Zones       int `json:"zones,omitempty"`
	// Store is empty for the folder's own.
	Store       string         `json:"store"`
	S3Endpoints []string       `json:"s3_endpoints,omitempty"`
	S3Region    string         `json:"s3_region"`
	S3Role      bool           `json:"s3_role,omitempty"`
	Ports       map[string]int `json:"ports"`
	// FewestNodes is set until the processes that a higher --nodes has brought back, from this number on, have stopped draining.
	FewestNodes int `json:"fewest_nodes,omitempty"`
	// ShardsResized and ReplicasResized say that `spur resize` has set that number, so that its flag has no effect.
	ShardsResized   bool `json:"shards_resized,omitempty"`
	ReplicasResized bool `json:"replicas_resized,omitempty"`
	// Generation is that of the last recovery here. A catalog's disk may still be of an earlier one.
	Generation uint64 `json:"generation,omitempty,string"`

	// resumed says that the folder had settings before this run.
	resumed bool
	// overruled describes the flags of this run that have no effect for that reason.
	overruled []string
}

func (s *settings) add(flags *pflag.FlagSet) {
	flags.IntVar(&s.Shards, "shards", 4, "number of shards at the first run; spur resize adds more")
	flags.IntVar(&s.Nodes, "nodes", 4, "number of shard processes")
	flags.IntVar(&s.Replicas, "replicas", 2, "copies of each shard, at most --nodes, at the first run; spur resize changes it")
	flags.IntVar(&s.EtcdMembers, "etcd-members", 1, "number of etcd members, 1, 3 or 5, fixed at the first run")
	flags.IntVar(&s.Catalogs, "catalogs", 1, "number of catalogs")
	flags.IntVar(&s.Gateways, "gateways", 1, "number of gateways; the first has --listen")
	flags.IntVar(&s.Zones, "zones", 0, "number of zones to spread each role's processes over, to try the loss of one")
}

// defaultSettings returns those of a run with no flags.
func defaultSettings() *settings {
	s := &settings{}
	s.add(pflag.NewFlagSet("", pflag.ContinueOnError))
	return s
}

// loadSettings returns those of the last run in dir, or nil if there was none.
func loadSettings(dir string) (*settings, error) {
	path := filepath.Join(dir, settingsFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	last := &settings{}
	err = json.Unmarshal(text, last)
	if last.Format > settingsFormat {
		return nil, release.TooNew(path, last.Format, settingsFormat)
	}
	if err != nil || last.Format != settingsFormat && last.Format != retiredFormat {
		return nil, fmt.Errorf("%s is damaged; remove it, and give the flags of the first run", path)
	}
	return last, nil
}

// settle completes the flags' settings with those of the last run in dir, if there was one.
func (s *settings) settle(dir string, flags *pflag.FlagSet) error {
	last, err := loadSettings(dir)
	if err != nil {
		return err
	}
	if last == nil {
		s.Replicas = min(s.Replicas, s.Nodes)
		return s.validate()
	}
	s.resumed = true
	if slices.ContainsFunc([]string{"shards", "replicas", "nodes"}, flags.Changed) {
		last.followResizes(dir)
	}
	if err := s.inherit(last, flags); err != nil {
		return fmt.Errorf("%s holds a cluster with %w; leave that flag out, or give another --data", dir, err)
	}
	return s.validate()
}

// followResizes takes the shape from the catalogs' disks, since `spur resize` changes only the log.
func (s *settings) followResizes(dir string) {
	// If no disk can be read, the shape stays as it was last saved. The catalogs mend their disks, or say why they can't.
	disks, _ := (&clusterStore{data: dir}).findDisks()
	cluster, _ := recovery.ClusterOn(disks)
	if cluster != nil && (s.Generation == 0 || s.Generation == cluster.Generation) {
		s.takeShape(cluster)
	}
}

func (s *settings) takeShape(cluster *wire.Cluster) {
	s.Shards, s.ShardsResized = int(cluster.Target()), cluster.Growth != nil
	s.Replicas, s.ReplicasResized = int(cluster.Replicas), cluster.Resized
}

// ownStore is the store of a `spur up` that was given none.
func ownStore(dir string) string { return filepath.Join(dir, "objects") }

// inherit takes from last whatever no flag set. Its error names a setting that can't change.
func (s *settings) inherit(last *settings, flags *pflag.FlagSet) error {
	inherit(flags, "shards", &s.Shards, last.Shards)
	inherit(flags, "nodes", &s.Nodes, last.Nodes)
	inherit(flags, "replicas", &s.Replicas, last.Replicas)
	inherit(flags, "etcd-members", &s.EtcdMembers, last.EtcdMembers)
	inherit(flags, "catalogs", &s.Catalogs, last.Catalogs)
	inherit(flags, "gateways", &s.Gateways, last.Gateways)
	inherit(flags, "zones", &s.Zones, last.Zones)
	inherit(flags, "store", &s.Store, last.Store)
	inherit(flags, "s3-endpoints", &s.S3Endpoints, last.S3Endpoints)
	inherit(flags, "s3-region", &s.S3Region, last.S3Region)
	inherit(flags, "s3-role", &s.S3Role, last.S3Role)
	if last.ShardsResized {
		s.overrule("shards", &s.Shards, last.Shards)
	}
	if last.ReplicasResized {
		s.overrule("replicas", &s.Replicas, last.Replicas)
	}
	switch {
	case s.Shards != last.Shards:
		return fmt.Errorf("--shards %d at first, which only `spur resize` changes", last.Shards)
	case s.Nodes < last.Replicas:
		return fmt.Errorf("%d replicas, which need as many --nodes", last.Replicas)
	case s.Replicas != last.Replicas && min(s.Replicas, s.Nodes) != last.Replicas:
		return fmt.Errorf("--replicas %d, which only `spur resize` changes", last.Replicas)
	case s.EtcdMembers != last.EtcdMembers:
		return fmt.Errorf("--etcd-members %d, which can't change", last.EtcdMembers)
	case s.Store != last.Store:
		return fmt.Errorf("--store %q, which can't change", last.Store)
	}
	s.ShardsResized, s.ReplicasResized, s.Generation = last.ShardsResized, last.ReplicasResized, last.Generation
	s.Replicas, s.Ports = last.Replicas, last.Ports
	if fewest := cmp.Or(last.FewestNodes, last.Nodes); fewest < s.Nodes {
		s.FewestNodes = fewest
	}
	return nil
}

// overrule gives a flag the number that a resize has set.
func (s *settings) overrule(name string, value *int, resized int) {
	if *value != resized {
		s.overruled = append(s.overruled, fmt.Sprintf("--%s %d has no effect, since `spur resize` has set %d", name, *value, resized))
	}
	*value = resized
}

func inherit[T any](flags *pflag.FlagSet, name string, value *T, last T) {
	if !flags.Changed(name) {
		*value = last
	}
}

func (s *settings) validate() error {
	switch {
	case !etcd.IsSize(s.EtcdMembers):
		return errors.New("--etcd-members must be 1, 3 or 5")
	case s.Catalogs < 1 || s.Gateways < 1:
		return errors.New("--catalogs and --gateways must be at least 1")
	case s.Zones < 0 || s.Zones > s.Nodes:
		return errors.New("--zones must be from 0 to the number of --nodes")
	case max(s.Nodes, s.Catalogs, s.Gateways) > maxProcesses:
		return fmt.Errorf("one machine runs at most %d processes of a role", maxProcesses)
	}
	return s.shape.validate()
}

func (s *settings) save(dir string) error { return s.saveAs(dir, settingsFormat) }

func (s *settings) saveAs(dir string, format int) error {
	s.Format = format
	text, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, settingsFile), append(text, '\n'))
}

// defaultData is under the user's data folder, or empty if the user has no home.
func defaultData() string {
	if dir := os.Getenv("XDG_DATA_HOME"); filepath.IsAbs(dir) {
		return filepath.Join(dir, "spur")
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return ""
	}
	if runtime.GOOS == "darwin" {
		return filepath.Join(home, "Library", "Application Support", "spur")
	}
	return filepath.Join(home, ".local", "share", "spur")
}
