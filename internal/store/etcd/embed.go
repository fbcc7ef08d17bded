package etcd

import (
	"context"
	"errors"
	"maps"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap/zapcore"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/store/log"
)

const (
	// heartbeats is how many fit in an election timeout. It also sets how many
	// different timeouts a member can draw, and two equal draws split the vote.
	heartbeats = 20
	// raftEntries is how many entries, of up to 1 MiB, etcd holds in memory
	// between snapshots, and again for slow followers.
	raftEntries = 1000
	// flushEvery is how often etcd copies its synced write-ahead log into its database. At etcd's
	// default of 100 ms, that takes most of a slow disk's operations.
	flushEvery = 2 * time.Second
)

// etcd allocates two segments ahead, which at its default is 128 MB for an empty cluster.
func init() { wal.SegmentSizeBytes = 16 << 20 }

// start runs etcd with no listeners of its own. founding tells a member with an
// empty disk whether the cluster is new.
func (m *member) start(founding bool) (*etcdserver.EtcdServer, error) {
	config := embed.NewConfig()
	config.Name, config.Dir = m.Name, m.Dir
	config.ListenPeerUrls, config.ListenClientUrls = nil, nil
	config.AdvertisePeerUrls = []url.URL{{Scheme: "https", Host: m.Members[m.Name]}}
	config.AdvertiseClientUrls = []url.URL{{Scheme: "https", Host: m.Listen}}
	config.InitialCluster, config.InitialClusterToken = m.memberList(), "spur"
	if !founding {
		config.ClusterState = embed.ClusterStateFlagExisting
	}
	config.TickMs = uint(m.ElectionTimeout / heartbeats / time.Millisecond)
	config.ElectionMs = config.TickMs * heartbeats
	config.QuotaBackendBytes = log.QuotaFactor * int64(m.QuotaMiB) << 20
	// The quota counts the file, which never shrinks by itself. One that grew under a higher quota would stop all writes, however little is in use.
	config.BootstrapDefragThresholdMegabytes = uint(m.QuotaMiB)
	config.SnapshotCount, config.SnapshotCatchUpEntries = raftEntries, raftEntries
	// A compaction copies the pages of the keys in one batch, each of up to 1 MiB. That must fit well inside the catalog's reserve.
	config.CompactionBatchLimit = max(2, log.QuotaFactor*int(m.QuotaMiB)/16)
	config.MaxWalFiles = 2
	config.BackendBatchInterval = flushEvery
	config.EnableGRPCGateway = false
	logger, err := newEtcdLogger(zapcore.WriteThenFatal)
	if err != nil {
		return nil, err
	}
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(logger)
	if config.PeerTLSInfo, err = writeTLS(m.Trust, filepath.Join(m.Dir, "tls")); err != nil {
		return nil, err
	}
	if err := m.disk.setAsideIfUnbegun(); err != nil {
		return nil, err
	}
	if err := m.disk.markStarting(); err != nil {
		return nil, err
	}
	if err := m.storeAddresses(logger); err != nil {
		return nil, err
	}
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		return nil, err
	}
	m.running.Store(&running{etcd.Server, etcdhttp.NewPeerHandler(etcd.GetLogger(), etcd.Server)})
	return etcd.Server, nil
}

// clearSpaceAlarms lets writes be tried again after a full quota, which etcd remembers
// even once the quota is raised. A member that is still full raises its alarm anew.
func (m *member) clearSpaceAlarms(ctx context.Context, server *etcdserver.EtcdServer) {
	for _, alarm := range server.Alarms() {
		if alarm.Alarm != pb.AlarmType_NOSPACE {
			continue
		}
		_, err := server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
		if err != nil {
			m.Log.Warn("writes stay stopped by a full quota until a member is restarted", "error", err)
		}
	}
}

func (c *Config) memberList() string {
	var members []string
	for _, name := range slices.Sorted(maps.Keys(c.Members)) {
		members = append(members, name+"=https://"+c.Members[name])
	}
	return strings.Join(members, ",")
}

// writeTLS stores what etcd needs to dial its peers.
func writeTLS(trust *rpc.Trust, dir string) (transport.TLSInfo, error) {
	info := transport.TLSInfo{
		CertFile:      filepath.Join(dir, "certificate.pem"),
		KeyFile:       filepath.Join(dir, "key.pem"),
		TrustedCAFile: filepath.Join(dir, "authorities.pem"),
		ServerName:    rpc.ServerName,
	}
	certificate, key, authorities, err := trust.PEM()
	if err != nil {
		return info, err
	}
	return info, errors.Join(durable.MkdirAll(dir), durable.WriteFile(info.CertFile, certificate),
		durable.WriteFile(info.KeyFile, key), durable.WriteFile(info.TrustedCAFile, authorities))
}
