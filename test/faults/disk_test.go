//go:build linux && stress

package faults

import (
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

// onDisk is a fault that changes a member's disk while it is down. The member is back at once.
func onDisk(name string, change func(dir string)) fault {
	return fault{name, func(_ *trial, m *harness.Member) func() {
		m.Kill()
		change(m.Dir)
		m.Start()
		return func() {}
	}}
}

func (tr *trial) diskFrom(name, from string) fault {
	return onDisk(name, func(dir string) { harness.ReplaceDir(tr, dir, from) })
}

// reliesOn makes the cluster depend on what a member has recovered, by killing each of its peers in turn.
func (tr *trial) reliesOn(m *harness.Member) {
	tr.Helper()
	for _, peer := range tr.Members(m.Role) {
		if peer != m {
			tr.survives(kill, peer, 0)
		}
	}
}

func TestRestartWithAnEmptyOrAnOldDisk(t *testing.T) {
	t.Parallel()
	for seed, role := range []string{harness.Etcd, harness.Catalog, harness.Shard} {
		t.Run(role, func(t *testing.T) {
			tr := begin(t, uint64(20+seed), redundant())
			m := tr.Members(role)[0]
			ancient := m.Backup()
			tr.survives(tr.diskFrom("empty the disk of", t.TempDir()), m, brief)
			recent := m.Backup()
			tr.servesFor(brief)
			tr.survives(tr.diskFrom("roll back", recent), m, brief)
			tr.reliesOn(m)
			tr.servesFor(objectAge)
			tr.survives(tr.diskFrom("roll back past the horizons", ancient), m, brief)
			tr.reliesOn(m)
			tr.end()
		})
	}
}

// The other cluster has the same shape, names and secret, and a longer log.
func TestADiskFromAnotherCluster(t *testing.T) {
	shape := minimal(2, 1)
	shape.Secret = "the same secret in both clusters, and long enough to be accepted"
	tr := begin(t, 23, shape)
	other := &trial{T: t, Fleet: harness.NewFleet(t, shape)}
	other.admin = other.Members(harness.Gateway)[0].Admin
	for range 20 {
		other.push(spread("foreign/r", other.newWord(), 30))
	}
	other.push(spread("foreign/r", "foreigner", 30))
	other.finds("foreigner", 30)
	other.servesFor(snapshotAge)
	other.KillAll()
	for _, role := range []string{harness.Shard, harness.Catalog} {
		tr.survives(tr.diskFrom("give another cluster's disk to", other.Members(role)[0].Dir), tr.Members(role)[0], 0)
		tr.finds("foreigner OR org:foreign", 0)
	}
	tr.survives(tr.diskFrom("give its neighbour's disk to", tr.Members(harness.Shard)[1].Backup()), tr.Members(harness.Shard)[0], 0)
	tr.end()
}

// With one replica and one catalog, nothing can answer in place of the damaged process.
func TestDamagedFilesHeal(t *testing.T) {
	t.Parallel()
	for seed, role := range []string{harness.Shard, harness.Catalog} {
		t.Run(role, func(t *testing.T) {
			tr, random := begin(t, uint64(24+seed), minimal(2, 1)), oracle.NewGenerator(uint64(seed), 0)
			tr.push(spread("old/r", "settled", 900))
			for _, damage := range []struct {
				name  string
				apply func(content []byte) []byte
			}{
				{"flip bits on", func(content []byte) []byte {
					content[random.IntN(len(content))] ^= 1 << random.IntN(8)
					return content
				}},
				{"cut off files on", func(content []byte) []byte { return content[:random.IntN(len(content))] }},
				{"zero files on", func(content []byte) []byte { return make([]byte, len(content)) }},
			} {
				for _, oneIn := range []int{1, 4} {
					tr.servesFor(brief)
					tr.survives(onDisk(damage.name, func(dir string) {
						sizes := harness.Files(dir)
						for _, path := range slices.Sorted(maps.Keys(sizes)) {
							if sizes[path] > 0 && random.OneIn(oneIn) {
								content, err := os.ReadFile(path)
								require.NoError(t, err)
								require.NoError(t, os.WriteFile(path, damage.apply(content), 0o600))
							}
						}
					}), tr.Members(role)[0], 0)
					tr.finds("settled", 900)
				}
			}
			tr.end()
		})
	}
}

// Nothing restarts, so the damage has to be noticed when a search reads it.
func TestFilesAreDamagedUnderARunningProcess(t *testing.T) {
	tr := begin(t, 26, minimal(2, 1))
	tr.push(spread("old/r", "settled", 900))
	for _, damage := range []func(file *os.File, size int64) error{
		func(file *os.File, size int64) error {
			_, err := file.WriteAt([]byte("rot"), size/2)
			return err
		},
		func(file *os.File, size int64) error { return file.Truncate(size / 4) },
	} {
		tr.servesFor(snapshotAge)
		m := tr.Members(harness.Shard)[0]
		m.Pause()
		for path, size := range harness.Files(m.Dir) {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			require.NoError(t, damage(file, size))
			require.NoError(t, file.Close())
		}
		m.Resume()
		tr.servesFor(snapshotAge)
		tr.finds("settled", 900)
	}
	// The damage must not have reached a checkpoint.
	tr.survives(tr.diskFrom("empty the disk of", t.TempDir()), tr.Members(harness.Shard)[0], 0)
	tr.finds("settled", 900)
	tr.end()
}

func TestAShardProcessWithAFullDisk(t *testing.T) {
	tr := begin(t, 27, minimal(2, 2))
	m := tr.Members(harness.Shard)[0]
	tr.survives(fault{"fill the disk of", func(_ *trial, m *harness.Member) func() { return m.FillDisk() }}, m, long)
	tr.reliesOn(m)
	tr.end()
}
