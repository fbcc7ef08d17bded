package etcd

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"github.com/spur-search/spur/internal/store/durable"
)

// Readdress lets a member's folder be started with other addresses for the same members. All of
// them must be stopped, and be given the same ones. The members keep their ids, and so their votes.
func Readdress(dir, name string, members map[string]string) error {
	config := &Config{Dir: dir, Name: name, Members: members}
	recorded, err := os.ReadFile(config.identityFile())
	if errors.Is(err, fs.ErrNotExist) || string(recorded) == config.identity() || string(recorded) == alone || len(members) == 1 {
		return nil
	}
	if err != nil {
		return err
	}
	if err := durable.WriteFile(readdressedMarker(dir), nil); err != nil {
		return err
	}
	return durable.WriteFile(config.identityFile(), []byte(config.identity()))
}

func readdressedMarker(dir string) string { return filepath.Join(dir, "readdressed") }

func (m *member) wasReaddressed() bool {
	_, err := os.Stat(readdressedMarker(m.Dir))
	return !errors.Is(err, fs.ErrNotExist)
}

// outgrowOldAddresses sees to it that an empty member is refilled from this one's database. Raft's log begins with the
// old addresses, and is sent whole until etcd drops its first entry. That takes 100 entries, and the rest are to spare.
func (m *member) outgrowOldAddresses(ctx context.Context, server *running) error {
	const enoughEntries = 150
	for m.wasReaddressed() && server.AppliedIndex() < enoughEntries {
		if err := server.writeNothing(ctx); err != nil {
			return err
		}
	}
	return nil
}

// storeAddresses puts them in the database of a member that was readdressed, since etcd goes by that.
func (m *member) storeAddresses(logger *zap.Logger) error {
	if !m.wasReaddressed() || m.disk.empty() {
		return nil
	}
	database := backend.NewDefaultBackend(logger, datadir.ToBackendFileName(m.Dir))
	stored := schema.NewMembershipBackend(logger, database)
	members, _ := stored.MustReadMembersFromBackend()
	for _, other := range members {
		if address, isNamed := m.Members[other.Name]; isNamed {
			other.PeerURLs = []string{"https://" + address}
			stored.MustSaveMemberToBackend(other)
		}
	}
	return database.Close()
}
