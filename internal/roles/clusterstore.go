package roles

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/spur-search/spur/internal/cluster/catalog"
)

// clusterStore is the flags by which `recover`, `backup` and `adopt-store` find a cluster's store.
type clusterStore struct {
	data, cluster string
	store         storeFlags
	// disks are the folders of catalogs that aren't in --data.
	disks []string
	// settings are those that `spur up` has left in --data, if any.
	settings *settings
	// ofMachine says that --data is the folder of `spur machine`.
	ofMachine bool
	// machines is what `spur machine` last knew of them.
	machines roll
}

func (c *clusterStore) add(flags *pflag.FlagSet, defaultData string) {
	c.addLocation(flags, defaultData)
	flags.StringVar(&c.cluster, "cluster", "", "the cluster's `id`, if the store holds several")
}

func (c *clusterStore) addLocation(flags *pflag.FlagSet, defaultData string) {
	flags.StringVar(&c.data, "data", defaultData, "the `folder` of spur up or spur machine, which knows its store")
	c.store.add(flags)
}

func (c *clusterStore) addDisks(flags *pflag.FlagSet) {
	flags.StringArrayVar(&c.disks, "catalog-disk", nil, "the `folder` of a catalog that isn't in --data; may be repeated")
}

// settle is readFolder, for a cluster that is still there. The etcd that a move has left behind proves nothing any more.
func (c *clusterStore) settle(flags *pflag.FlagSet) error {
	if err := c.readFolder(flags); err != nil {
		return err
	}
	moved := checkNotMoved(c.data)
	if moved != nil && flags.Changed("store") && !flags.Changed("data") {
		c.settings = nil
		return nil
	}
	return moved
}

// readFolder takes from the settings in --data whatever no flag set.
func (c *clusterStore) readFolder(flags *pflag.FlagSet) (err error) {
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
	if note != nil {
		c.machines = note.Roll
	}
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

// findDisks returns the catalogs' databases: those in --data, as `up` and `machine` name them, and those given.
func (c *clusterStore) findDisks() (databases []string, err error) {
	own, err := c.children("catalog")
	if err != nil {
		return nil, err
	}
	for _, dir := range slices.Concat(c.disks, own) {
		_, err := os.Stat(catalog.DatabaseDir(dir))
		switch {
		case err == nil:
			databases = append(databases, catalog.DatabaseDir(dir))
		case !errors.Is(err, fs.ErrNotExist) || slices.Contains(c.disks, dir):
			return nil, fmt.Errorf("%s isn't a catalog's folder: %w", dir, err)
		}
	}
	return databases, nil
}
