package mirror

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/spur-search/spur/api"
)

// clusterFile, in a source's folder, holds the id of the cluster that its records are about. The folder's
// name follows from the server's address and the argument, and either may be spelled in another way later.
const clusterFile = "cluster"

// noteCluster learns the cluster's epoch, and writes clusterFile for each source, once. If that fails, the next pass tries again.
func (m *Mirror) noteCluster(ctx context.Context) error {
	// Only a snapshot names the cluster. This search concerns no shard.
	answer, err := m.config.Client.Search(ctx, api.SearchRequest{Query: "repo:spur-sync/none"})
	if err != nil {
		return err
	}
	id, rest, _ := strings.Cut(answer.Snapshot, "-")
	number, _, _ := strings.Cut(rest, "-")
	epoch, err := strconv.ParseInt(number, 10, 64)
	if err != nil {
		return err
	}
	m.epoch.Store(epoch)
	if m.cluster.Load() != nil {
		return nil
	}
	for _, s := range m.sources {
		err = errors.Join(err, renameio.WriteFile(filepath.Join(s.dir, clusterFile), []byte(id), 0o600))
	}
	if err == nil {
		m.cluster.Store(&id)
	}
	return err
}

// readNeighbours returns the names that other sources under the data folder have had in this cluster, by their keys.
func (m *Mirror) readNeighbours() map[string]string {
	names, own := map[string]string{}, m.cluster.Load()
	folders, _ := os.ReadDir(m.config.Data) // What can't be read is as if it were lost.
	for _, folder := range folders {
		dir := filepath.Join(m.config.Data, folder.Name())
		cluster, err := os.ReadFile(filepath.Join(dir, clusterFile))
		if err != nil || (own != nil && string(cluster) != *own) || slices.ContainsFunc(m.sources, func(s *source) bool { return s.dir == dir }) {
			continue
		}
		records, _ := loadRecords(dir)
		for _, r := range records {
			if s := r.get(); s.Name != "" {
				names[s.Key] = s.Name
			}
		}
	}
	return names
}
